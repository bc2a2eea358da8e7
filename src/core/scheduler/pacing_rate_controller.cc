#include "core/scheduler/pacing_rate_controller.h"

#include "core/base/invariant.h"

namespace vuora {
namespace {

/// How long heavy streams may wait for the busiest worker. Waiting makes the worker more efficient, because each read
/// returns more frames, but weights do not apply in the sockets; see journal/cpu-limit.md.
constexpr Duration kTargetInputDelay = 45ms;
/// Encoders follow a new limit late, so the limit follows the delay that is expected this many updates ahead.
constexpr int kInputDelayHorizon = 8;
/// The relative change of the limit in one update, if that delay is 0 or twice the target.
constexpr double kCpuLimitGain = 0.04;
/// A worker that leaves turns for this part of two intervals cannot send at the pacing rate.
constexpr double kMaxSaturatedFraction = 0.9;
/// A falling limit that is over this multiple of the sent rate has no effect, so it falls by kMaxCpuLimitStep.
constexpr double kMaxUnusedLimitRatio = 1.1;
constexpr double kMaxCpuLimitStep = 0.85;
/// Under this mean rate, a flow's messages cost far more CPU time than its bytes, so a lower limit would gain nothing.
constexpr WireRate kMinCpuLimitPerFlow = WireRate::from_mbps(3);
/// Under this rate, an encoder that cannot shrink a keyframe of 300 KB would never recover.
constexpr WireRate kMinCpuLimitPerUnresponsiveFlow = WireRate::from_mbps(12);
constexpr WireRate kMinCpuLimit = WireRate::from_mbps(200);

}  // namespace

void PacingRateController::update_rate(std::span<const ShardLoad> loads, WireBytes sent, Timestamp now) {
  if (now < update_time_ + kLoadInterval) return;
  const Duration interval = now - std::exchange(update_time_, now);
  TrafficRates rates{.sent = (sent - std::exchange(sent_, sent)) / interval};
  WorkerLoad worst;
  WireRate min_cpu_limit;
  paths_.clear();
  for (const ShardLoad& load : loads) {
    paths_.insert(paths_.end(), load.paths.begin(), load.paths.end());
    min_cpu_limit = min_cpu_limit +
                    (kMinCpuLimitPerFlow * static_cast<double>(load.demands.size() - load.unresponsive_flow_count)) +
                    (kMinCpuLimitPerUnresponsiveFlow * static_cast<double>(load.unresponsive_flow_count));
    rates.covered = rates.covered + load.covered_rate;
    rates.delivered = rates.delivered + load.delivered_rate;
    worst = {std::max(worst.saturated_fraction, load.worker.saturated_fraction),
             std::max(worst.input_delay, load.worker.input_delay),
             std::max(worst.stall_fraction, load.worker.stall_fraction)};
  }
  health_.stall_fraction = worst.stall_fraction;
  const TrafficRates previous = std::exchange(previous_rates_, rates);
  const WireRate covered_rate = (rates.covered + previous.covered) / 2;
  UplinkObservation observation{.sent_rate = (rates.sent + previous.sent) / 2,
                                .delivered_rate = (rates.delivered + previous.delivered) / 2,
                                .common = find_common_impairment(paths_)};
  if (covered_rate > observation.delivered_rate)
    observation.loss_fraction = 1 - (observation.delivered_rate / covered_rate);
  uplink_.update_limit(observation, interval, now);
  update_cpu_limit(worst, observation.sent_rate, std::max(min_cpu_limit, kMinCpuLimit));
  update_loss_fraction(observation.common.loss_fraction, now);
  VUORA_CHECK_INVARIANT(get_rate() > WireRate{} && get_rate() <= configured_rate_);
}

void PacingRateController::update_cpu_limit(const WorkerLoad& worst, WireRate sent_rate, WireRate min_limit) {
  const WorkerLoad previous = std::exchange(previous_worker_load_, worst);
  const Duration trend = std::min((worst.input_delay - previous.input_delay) * kInputDelayHorizon, worst.input_delay);
  double slack = std::clamp(1 - (to_seconds(worst.input_delay + trend) / to_seconds(kTargetInputDelay)), -1.0, 1.0);
  if (std::min(worst.saturated_fraction, previous.saturated_fraction) > kMaxSaturatedFraction) slack = -1;
  if (slack < 0) cpu_limit_ = std::clamp(sent_rate * kMaxUnusedLimitRatio, cpu_limit_ * kMaxCpuLimitStep, cpu_limit_);
  cpu_limit_ = std::min(std::max(cpu_limit_ * (1 + (kCpuLimitGain * slack)), min_limit), configured_rate_);
}

void PacingRateController::update_loss_fraction(double sample, Timestamp now) {
  loss_samples_.emplace_back(now, sample);
  while (loss_samples_.front().first <= now - kHealthWindow) loss_samples_.pop_front();
  double sum = 0;
  for (const auto& [time, fraction] : loss_samples_) sum += fraction;
  health_.uplink_loss_fraction = sum / static_cast<double>(loss_samples_.size());
}

PacingConstraint PacingRateController::get_constraint() const {
  if (get_rate() == configured_rate_) return PacingConstraint::configuration;
  return get_rate() == cpu_limit_ ? PacingConstraint::cpu : PacingConstraint::uplink;
}

}  // namespace vuora
