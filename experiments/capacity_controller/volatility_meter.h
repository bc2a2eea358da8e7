#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace vuora::capacity_controller {

/// The sum of a capacity estimate's relative decreases, each of which decays over a few seconds.
class VolatilityMeter {
 public:
  void add_sample(WireRate capacity, Timestamp now) {
    volatility_ /= 1 + (to_seconds(now - std::min(update_time_, now)) / to_seconds(kTimeConstant));
    if (capacity < capacity_) volatility_ += std::clamp(1 - (capacity / capacity_) - kNoise, 0.0, kMaxStep);
    capacity_ = capacity;
    update_time_ = now;
  }

  [[nodiscard]] double get_volatility() const { return volatility_; }

 private:
  static constexpr Duration kTimeConstant = 4s;
  static constexpr double kNoise = 0.04;
  /// One decrease, however deep, does not make a link volatile.
  static constexpr double kMaxStep = 0.25;

  double volatility_ = 0;
  WireRate capacity_;
  Timestamp update_time_ = kNever;
};

}  // namespace vuora::capacity_controller
