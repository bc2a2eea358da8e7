#pragma once

#include "core/scheduler/frame_queue.h"
#include "core/scheduler/keyframe_admission.h"

namespace vuora {

/// Recognizes a flow whose keyframes need about their whole send budget at its share, and times its requests for them.
/// Such a keyframe can finish only if it starts at once, and while the flow has credit.
class KeyframeTiming {
 public:
  void record_keyframe(WireBytes size, Timestamp now);

  [[nodiscard]] bool has_recent_keyframe(Timestamp now) const { return now < expiry_time_; }
  /// Returns whether the recent keyframes need about their whole send budget at `rate`.
  [[nodiscard]] bool has_large_keyframes(WireRate rate, Timestamp now) const;
  /// Returns whether to ask for a keyframe now, given that the flow needs one. `forecast.plan` must be set.
  [[nodiscard]] bool is_request_due(const FrameQueue& queue, const KeyframeAdmission& admission,
                                    const ServiceForecast& forecast, Duration send_budget) const;

 private:
  WireBytes size_;  // About the largest of the last second.
  Timestamp expiry_time_ = Timestamp::min();
};

}  // namespace vuora
