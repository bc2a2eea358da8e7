#include "core/scheduler/cpu_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// The weight of one update in the means, which then span a few waves of keyframes.
constexpr double kLoadSampleWeight = 0.3;
/// Pressure is the utilization, which ends at 1, plus what tells a severe shortage from a slight one: the wait in the
/// sockets as a fraction of this delay, and the saturation beyond this fraction, with this weight.
constexpr Duration kSevereInputDelay = 30ms;
constexpr double kSevereSaturation = 0.9;
constexpr double kSaturationWeight = 3;
/// Above this pressure, a limit begins, and a wave of keyframes would wait.
constexpr double kOverloadPressure = 0.97;
/// The first target leaves slack for bursts. Once the heavy flows' frame rate is at its minimum, a lower share saves
/// little CPU time, so the target rises as the share falls, and light flows yield only to work that really waits.
constexpr double kMinTargetPressure = 0.9;
constexpr double kMaxTargetPressure = 1;

/// The relative change of the share in one update, for each unit of pressure, and its largest fall.
constexpr double kShareRiseGain = 0.4;
constexpr double kShareFallGain = 0.2;
constexpr double kMinShareStep = 0.88;
/// Once the heavy flows' frame rate is at its minimum, a lower share saves little CPU time. With the first gain, each
/// burst would leave it far lower than needed.
constexpr double kLowShareFallGain = 0.06;
/// The light flows' frame rate changes the load most, and would oscillate with the first gain.
constexpr double kLightRiseGain = 0.15;
/// Pressure beyond this lowers the pacing rate at once, and only until the sockets are read.
constexpr double kBacklogPressure = 1.2;
/// With such pressure, reading can take nearly all CPU time. Frames then expire, and recovering from that adds more
/// input. So if the gateway sends under this fraction of the heavy flows' shares, a low share falls by the next step.
constexpr double kMaxLivelockSentFraction = 0.5;
constexpr double kLivelockShareStep = 0.7;
/// The fewer flows are heavy, the less their share changes the load, so an update takes up to this many steps.
constexpr double kMaxShareStepCount = 5;
/// Under overload, the limit is at most this multiple of the sent rate, unless the share already limits frame rates.
constexpr double kMaxUnusedLimitRatio = 1.1;

/// A heavy flow gets one frame a second for this much of the share. Those bytes cost about three times the frame's
/// messages.
constexpr WireRate kSharePerFrame{80'000};
/// At this rate, a picture is still younger than the 150 ms of a smooth second.
constexpr double kMinFrameRate = 15;
/// With a lower share, the light flows' large frames would expire. Under it, their frame rate falls instead.
constexpr WireRate kMinCpuShare = WireRate::from_mbps(3);
/// The limit's allowance for each light flow.
constexpr WireRate kLightFlowRate = WireRate::from_mbps(2);
/// At least this fraction of the flows counts as heavy, which keeps room for some to become so.
constexpr double kMinHeavyFraction = 0.05;
/// Under this rate, an encoder that cannot shrink a keyframe of 300 KB never recovers, and its attempts cost more CPU
/// time than its deltas. Each adaptive flow, which a lower rate does make cheaper, cancels one such flow.
constexpr WireRate kMinUnresponsiveShare = WireRate::from_mbps(12);

/// A burst of handshakes opens this many streams in each update, and this many in all.
constexpr std::size_t kMinBurstStreamRate = 20;
constexpr std::size_t kMinBurstStreamCount = 150;
constexpr double kBurstSaturation = 0.5;
constexpr Duration kSessionStartDelay = 120ms;

std::uint16_t round_frame_rate(double frame_rate) {
  return frame_rate < kFullFrameRate ? static_cast<std::uint16_t>(std::max(frame_rate, kMinFrameRate)) : 0;
}

double get_heavy_count(const FlowMix& flows) {
  return std::max(
      {static_cast<double>(flows.heavy_count), static_cast<double>(flows.get_count()) * kMinHeavyFraction, 1.0});
}

WireRate get_light_rate(const FlowMix& flows) { return kLightFlowRate * static_cast<double>(flows.light_count); }

/// Returns the mean share that `rate` leaves to the heavy flows, or that of the full frame rate if it is more.
WireRate compute_unlimited_share(WireRate rate, const FlowMix& flows) {
  return std::max((rate - get_light_rate(flows)) / get_heavy_count(flows), kSharePerFrame * kFullFrameRate);
}

}  // namespace

void FlowMix::operator+=(const FlowMix& other) {
  light_count += other.light_count;
  heavy_count += other.heavy_count;
  unresponsive_count += other.unresponsive_count;
}

void CpuLimiter::update_limits(const CpuObservation& observation, Timestamp now) {
  const auto& [utilization, worst, sent_rate, flows] = observation;
  const double pressure = utilization + std::min(to_seconds(worst.input_delay) / to_seconds(kSevereInputDelay), 1.0) +
                          (std::max(worst.saturated_fraction - kSevereSaturation, 0.0) * kSaturationWeight);
  mean_pressure_ += (pressure - mean_pressure_) * kLoadSampleWeight;
  mean_sent_rate_ = mean_sent_rate_ + (sent_rate - mean_sent_rate_) * kLoadSampleWeight;
  update_session_start_time(worst, now);
  update_share(flows, pressure, sent_rate, now);
  if (!share_) {
    rate_limit_ = max_rate_;
    frame_rate_limits_ = {};
    return;
  }
  const double backlog_pressure = std::max(std::min(mean_pressure_, pressure) - kBacklogPressure, 0.0);
  const WireRate share = std::max(*share_ / (1 + backlog_pressure), kMinCpuShare);
  const WireRate rate = get_light_rate(flows) + share * get_heavy_count(flows);
  const double unresponsive_majority =
      (2 * static_cast<double>(flows.unresponsive_count)) - static_cast<double>(flows.get_count());
  rate_limit_ = std::min(std::max(rate, kMinUnresponsiveShare * unresponsive_majority), max_rate_);
  frame_rate_limits_ = {.light = round_frame_rate(kFullFrameRate * (*share_ / kMinCpuShare)),
                        .heavy = round_frame_rate(*share_ / kSharePerFrame),
                        .is_limiting = true};
}

void CpuLimiter::update_share(const FlowMix& flows, double pressure, WireRate sent_rate, Timestamp now) {
  if (mean_pressure_ > kOverloadPressure) {
    const WireRate max_share =
        compute_unlimited_share(std::min(mean_sent_rate_ * kMaxUnusedLimitRatio, max_rate_), flows);
    share_ = std::min(share_.value_or(max_share), max_share);
  }
  if (!share_) return;
  const WireRate min_frame_rate_share = kSharePerFrame * kMinFrameRate;
  const double depth = std::clamp((min_frame_rate_share - *share_) / (min_frame_rate_share - kMinCpuShare), 0.0, 1.0);
  const double target = std::lerp(kMinTargetPressure, kMaxTargetPressure, depth);
  // The mean stays high for a while after a backlog has ended, which must not lower the share further.
  const double slack = target - std::min(mean_pressure_, std::max(pressure, target));
  const double step_count =
      std::clamp(static_cast<double>(flows.get_count()) / static_cast<double>((2 * flows.heavy_count) + 1), 1.0,
                 kMaxShareStepCount);
  const bool limits_light_flows = *share_ <= kMinCpuShare;
  const double fall_gain = *share_ > min_frame_rate_share ? kShareFallGain : kLowShareFallGain;
  const double step =
      slack > 0 && limits_light_flows
          ? 1 + (kLightRiseGain * slack)
          : std::pow(std::max(1 + ((slack > 0 ? kShareRiseGain : fall_gain) * slack), kMinShareStep), step_count);
  const bool is_livelocked =
      std::min(mean_pressure_, pressure) > kBacklogPressure && *share_ <= min_frame_rate_share &&
      sent_rate < std::max(*share_, kMinCpuShare) * (static_cast<double>(flows.heavy_count) * kMaxLivelockSentFraction);
  WireRate share = std::max(*share_ * (is_livelocked ? std::min(step, kLivelockShareStep) : step),
                            kMinCpuShare * (limits_light_flows ? kMinFrameRate / kFullFrameRate : 1));
  // A lower share would not shorten a burst of handshakes.
  if (now < session_start_time_) share = std::max(share, std::min(*share_, min_frame_rate_share));
  share_ = share > compute_unlimited_share(max_rate_, flows) ? std::nullopt : std::optional(share);
}

void CpuLimiter::update_session_start_time(const WorkerLoad& worst, Timestamp now) {
  const bool has_stalled = worst.stall_fraction > std::exchange(stall_fraction_, worst.stall_fraction);
  burst_stream_count_ =
      worst.opened_stream_count < kMinBurstStreamRate ? 0 : burst_stream_count_ + worst.opened_stream_count;
  if (burst_stream_count_ >= kMinBurstStreamCount &&
      (has_stalled || worst.saturated_fraction > kBurstSaturation || now < session_start_time_)) {
    session_start_time_ = now + kSessionStartDelay;
  }
}

bool CpuLimiter::is_congested(Timestamp now) const {
  return now < session_start_time_ || mean_pressure_ > kOverloadPressure;
}

}  // namespace vuora
