#pragma once

#include <algorithm>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// A clock whose speed, relative to a reference clock, changes at given times. The two agree until the first change.
class ScaledClock {
 public:
  /// `reference_time` must not precede an earlier change, and `speed` must be positive.
  void set_speed(Timestamp reference_time, double speed) {
    changes_.push_back({reference_time, to_scaled_time(reference_time), speed});
  }

  [[nodiscard]] Timestamp to_scaled_time(Timestamp reference_time) const {
    const auto next = std::ranges::upper_bound(changes_, reference_time, {}, &Change::reference_time);
    if (next == changes_.begin()) return reference_time;
    const Change& change = *std::prev(next);
    return change.scaled_time + std::chrono::ceil<Duration>((reference_time - change.reference_time) * change.speed);
  }

  /// Returns a reference time at which the clock has reached `scaled_time`.
  [[nodiscard]] Timestamp to_reference_time(Timestamp scaled_time) const {
    const auto next = std::ranges::upper_bound(changes_, scaled_time, {}, &Change::scaled_time);
    if (next == changes_.begin()) return scaled_time;
    const Change& change = *std::prev(next);
    return change.reference_time + std::chrono::ceil<Duration>((scaled_time - change.scaled_time) / change.speed);
  }

 private:
  struct Change {
    Timestamp reference_time;
    Timestamp scaled_time;
    double speed = 1;
  };

  std::vector<Change> changes_;
};

}  // namespace vuora
