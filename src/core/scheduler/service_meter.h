#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"
#include "core/scheduler/virtual_time.h"

namespace vuora {

/// Measures the rate per unit of weight that a backlogged flow could have had lately: the slope of virtual time, plus
/// the unused uplink. It is under the max-min level of the mean demands when bursty flows compete.
class ServiceMeter {
 public:
  ServiceMeter(WireRate pacing_rate, Timestamp now) : rate_(pacing_rate), time_(now) {}

  /// Folds in the progress since the last sample, and returns `level` limited to the measured rate.
  /// `virtual_time` and `sent` are cumulative.
  [[nodiscard]] WireRate limit_level(WireRate level, WireRate pacing_rate, VirtualTime virtual_time, WireBytes sent,
                                     Timestamp now) {
    if (now >= time_ + kMinInterval) {
      const Duration interval = now - std::exchange(time_, now);
      const WireRate unused_rate = std::max(pacing_rate - (sent - std::exchange(sent_, sent)) / interval, WireRate{});
      const WireRate slope{(virtual_time - std::exchange(virtual_time_, virtual_time)) / to_seconds(interval)};
      rate_ = std::min(rate_, level * kMaxLevelRatio);
      rate_ = rate_ + (slope + unused_rate - rate_) * kGain;
    }
    return std::clamp(rate_ * kNoiseFactor, level * kMinLevelRatio, level);
  }

 private:
  /// Three frame intervals, and with kGain a time constant of 140 ms.
  static constexpr Duration kMinInterval = 50ms;
  static constexpr double kGain = 0.3;
  /// Keeps the samples' noise from lowering a level that is right.
  static constexpr double kNoiseFactor = 1.1;
  /// The memory of an idle uplink must fade within a few samples, and one burst must not collapse the level.
  static constexpr double kMaxLevelRatio = 2;
  static constexpr double kMinLevelRatio = 0.25;

  WireRate rate_;
  Timestamp time_;
  VirtualTime virtual_time_ = 0;
  WireBytes sent_;
};

}  // namespace vuora
