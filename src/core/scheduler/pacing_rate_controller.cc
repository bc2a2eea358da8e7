#include "core/scheduler/pacing_rate_controller.h"

#include "core/base/invariant.h"

namespace vuora {

void PacingRateController::update_rate(std::span<const ShardLoad> loads, WireBytes sent, CpuMeter& cpu_meter,
                                       Timestamp now) {
  if (now < update_time_ + kLoadInterval) return;
  const Duration interval = now - std::exchange(update_time_, now);
  TrafficRates rates{.sent = (sent - std::exchange(sent_, sent)) / interval};
  WorkerLoad worst;
  FlowMix flows;
  paths_.clear();
  for (const ShardLoad& load : loads) {
    paths_.insert(paths_.end(), load.paths.begin(), load.paths.end());
    flows += load.flows;
    rates.covered = rates.covered + load.covered_rate;
    rates.delivered = rates.delivered + load.delivered_rate;
    worst = {std::max(worst.saturated_fraction, load.worker.saturated_fraction),
             std::max(worst.input_delay, load.worker.input_delay),
             std::max(worst.stall_fraction, load.worker.stall_fraction),
             worst.opened_stream_count + load.worker.opened_stream_count};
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
  const double utilization = cpu_meter.take_utilization(interval);
  sessions_.update_limit(utilization, flows, cpu_.get_frame_rate_limits(), now);
  cpu_.update_limits({utilization, worst, rates.sent, flows}, now);
  update_loss_fraction(observation.common.loss_fraction, now);
  VUORA_CHECK_INVARIANT(get_rate() > WireRate{} && get_rate() <= configured_rate_);
}

void PacingRateController::update_loss_fraction(double sample, Timestamp now) {
  loss_samples_.emplace_back(now, sample);
  while (loss_samples_.front().first <= now - kHealthWindow) loss_samples_.pop_front();
  double sum = 0;
  for (const auto& [time, fraction] : loss_samples_) sum += fraction;
  health_.uplink_loss_fraction = sum / static_cast<double>(loss_samples_.size());
}

PacingConstraint PacingRateController::get_constraint() const {
  if (uplink_.get_limit() < cpu_.get_rate_limit()) return PacingConstraint::uplink;
  return cpu_.get_frame_rate_limits().is_limiting ? PacingConstraint::cpu : PacingConstraint::configuration;
}

}  // namespace vuora
