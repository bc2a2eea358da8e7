#pragma once

#include "core/congestion/path_pacer.h"
#include "core/transport/gateway_datagram_codec.h"
#include "core/transport/path_validator.h"
#include "core/transport/send_queue.h"

namespace vuora {

/// `urgent` is messages, path challenges and pings. `bulk` is repairs, frames, probes and bulk messages.
/// `combined` is `urgent`, except that the messages share the datagram of a small frame that may leave now.
enum class TrafficClass : std::uint8_t { urgent, bulk, combined };

struct PathDemand {
  Timestamp urgent_time = kNever;  // When the pacer permits the pending urgent datagram; kNever if there is none.
  Timestamp bulk_time = kNever;    // The same for bulk traffic; also kNever while the in-flight limit blocks it.
  WireBytes bulk_size;         // All pending fragments, or else the next other burst, whether or not it may leave yet.
  bool is_background = false;  // `bulk_size` is of bulk messages.
};

/// Datagrams of `segment_size` bytes each, except that the last may be shorter.
struct Burst {
  ByteView bytes;
  std::uint16_t segment_size = 0;
  Traffic traffic;
  Route route;
  bool permits_segmentation = true;
  bool has_fragments = false;
};

/// Cuts a path's pending content into sealed bursts, within the pacer and the in-flight limit.
/// PathSender describes the methods that it forwards.
class BurstWriter {
 public:
  /// Each must outlive the writer.
  struct Sources {
    const PathStatus& status;
    const OutgoingFrames& frames;
    SendQueue& queue;
    PathValidator& validator;
    GatewayDatagramCodec& codec;
    TransportCounters& counters;
  };

  BurstWriter(const Sources& sources, Timestamp now) : sources_(sources), pacer_(now) {}

  void apply_decision(const RateDecision& decision);
  void record_frame_start(const Frame& frame, Timestamp now);
  [[nodiscard]] PathPacer& get_pacer() { return pacer_; }

  [[nodiscard]] Timestamp get_urgent_time() const {
    const Timestamp due_time = std::min(sources_.validator.get_challenge_time(),
                                        sources_.status.is_validated ? sources_.queue.get_urgent_time() : kNever);
    return due_time == kNever ? kNever : std::max({due_time, pacer_.get_urgent_time(), retry_time_});
  }
  [[nodiscard]] PathDemand get_demand(WireBytes max_burst_size) const;
  [[nodiscard]] Burst write_burst(TrafficClass traffic_class, WireBytes max_size, MutableByteView output,
                                  Timestamp now);
  /// Returns the accepted part of the written burst.
  const SentBurst& commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time);

 private:
  [[nodiscard]] WireBytes get_in_flight_size() const {
    return (sources_.counters.sent - sources_.counters.confirmed.covered).wire_bytes;
  }
  /// Returns when the budget permits `burst`.
  [[nodiscard]] Timestamp get_budget_time(const SentBurst& burst) const;
  [[nodiscard]] std::optional<SentBurst> plan_urgent_burst(Timestamp now) const;
  [[nodiscard]] std::optional<SentBurst> plan_bulk_burst(WireBytes max_size, Timestamp now) const;
  /// Returns the datagram of a whole frame with the payload of `messages`, if that delays neither noticeably.
  [[nodiscard]] std::optional<SentBurst> plan_combined_burst(const SentBurst& messages, Timestamp now) const;
  [[nodiscard]] DatagramType select_fragment_type() const;
  [[nodiscard]] bool starts_train(const SentBurst& burst, Timestamp now) const;

  Sources sources_;
  PathPacer pacer_;
  WireBytes in_flight_limit_;
  Timestamp frame_start_time_ = Timestamp::min();
  Timestamp overdraft_time_ = Timestamp::min();  // The latest start of a frame that did not wait for the budget.
  Timestamp retry_time_ = Timestamp::min();      // After the kernel refused datagrams.
  bool is_link_limited_ = false;
  bool may_overdraw_budget_ = false;                      // For the newest frame.
  DatagramType lazy_type_ = DatagramType::lazy_fragment;  // For the newest frame.
  SentBurst written_burst_;
};

}  // namespace vuora
