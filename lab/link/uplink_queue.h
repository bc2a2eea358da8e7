#pragma once

#include <deque>
#include <mutex>

#include "lab/link/scaled_clock.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// One gateway's uplink: a drop-tail queue with a constant size in bytes. Thread-safe.
/// Relay threads report arrivals slightly out of order, so the queue tracks the link's idle intervals. A late report
/// uses the link time that was idle at its arrival, and so causes no delay or drop that a real link would not.
class UplinkQueue {
 public:
  struct Admission {
    WireBytes size;         // Of the accepted datagrams, which are the first of the burst.
    Timestamp finish_time;  // When the last of them has left.
  };

  /// `rate` and `queue_duration` apply on `clock`, so a clock at half speed halves the capacity.
  UplinkQueue(WireRate rate, Duration queue_duration, ScaledClock clock = {})
      : rate_(rate), queue_duration_(queue_duration), clock_(std::move(clock)) {}

  /// Accepts all of `burst_size`, or the multiple of `datagram_size` that fits the queue.
  Admission admit_burst(WireBytes burst_size, WireBytes datagram_size, Timestamp arrival_time);
  /// Accepts `size` even if the queue is full, and returns when it has left.
  Timestamp admit_stream_bytes(WireBytes size, Timestamp arrival_time);
  /// Returns when the link began to send the `size` that has left at `finish_time`.
  [[nodiscard]] Timestamp compute_start_time(WireBytes size, Timestamp finish_time) const {
    return clock_.to_reference_time(clock_.to_scaled_time(finish_time) - size / rate_);
  }

 private:
  struct Interval {
    Timestamp start_time;
    Timestamp end_time;
  };

  std::deque<Interval>::iterator find_idle_interval(Timestamp time);
  Timestamp reserve_link_time(Duration duration, Timestamp arrival_time);

  WireRate rate_;
  Duration queue_duration_;
  ScaledClock clock_;
  std::mutex mutex_;
  std::deque<Interval> idle_intervals_{{Timestamp::min(), kNever}};  // On `clock_`.
};

/// Indexed by gateway.
using UplinkQueues = std::deque<UplinkQueue>;

/// `start_time` is the scenario's time 0.
[[nodiscard]] std::shared_ptr<UplinkQueues> create_uplink_queues(const Scenario& scenario, Timestamp start_time);

}  // namespace vuora
