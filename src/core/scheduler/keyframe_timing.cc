#include "core/scheduler/keyframe_timing.h"

namespace vuora {
namespace {

constexpr Duration kKeyframeMemory = 1s;
/// A keyframe of this fraction of the recorded size replaces it.
constexpr double kSimilarSizeFraction = 0.9;
constexpr Duration kMinLargeKeyframeDuration = 210ms;
/// An encoder answers on its next tick, and its storm's keyframes also keep to ticks.
constexpr Duration kAnswerTimeError = 27ms;

}  // namespace

void KeyframeTiming::record_keyframe(WireBytes size, Timestamp now) {
  if (has_recent_keyframe(now) &&
      static_cast<double>(size.count) < static_cast<double>(size_.count) * kSimilarSizeFraction) {
    return;
  }
  size_ = size;
  expiry_time_ = now + kKeyframeMemory;
}

bool KeyframeTiming::has_large_keyframes(WireRate rate, Timestamp now) const {
  return has_recent_keyframe(now) && size_ / rate > kMinLargeKeyframeDuration;
}

bool KeyframeTiming::is_request_due(const FrameQueue& queue, const KeyframeAdmission& admission,
                                    const ServiceForecast& forecast, Duration send_budget) const {
  const Duration answer_delay = admission.get_answer_delay();
  if (admission.predict_keyframe_time(forecast.now) < forecast.now + answer_delay + kAnswerTimeError) return false;
  // The flow is owed its share, so it must not run out of frames.
  if (queue.drains_before_answer(forecast)) return true;
  const ServicePlan& plan = forecast.plan.value();
  const WireBytes answer_size =
      admission.obeys_budgets() ? std::min(size_, plan.rate * KeyframeAdmission::kPlannedBudgetDuration) : size_;
  return queue.find_useful_backlog(forecast).size + answer_size <=
         plan.credit + plan.rate * (answer_delay + send_budget - kAnswerTimeError);
}

}  // namespace vuora
