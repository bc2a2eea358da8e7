#include "core/congestion/trendline_detector.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

// The customary parameters of GCC.
constexpr Duration kGroupDuration = 5ms;
constexpr double kSmoothingWeight = 0.1;
constexpr double kTrendGain = 240;
constexpr double kThresholdIncreasePerMs = 0.0087;
constexpr double kThresholdDecreasePerMs = 0.039;
constexpr double kMinThresholdMs = 6;
constexpr double kMaxThresholdMs = 600;
constexpr double kOutlierMarginMs = 15;
constexpr int kMinOveruseCount = 2;

}  // namespace

void TrendlineDetector::add_sample(const DeliverySample& sample) {
  if (!last_sample_ || sample.send_time - group_start_time_ > kGroupDuration) {
    if (last_sample_) finish_group(*last_sample_);
    group_start_time_ = sample.send_time;
  }
  last_sample_ = sample;
}

void TrendlineDetector::finish_group(const DeliverySample& last_sample) {
  const Duration delay = last_sample.arrival_time - last_sample.return_time;
  if (!first_delay_) first_delay_ = delay;
  smoothed_delay_ms_ = std::lerp(smoothed_delay_ms_, to_milliseconds(delay - *first_delay_), kSmoothingWeight);
  const Duration elapsed = points_.empty() ? 0ms : last_sample.arrival_time - points_.back().arrival_time;
  points_.push_back({last_sample.arrival_time, smoothed_delay_ms_});
  if (points_.full()) classify_trend(compute_slope() * kTrendGain, elapsed);
}

double TrendlineDetector::compute_slope() const {
  const auto get_time_ms = [&](const Point& point) {
    return to_milliseconds(point.arrival_time - points_.front().arrival_time);
  };
  double mean_time_ms = 0;
  for (const Point& point : points_) mean_time_ms += get_time_ms(point) / kWindowSize;
  double covariance = 0;
  double variance = 0;
  for (const Point& point : points_) {
    const double deviation_ms = get_time_ms(point) - mean_time_ms;
    covariance += deviation_ms * point.delay_ms;
    variance += deviation_ms * deviation_ms;
  }
  return variance > 0 ? covariance / variance : 0;
}

void TrendlineDetector::classify_trend(double trend_ms, Duration elapsed) {
  if (trend_ms <= threshold_ms_) {
    overuse_count_ = 0;
    usage_ = trend_ms < -threshold_ms_ ? LinkUsage::underused : LinkUsage::normal;
  } else if (++overuse_count_ >= kMinOveruseCount && trend_ms >= previous_trend_ms_) {
    usage_ = LinkUsage::overused;
  }
  previous_trend_ms_ = trend_ms;

  const double distance_ms = std::abs(trend_ms) - threshold_ms_;
  if (distance_ms > kOutlierMarginMs) return;
  const double gain = (distance_ms > 0 ? kThresholdIncreasePerMs : kThresholdDecreasePerMs) * to_milliseconds(elapsed);
  threshold_ms_ =
      std::clamp(threshold_ms_ + (std::clamp(gain, 0.0, 1.0) * distance_ms), kMinThresholdMs, kMaxThresholdMs);
}

}  // namespace vuora
