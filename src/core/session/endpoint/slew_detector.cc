#include "core/session/endpoint/slew_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

// The fastest slew moves the offset by more than the usual jitter in this time.
constexpr Duration kMinSlewInterval = 90ms;
// chrony corrects a large error at its default limit, the fastest slew in common use.
constexpr double kChronySlewRate = 1.0 / 12;
constexpr double kSlewRateTolerance = 0.004;
// That limit, and an allowance for jitter.
constexpr double kMaxSlewRate = 0.11;
// A slower change may be an upload that fills the upstream queue.
constexpr double kMinSlewRate = 0.02;
constexpr Duration kMaxSteadyChange = 1ms;
// Two heartbeat intervals. A slew may have ended during a longer silence.
constexpr Duration kMaxPredictionDuration = 500ms;

}  // namespace

std::optional<Duration> SlewDetector::measure_slew(const OffsetBounds& bounds) {
  if (!interval_start_) {
    interval_start_ = bounds;
    return Duration{};
  }
  if (bounds.send_time - interval_start_->send_time < kMinSlewInterval) return std::nullopt;
  const OffsetBounds start = std::exchange(*interval_start_, bounds);
  // In floating point, because the remote clock may have stepped by any amount.
  const double upper_change_s = to_seconds(bounds.upper_bound) - to_seconds(start.upper_bound);
  const double lower_change_s = to_seconds(bounds.lower_bound) - to_seconds(start.lower_bound);
  const Duration interval = bounds.send_time - start.send_time;
  const double rate = upper_change_s / to_seconds(interval);
  const Change previous = std::exchange(unconfirmed_change_, {});
  // A step of the upstream delay, as in a route change, says nothing of the clocks.
  const bool is_step = std::abs(rate) > kMaxSlewRate;
  if (!std::exchange(was_step_, is_step) && is_step) return predict_slew(interval);
  // An upstream queue moves only the upper bound. A falling offset makes frames look younger, so it needs the stronger
  // evidence that both bounds fell.
  const bool has_lower_bound_moved =
      rate > 0 ? std::abs(lower_change_s) > to_seconds(kMaxSteadyChange) : lower_change_s < upper_change_s / 2;
  // Queues and stalls move the upper bound too, but neither at a constant rate nor at exactly chrony's.
  const bool is_rate_exact = std::abs(rate - previous.rate) < kSlewRateTolerance ||
                             std::abs(std::abs(rate) - (kChronySlewRate * (1 + rate))) < kSlewRateTolerance;
  const bool is_continued = rate * slew_rate_ > 0;
  slew_rate_ = 0;
  if (is_step || std::abs(rate) < kMinSlewRate) return Duration{};
  if (!is_continued && !(has_lower_bound_moved && is_rate_exact)) {
    unconfirmed_change_ = {rate, upper_change_s};
    return Duration{};
  }
  slew_rate_ = rate;
  return from_seconds(upper_change_s + (rate > 0 ? std::max(previous.change_s, 0.0) : 0));
}

Duration SlewDetector::predict_slew(Duration duration) const {
  return from_seconds(slew_rate_ * to_seconds(std::clamp(duration, Duration{}, kMaxPredictionDuration)));
}

}  // namespace vuora
