#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace vuora {

/// Decides when to encode a display. A change after a pause is encoded at once, and an unchanged screen not at all.
class CaptureTimer {
 public:
  /// Returns the time before which the frame rate permits no picture.
  [[nodiscard]] Timestamp get_earliest_time() const { return earliest_time_; }
  /// Returns whether the encoder should have the unchanged screen again, to sharpen it.
  [[nodiscard]] bool needs_refinement(Timestamp now) const { return now < refinement_end_time_; }

  /// `is_rate_limited` is whether the picture may have lost quality to the rate target or a byte budget.
  void record_picture(Timestamp capture_time, Duration frame_interval, bool is_rate_limited) {
    // A program often draws one change in two steps, so the second picture after a pause does not wait either.
    earliest_time_ = std::max(earliest_time_, capture_time - frame_interval) + frame_interval;
    if (is_rate_limited) refinement_end_time_ = capture_time + kRefinementDuration;
  }

 private:
  /// The encoder's buffer fills by frames and not by time, so these frames also restore it for the next change.
  static constexpr Duration kRefinementDuration = 500ms;

  Timestamp earliest_time_ = Timestamp::min();
  Timestamp refinement_end_time_ = Timestamp::min();
};

}  // namespace vuora
