#include "core/scheduler/pacing_rate_controller.h"

#include "core/base/invariant.h"

namespace vuora {
namespace {

/// The part of its time for which the busiest worker may have work left over. Above it, frames queue in the ingest
/// sockets, where neither weights nor priorities apply; see journal/cpu-limit.md.
constexpr double kTargetSaturation = 0.7;
/// A wave of keyframes saturates a worker for one interval, which must not lower the rate.
constexpr double kSaturationSampleWeight = 0.4;
/// The relative change of the limit in one update, for each unit of saturation off the target.
constexpr double kCpuLimitGain = 0.1;
/// The limit falls at most this fast towards the rate that saturated workers send.
constexpr double kMaxCpuLimitStep = 0.85;
/// Under this mean rate, a flow's messages cost far more CPU time than its bytes, so a lower limit would gain nothing.
constexpr WireRate kMinCpuLimitPerFlow = WireRate::from_mbps(3);
constexpr WireRate kMinCpuLimit = WireRate::from_mbps(200);

}  // namespace

void PacingRateController::update_rate(std::span<const ShardLoad> loads, WireBytes sent, Timestamp now) {
  if (now < update_time_ + kLoadInterval) return;
  const Duration interval = now - std::exchange(update_time_, now);
  TrafficRates rates{.sent = (sent - std::exchange(sent_, sent)) / interval};
  double saturated_fraction = 0;
  health_.stall_fraction = 0;
  std::size_t flow_count = 0;
  paths_.clear();
  for (const ShardLoad& load : loads) {
    paths_.insert(paths_.end(), load.paths.begin(), load.paths.end());
    flow_count += load.demands.size();
    rates.covered = rates.covered + load.covered_rate;
    rates.delivered = rates.delivered + load.delivered_rate;
    saturated_fraction = std::max(saturated_fraction, load.worker.saturated_fraction);
    health_.stall_fraction = std::max(health_.stall_fraction, load.worker.stall_fraction);
  }
  const TrafficRates previous = std::exchange(previous_rates_, rates);
  const WireRate covered_rate = (rates.covered + previous.covered) / 2;
  UplinkObservation observation{.sent_rate = (rates.sent + previous.sent) / 2,
                                .delivered_rate = (rates.delivered + previous.delivered) / 2,
                                .common = find_common_impairment(paths_)};
  if (covered_rate > observation.delivered_rate)
    observation.loss_fraction = 1 - (observation.delivered_rate / covered_rate);
  uplink_.update_limit(observation, interval, now);
  update_cpu_limit(saturated_fraction, observation.sent_rate, flow_count);
  update_loss_fraction(observation.common.loss_fraction, now);
  VUORA_CHECK_INVARIANT(get_rate() > WireRate{} && get_rate() <= configured_rate_);
}

void PacingRateController::update_cpu_limit(double saturated_fraction, WireRate sent_rate, std::size_t flow_count) {
  saturated_fraction_ += (std::min(saturated_fraction, 1.0) - saturated_fraction_) * kSaturationSampleWeight;
  const double slack = kTargetSaturation - saturated_fraction_;
  if (slack < 0) cpu_limit_ = std::clamp(sent_rate, cpu_limit_ * kMaxCpuLimitStep, cpu_limit_);
  cpu_limit_ = std::min(std::max({cpu_limit_ * (1 + (kCpuLimitGain * slack)),
                                  kMinCpuLimitPerFlow * static_cast<double>(flow_count), kMinCpuLimit}),
                        configured_rate_);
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
