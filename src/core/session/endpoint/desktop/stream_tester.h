#pragma once

#include <algorithm>
#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Tests a TCP stream for loss by the delay of probes. TCP repairs a lost probe or echo when the next one follows it,
/// so at 10% loss a fifth of the probes are late by their interval. Jitter also makes them late, so the test ends after
/// kMaxTestDuration without a stall. By then, the gateway has reported any loss from its count of the probes' segments.
class StreamTester {
 public:
  void record_probe(Timestamp now) {
    if (!unechoed_probe_time_) unechoed_probe_time_ = now;
    start_time_ = std::min(start_time_, now);
    stall_end_time_ = std::min(stall_end_time_, now);
  }

  /// An echo that takes longer than `max_delay` is late.
  void record_echo(Timestamp echoed_time, Duration max_delay, Timestamp now) {
    if (!unechoed_probe_time_ || echoed_time < *unechoed_probe_time_) return;
    if (now - *unechoed_probe_time_ > max_delay) start_time_ = std::min(start_time_ + kLateProbePenalty, now);
    if (now - *unechoed_probe_time_ > max_delay + kMaxJitter) stall_end_time_ = now;
    unechoed_probe_time_.reset();
  }

  [[nodiscard]] bool has_passed(Timestamp now) const {
    return start_time_ <= now - kTestDuration || stall_end_time_ <= now - kMaxTestDuration;
  }

 private:
  /// It ends before the silence of a primary that started it counts as a failure.
  static constexpr Duration kTestDuration = 400ms;
  static constexpr Duration kLateProbePenalty = 250ms;
  static constexpr Duration kMaxTestDuration = 800ms;
  /// A retransmission timeout takes longer.
  static constexpr Duration kMaxJitter = 100ms;

  std::optional<Timestamp> unechoed_probe_time_;
  Timestamp start_time_ = kNever;      // Each late probe moves it by kLateProbePenalty.
  Timestamp stall_end_time_ = kNever;  // Or the time of the first probe.
};

}  // namespace vuora
