#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace vuora {

/// Limits the frame rate of a display. A change after a pause is captured at once.
class CaptureTimer {
 public:
  /// Returns the time before which the frame rate permits no picture.
  [[nodiscard]] Timestamp get_earliest_time() const { return earliest_time_; }

  void record_capture(Timestamp capture_time, Duration frame_interval) {
    // A program often draws one change in two steps, so the second picture after a pause does not wait either.
    earliest_time_ = std::max(earliest_time_, capture_time - frame_interval) + frame_interval;
  }

 private:
  Timestamp earliest_time_ = Timestamp::min();
};

}  // namespace vuora
