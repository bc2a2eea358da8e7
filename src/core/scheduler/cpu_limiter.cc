#include "core/scheduler/cpu_limiter.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// The weight of one update in the means, which then span a few waves of keyframes.
constexpr double kLoadSampleWeight = 0.3;
/// The saturation above which heavy flows are batched, and that above which the other measures follow.
constexpr double kBatchingSaturation = 0.5;
constexpr double kTargetSaturation = 0.82;
constexpr double kCongestedSaturation = 0.6;
/// Above this saturation, the sent rate is about the workers' capacity.
constexpr double kFullSaturation = 0.93;
/// Saturation ends at 1, so a wait of this length in the sockets tells a severe shortage from a slight one.
constexpr Duration kSevereInputDelay = 30ms;

/// The relative change of the limit in one update, for each unit of saturation.
constexpr double kCpuLimitGain = 0.1;
/// At full saturation, the limit falls by up to kMaxCpuLimitStep towards this multiple of the sent rate.
constexpr double kMaxUnusedLimitRatio = 1.1;
constexpr double kMaxCpuLimitStep = 0.88;
/// Only that step takes the limit under the low limit, down to this fraction of it.
constexpr double kMinLimitFraction = 0.6;
/// Under this saturation, a shortage has ended, and the limit rises by this factor in each update.
constexpr double kIdleSaturation = 0.15;
constexpr double kIdleCpuLimitStep = 1.15;

/// Three frames at 60 fps.
constexpr Duration kMaxHeavyDelay = 36ms;
/// Frames shrink with the limit, so the batches grow by up to this factor, and keep about their size in bytes.
constexpr double kMaxHeavyDelayFactor = 2.4;
constexpr Duration kMaxLightDelay = 100ms;
/// The change of a delay in one update, for each unit of saturation.
constexpr Duration kHeavyDelayRiseGain = 100ms;
constexpr Duration kHeavyDelayFallGain = 3ms;
constexpr Duration kLightDelayRiseGain = 15ms;
constexpr Duration kLightDelayFallGain = 20ms;
/// A cursor that waits this long travels with the next frame.
constexpr Duration kBatchFrameInterval = 18ms;
/// Light flows' cursors start to wait when the low limit is this fraction of the limit, and wait fully this much later.
constexpr double kMinCursorBatchingDepth = 0.33;
constexpr double kCursorBatchingDepthRange = 0.12;

/// A burst of handshakes opens this many streams in each update, and this many in all.
constexpr std::size_t kMinBurstStreamRate = 20;
constexpr std::size_t kMinBurstStreamCount = 150;
constexpr Duration kSessionStartDelay = 120ms;

Duration scale_delay(Duration delay, double factor) { return from_seconds(to_seconds(delay) * factor); }

}  // namespace

void CpuLimiter::update_limit(const WorkerLoad& worst, WireRate sent_rate, WireRate low_limit, WireRate min_limit,
                              Timestamp now) {
  const double severity = std::min(to_seconds(worst.input_delay) / to_seconds(kSevereInputDelay), 1.0);
  const double saturation =
      mean_saturation_ + ((std::min(worst.saturated_fraction, 1.0) + severity - mean_saturation_) * kLoadSampleWeight);
  mean_saturation_ = std::min(saturation, 1.0);
  mean_sent_rate_ = mean_sent_rate_ + (sent_rate - mean_sent_rate_) * kLoadSampleWeight;
  update_delays(saturation);
  const bool has_stalled = worst.stall_fraction > std::exchange(stall_fraction_, worst.stall_fraction);
  burst_stream_count_ =
      worst.opened_stream_count < kMinBurstStreamRate ? 0 : burst_stream_count_ + worst.opened_stream_count;
  if (burst_stream_count_ >= kMinBurstStreamCount &&
      (has_stalled || worst.saturated_fraction > kBatchingSaturation || now < session_start_time_)) {
    session_start_time_ = now + kSessionStartDelay;
    heavy_delay_ = kMaxHeavyDelay;  // The delayed sessions will all start at once.
  }

  if (mean_saturation_ > kFullSaturation) {
    limit_ = std::clamp(std::max(sent_rate, mean_sent_rate_) * kMaxUnusedLimitRatio, limit_ * kMaxCpuLimitStep, limit_);
  }
  const double slack = kTargetSaturation - mean_saturation_;
  if (mean_saturation_ < kIdleSaturation) {
    limit_ = limit_ * kIdleCpuLimitStep;
  } else if (slack < 0 ? limit_ > low_limit_ : light_delay_ == 0ns || limit_ < low_limit_) {
    limit_ = limit_ * (1 + (kCpuLimitGain * slack));
  }
  low_limit_ = std::min(std::max(low_limit, min_limit), max_rate_);
  limit_ = std::min(std::max({limit_, low_limit_ * kMinLimitFraction, min_limit}), max_rate_);
}

void CpuLimiter::update_delays(double saturation) {
  const double excess = saturation - kBatchingSaturation;
  if (excess > 0 || limit_ == max_rate_) {
    const Duration step = scale_delay(excess > 0 ? kHeavyDelayRiseGain : kHeavyDelayFallGain, excess);
    heavy_delay_ = std::clamp(heavy_delay_ + step, 0ns, kMaxHeavyDelay);
  }
  const double light_excess = saturation - kTargetSaturation;
  if (light_excess < 0 || (limit_ <= low_limit_ && heavy_delay_ == kMaxHeavyDelay)) {
    const Duration step = scale_delay(light_excess > 0 ? kLightDelayRiseGain : kLightDelayFallGain, light_excess);
    light_delay_ = std::clamp(light_delay_ + step, 0ns, kMaxLightDelay);
  }
}

bool CpuLimiter::is_congested(Timestamp now) const {
  return now < session_start_time_ || mean_saturation_ > kCongestedSaturation;
}

BatchPolicy CpuLimiter::get_batch_policy() const {
  const double depth = limit_ < max_rate_ ? std::min(low_limit_ / limit_, 1.0) : 0;
  const Duration heavy_frame_delay =
      std::max(scale_delay(heavy_delay_, 1 + ((kMaxHeavyDelayFactor - 1) * depth * depth)), light_delay_);
  const double cursor_fraction = std::clamp((depth - kMinCursorBatchingDepth) / kCursorBatchingDepthRange, 0.0, 1.0);
  const Duration light_cursor_delay = light_delay_ + scale_delay(kBatchFrameInterval, cursor_fraction);
  const Duration heavy_cursor_delay = std::max(heavy_frame_delay - kBatchFrameInterval, light_cursor_delay);
  return {.light = {ShortDuration::from_duration(light_delay_), ShortDuration::from_duration(light_cursor_delay)},
          .heavy = {ShortDuration::from_duration(heavy_frame_delay), ShortDuration::from_duration(heavy_cursor_delay)}};
}

}  // namespace vuora
