#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace vuora {

/// The time by which ledger history expires. It follows the wall clock at a bounded rate, so a step deletes nothing.
/// It is saved across restarts, and its encoding is a disk format.
struct RetentionClock {
  /// A new instance copies the wall clock for this much running time, and nothing expires meanwhile.
  static constexpr Duration kCalibrationDuration = 24h;

  std::int64_t time_ns = 0;  // Since 1970. The decoder would limit a WallTime to the year 2043.
  Duration running_duration{};

  /// `elapsed` is the monotonic time since the previous call, or since the process started.
  void advance_time(Duration elapsed, WallTime wall_time) {
    const WallTime time = get_time() + elapsed;
    // The extra quarter makes up for the time in which the gateway was stopped.
    time_ns =
        (is_calibrated() ? std::clamp(wall_time, time, time + (elapsed / 4)) : wall_time).time_since_epoch().count();
    running_duration += elapsed;
  }

  [[nodiscard]] bool is_calibrated() const { return running_duration >= kCalibrationDuration; }
  /// Returns a lower bound of the true time.
  [[nodiscard]] WallTime get_time() const { return WallTime{Duration{is_calibrated() ? time_ns : 0}}; }
};

}  // namespace vuora
