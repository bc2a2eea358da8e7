#pragma once

// The default rate controller of commit 350dc1b, which RateController replaced. It keeps one estimate of the capacity
// and collapses on shared and policed links. To rank it, give that commit's program to benchmarks/rank_controllers.py.
// journal/rate-controller.md has the results.

#include <span>

#include "core/base/units.h"
#include "core/protocol/types.h"

namespace vuora::capacity_controller {

inline constexpr Duration kPacingLimitLifetime = 2800ms;

/// A pacing rate that is proven until `expiry_time`.
struct PacingLimit {
  WireRate rate;
  Timestamp expiry_time;
};

struct PathEstimate {
  WireRate capacity;  // 0 until measured.
  PacingLimit pacing_limit;
};

/// The range of every capacity estimate, and its value before the first measurement.
inline constexpr WireRate kMinCapacity = WireRate::from_mbps(0.4);
inline constexpr WireRate kMaxCapacity = WireRate::from_mbps(10'000);
inline constexpr WireRate kInitialCapacity = WireRate::from_mbps(30);

/// Returns the limit of a session's first seconds, in which promise 3 permits any pacing rate.
[[nodiscard]] inline PacingLimit create_startup_limit(Timestamp session_start_time) {
  return {kMaxCapacity, session_start_time + kPacingLimitLifetime};
}

[[nodiscard]] inline bool is_startup_limit(const PacingLimit& limit) { return limit.rate >= kMaxCapacity; }

/// Consecutive datagrams of one train, with the arrival time of the last. A train is a series of bursts between which
/// the pacer's bucket never filled, so it left at the pacing rate or faster.
struct DeliverySample {
  std::uint32_t train_id = 0;
  WireBytes size;             // Of those that arrived.
  WireBytes burst_size;       // What arrived of the last datagram's burst, up to and including that datagram.
  Timestamp first_send_time;  // Before the send call of the first datagram.
  Timestamp send_time;        // Before the send call of the last.
  Timestamp return_time;      // After that call.
  Timestamp arrival_time;     // On the client's clock.
};

/// What one feedback datagram adds.
struct DeliveryReport {
  std::span<const DeliverySample> samples;  // Never empty.
  bool ends_train = false;                  // No later datagram of the last sample's train is in flight.
  std::int64_t datagram_count = 0;
  std::int64_t lost_count = 0;
  WireBytes sent_size;      // Of all datagrams since the connection began.
  WireBytes covered_size;   // Of those up to the last sample.
  WireBytes received_size;  // Of those that arrived.
  Duration round_trip{};
  Duration return_delay{};        // Of the report itself, less the unknown clock offset.
  bool covers_old_route = false;  // Its losses may have gone to an address that the client has left.
  bool is_tunnelled = false;
  bool is_unresponsive = false;  // The encoder does not follow its rate target.
};

struct RateDecision {
  WireRate capacity = kInitialCapacity;
  WireRate pacing_rate = kInitialCapacity;
  WireRate sustainable_rate = kInitialCapacity;
  Duration queue_delay{};
  bool is_ramping = false;  // `capacity` is only a pacing limit that probes are still raising.
  bool is_measured = false;
  bool has_standing_queue = false;
  bool has_longer_route = false;  // The latest report showed that the minimum round trip is obsolete.
  bool is_saturated = false;      // An unresponsive flow fills its link.
  bool is_link_limited = false;   // It is saturated, and the uplink does not limit it.
  Duration jitter{};
  Timestamp probe_time = kNever;   // When to send a train of padding, unless frames measure the link first.
  Timestamp expiry_time = kNever;  // From then on, `pacing_rate` needs a call of handle_expiry before it is used.
  PacingLimit carried_limit;       // For the next gateway.
};

/// Turns feedback into an estimate of the access link and the rates that follow from it.
class CongestionController {
 public:
  virtual ~CongestionController() = default;

  /// Starts probing. `carried` comes from the desktop.
  virtual void activate_path(const PathEstimate& carried, Timestamp now) = 0;
  /// `rate` is the least capacity at which a keyframe of the encoder arrives in time.
  virtual void set_keyframe_rate(WireRate /*rate*/) {}
  virtual void handle_expiry(Timestamp /*now*/) {}
  virtual void handle_report(const DeliveryReport& report, Timestamp now) = 0;
  /// The oldest datagram in flight has been unreported for `excess_delay` longer than an empty queue explains.
  virtual void handle_feedback_timeout(Duration excess_delay) = 0;
  virtual void handle_probe_started(Timestamp now) = 0;

  /// The reference stays valid, and follows the controller's state.
  [[nodiscard]] virtual const RateDecision& get_decision() const = 0;
};

/// Returns the size of a probe train that measures the link that `decision` describes.
[[nodiscard]] WireBytes compute_probe_size(const RateDecision& decision);

}  // namespace vuora::capacity_controller
