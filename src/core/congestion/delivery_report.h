#pragma once

#include <span>

#include "core/base/units.h"
#include "core/repair/loss_sample.h"

namespace vuora {

/// The range of every rate, and the assumed capacity before the first measurement.
inline constexpr WireRate kMinCapacity = WireRate::from_mbps(0.1);
inline constexpr WireRate kMaxCapacity = WireRate::from_mbps(10'000);
inline constexpr WireRate kInitialCapacity = WireRate::from_mbps(30);

/// Consecutive datagrams of one train, with the arrival time of the last. A train is a series of bursts between which
/// the pacer's bucket never filled, so it left at the pacing rate or faster.
struct DeliverySample {
  std::uint32_t train_id = 0;
  bool follows_loss = false;  // A datagram since the previous sample is missing.
  bool is_probe = false;
  WireBytes size;               // Of those that arrived.
  WireBytes burst_size;         // What arrived of the last datagram's burst, up to and including that datagram.
  Timestamp first_send_time;    // Before the send call of the first datagram.
  Timestamp send_time;          // Before the send call of the last.
  Timestamp return_time;        // After that call.
  Timestamp arrival_time;       // On the client's clock.
  WireBytes untimed_size;       // What arrived since the previous sample in trains whose end has no arrival time.
  Timestamp untimed_send_time;  // Of the first of those datagrams.
};

/// What one feedback datagram adds.
struct DeliveryReport {
  std::span<const DeliverySample> samples;  // Never empty.
  LossSample losses;
  WireBytes covered_size;    // Of the newly covered datagrams, whether they arrived or not.
  WireBytes in_flight_size;  // Of the datagrams that no report has covered yet.
  Duration return_delay{};   // Of the report itself, less the unknown clock offset.
  Duration reordering{};     // By which a recent datagram followed one that was sent after it.
  bool is_tunnelled = false;
  bool ends_train = false;  // No later datagram of the last sample's train is in flight.
  bool ends_probe = false;  // No datagram of a capacity probe is unsent or in flight.
};

}  // namespace vuora
