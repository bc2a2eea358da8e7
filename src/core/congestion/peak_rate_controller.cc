#include "core/congestion/peak_rate_controller.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// Trains above the peak rate reveal a rise. They stay under promise 3's 1.25 even if the estimate is 8% too high.
constexpr double kPeakPacingGain = 1.15;
/// A longer queue measures nothing more, and could overflow the link's buffer.
constexpr Duration kMaxOwnQueue = 4ms;
/// Frames that leave faster than their share overflow a short shared queue or a policer's bucket. The first gain
/// applies while that is recent.
constexpr double kOverflowPacingGain = 1.1;
constexpr double kSharePacingGain = 1.5;
/// Probes leave fast enough to prove kInitialCapacity through jitter.
constexpr double kProbePacingGain = 2;
/// The peak rate grows this slowly while it limits the flow and no train has measured it for this long.
constexpr double kUnprovenGrowthPerSecond = 0.1;
constexpr Duration kUnprovenGrowthDelay = 1s;
/// Flows that share a link leave it to one of them for a train at least this often.
constexpr Duration kMaxPeakRateWindow = 30s;
/// Averaging moves the rate by less than these factors in one report, so a larger change is a measurement.
constexpr double kMeasuredFallRatio = 0.9;
constexpr double kMeasuredRiseRatio = 1 / 0.95;
/// After a missed cycle of holds, the peak rate approaches this multiple of the delivery rate.
constexpr double kHeldRateGain = 1.3;

}  // namespace

PeakRateController::PeakRateController() : max_rate_(kMaxPeakRateWindow) {}

WireBytes PeakRateController::activate_path(const PathEstimate& carried, Timestamp now) {
  is_probing_ = carried.capacity <= WireRate{};
  if (!is_probing_) filter_.set_rate(std::max(carried.capacity, kMinLinkRate));
  if (carried.shaper_rate > WireRate{}) filter_.set_shaper_rate(carried.shaper_rate, now);
  return is_probing_ ? prober_.start_probing() : WireBytes{};
}

void PeakRateController::add_report(const DeliveryReport& report, const DelayEstimator& delays, Timestamp now) {
  const WireRate previous_rate = get_rate();
  filter_.add_report(report, delays);
  if (is_probing_) return;
  max_rate_.add_sample(get_rate(), now);
  has_fallen_ = get_rate() < previous_rate * kMeasuredFallRatio;
  if (has_fallen_ || get_rate() > previous_rate * kMeasuredRiseRatio) unproven_gain_ = 1;
}

WireBytes PeakRateController::continue_probing(const DeliveryReport& report, const DelayEstimator& delays,
                                               const BudgetStatus& budget) {
  prober_.add_samples(report.samples, delays);
  if (!report.ends_probe) return {};
  const WireBytes train_size = prober_.finish_train(delays);
  if (train_size > WireBytes{} && !is_shaped()) return train_size;
  // Keyframes of a fixed size cannot wait for the estimate to rise through jitter, so they get a rate that no probe
  // refuted.
  const WireRate proven_rate = prober_.get_proven_rate() > WireRate{} ? prober_.get_proven_rate() : kLightFlowRateLimit;
  const bool is_unproven_rate_needed = budget.is_unresponsive && delays.get_jitter() > kMaxBiasingError;
  filter_.set_rate(std::clamp(get_rate(), proven_rate, proven_rate * (is_unproven_rate_needed ? kProbePacingGain : 1)));
  is_probing_ = false;
  return {};
}

void PeakRateController::grow_rate(const DelayEstimator& delays, const BudgetStatus& budget,
                                   const RateDecision& decision, Duration interval, Timestamp now) {
  if (has_fallen_) return;
  const WireRate rate = get_rate();
  const double growth = kUnprovenGrowthPerSecond * to_seconds(std::min(interval, kReactionDelay));
  const bool has_no_queue = delays.get_queue_delay() < kMinDetectableQueue + delays.get_jitter() * 3 / 4;
  if (has_no_queue && delays.get_jitter() < kMaxTargetJitter && budget.delivery_rate > rate) {
    // Soon after a fall the delivery rate is stale, so the peak rate only approaches it.
    filter_.set_rate(std::min(budget.delivery_rate, rate * (1 + (3 * growth))));
    return;
  }
  // Jitter hides a rise from frames that are too short to measure it, so a flow that fills its rate tries a higher one.
  const bool is_rate_filled =
      budget.delivery_rate > decision.content_rate * kLimitedFraction && rate < budget.share_limit;
  const bool is_trial_safe = delays.get_jitter() < kMaxTargetJitter || decision.content_rate < kLightFlowRateLimit * 2;
  if (is_rate_filled && is_trial_safe && now > filter_.get_measurement_time() + kUnprovenGrowthDelay &&
      (has_no_queue || budget.is_competing)) {
    filter_.set_rate(rate * (1 + growth));
    unproven_gain_ *= get_rate() / rate;
  }
}

WireBytes PeakRateController::poll_train_size(const DelayEstimator& delays, const BudgetStatus& budget,
                                              const RateDecision& decision, Timestamp now) {
  const WireRate rate = budget.delivery_rate;
  const bool is_light = rate > kMinCapacity && rate < std::min(kLightFlowRateLimit * 2, get_rate() / 2);
  // A limit outlasts its cause, so a path without any timing error also counts.
  const bool is_quiet = delays.get_timing_error() + delays.get_foreign_queue_delay() < kMinDetectableQueue / 2 &&
                        decision.max_random_loss_rate >= 1 && rate < budget.share_limit * kLimitedFraction;
  const bool is_unshared = (budget.share_limit > get_rate() || is_quiet) && !budget.is_congested;
  if (!is_light || !is_unshared) return {};
  const bool is_below_maximum = get_rate() < get_max_rate() * kLimitedFraction && !is_shaped();
  return verifier_.poll_train_size(filter_, is_below_maximum, delays.get_timing_error(), now);
}

void PeakRateController::revert_unproven_growth(WireRate delivery_rate) {
  const WireRate proven_rate = std::max(get_rate() / std::exchange(unproven_gain_, 1), delivery_rate);
  filter_.set_rate(std::min(get_rate(), proven_rate));
}

void PeakRateController::handle_missed_hold_cycle(WireRate delivery_rate) {
  filter_.set_rate(std::clamp(delivery_rate * kHeldRateGain, get_rate() * kLimitedFraction, get_rate()));
}

WireRate PeakRateController::compute_pacing_rate(const BudgetStatus& budget, const RateDecision& decision,
                                                 Duration own_delay) const {
  // Behind a long queue of its own, a frame should rather wait in the gateway, which can replace it.
  constexpr double kDrainPacingGain = 0.98;
  const double gain = own_delay > kLongOwnQueue ? kDrainPacingGain : std::max(kPeakPacingGain / unproven_gain_, 1.0);
  WireRate rate = std::min(get_rate() * gain, filter_.get_shaper_rate() * ShaperDetector::kMaxGain);
  if (budget.is_limited_by_loss || budget.is_unresponsive) {
    rate = std::min(rate,
                    budget.share_limit * (decision.max_random_loss_rate < 1 ? kOverflowPacingGain : kSharePacingGain));
  }
  // A heavy flow at its limit may be alone on a link whose peak rate noise has raised.
  if (budget.delivery_rate > std::max(budget.share_limit / 2, kLightFlowRateLimit * 1.5) && !budget.is_unresponsive) {
    rate = std::min(rate, budget.share_limit * kPeakPacingGain);
  }
  return std::max(rate, kMinLinkRate);
}

void PeakRateController::update_decision(RateDecision& decision, const DelayEstimator& delays,
                                         const BudgetStatus& budget, Duration own_delay) const {
  if (is_probing_) {
    decision.peak_rate = std::max(get_proven_rate(), kInitialCapacity);
    decision.pacing_rate = decision.peak_rate * kProbePacingGain;
    return;
  }
  decision.peak_rate = get_rate();
  // Without jitter, a queue or a bucket, any datagram would show a much faster link.
  const bool is_rise_visible = delays.get_timing_error() + delays.get_foreign_queue_delay() < kMinDetectableQueue / 2 &&
                               delays.get_bucket_size() == WireBytes{};
  decision.max_peak_rate = std::min(filter_.get_upper_bound(),
                                    is_rise_visible ? get_rate() * (kPeakPacingGain * kPeakPacingGain) : kMaxCapacity);
  decision.shaper_rate = is_shaped() ? filter_.get_shaper_rate() : WireRate{};
  decision.pacing_rate = compute_pacing_rate(budget, decision, own_delay);
  decision.max_own_queue = kMaxOwnQueue + delays.get_jitter();
}

}  // namespace vuora
