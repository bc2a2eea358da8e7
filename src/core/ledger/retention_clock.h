#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace vuora {

/// The time by which ledger history expires. It follows the wall clock at a bounded rate, so a step deletes nothing.
/// It is saved across restarts, and its encoding is a disk format.
struct RetentionClock {
  /// A new instance follows the earliest of the wall clock's readings for this much running time.
  static constexpr Duration kCalibrationDuration = 24h;
  /// A reading that differs by more restarts the calibration. A smaller difference may be downtime.
  static constexpr Duration kMaxCalibrationError = std::chrono::days{7};

  std::int64_t time_ns = 0;  // Since 1970. The decoder would limit a WallTime to the year 2043.
  Duration running_duration{};

  /// `elapsed` is the monotonic time since the previous call, or since the process started.
  void advance_time(Duration elapsed, WallTime wall_time) {
    const WallTime time = WallTime{Duration{time_ns}} + elapsed;
    if (!is_calibrated() && std::chrono::abs(wall_time - time) > kMaxCalibrationError) {
      *this = {.time_ns = wall_time.time_since_epoch().count()};
      return;
    }
    // The extra quarter makes up for the time in which the gateway was stopped.
    const WallTime next_time =
        is_calibrated() ? std::clamp(wall_time, time, time + (elapsed / 4)) : std::min(wall_time, time);
    time_ns = next_time.time_since_epoch().count();
    running_duration += elapsed;
  }

  [[nodiscard]] bool is_calibrated() const { return running_duration >= kCalibrationDuration; }
  /// Returns a lower bound of the true time.
  [[nodiscard]] WallTime get_time() const { return WallTime{Duration{is_calibrated() ? time_ns : 0}}; }
};

}  // namespace vuora
