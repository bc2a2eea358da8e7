#pragma once

#include <algorithm>
#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Tests a TCP stream for loss by the delay of probes. TCP repairs a lost probe or echo when the next one follows it,
/// so at 10% loss a fifth of the probes are late by their interval.
class StreamTester {
 public:
  void record_probe(Timestamp now) {
    if (!unechoed_probe_time_) unechoed_probe_time_ = now;
    start_time_ = std::min(start_time_, now);
  }

  /// An echo that takes longer than `max_delay` is late.
  void record_echo(Timestamp echoed_time, Duration max_delay, Timestamp now) {
    if (!unechoed_probe_time_ || echoed_time < *unechoed_probe_time_) return;
    if (now - *unechoed_probe_time_ > max_delay) start_time_ = std::min(start_time_ + kLateProbePenalty, now);
    unechoed_probe_time_.reset();
  }

  [[nodiscard]] bool has_passed(Timestamp now) const { return start_time_ <= now - kTestDuration; }

 private:
  /// It ends before the silence of a primary that started it counts as a failure.
  static constexpr Duration kTestDuration = 400ms;
  static constexpr Duration kLateProbePenalty = 250ms;

  std::optional<Timestamp> unechoed_probe_time_;
  Timestamp start_time_ = kNever;  // Each late probe moves it by kLateProbePenalty.
};

}  // namespace vuora
