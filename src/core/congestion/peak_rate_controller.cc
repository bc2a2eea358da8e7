#include "core/congestion/peak_rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// A link that seems to have this fraction of the uplink's rate may be faster, or shaped.
constexpr double kMinLineFraction = 0.85;
/// Other sessions on the uplink and jitter lower the rate of a train by up to this factor. A capacity seldom falls by
/// as much during one.
constexpr double kMaxTrainSlowdown = 4;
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
/// While the link does not delay the trains, that growth doubles in this time, up to this factor.
constexpr Duration kGrowthDoublingTime = 500ms;
constexpr double kMaxGrowthFactor = 6;
/// It stays under promise 3's 1.25 times what the link has delivered.
constexpr double kMaxUnprovenGain = 1.2;
/// Flows that share a link leave it to one of them for a train at least this often.
constexpr Duration kMaxPeakRateWindow = 30s;
/// Averaging moves the rate by less than these factors in one report, so a larger change is a measurement.
constexpr double kMeasuredFallRatio = 0.9;
constexpr double kMeasuredRiseRatio = 1 / 0.95;
/// A dip has ended at this fraction of the earlier rate, which may have been too high.
constexpr double kRegainedFraction = 0.8;
/// Limits the padding of a rise test.
constexpr WireRate kMaxRiseTestRate = WireRate::from_mbps(100);
/// Reordering ends about one test in twenty before the link's limit.
constexpr int kReorderingTestCount = 3;
/// With less jitter, the short trains of PeakRateVerifier show a rise to a light flow at a lower cost.
constexpr Duration kMinLightHidingJitter = 2ms;
/// A link that was saturated within this time is still limiting the flow.
constexpr Duration kShaperConfirmationAge = 500ms;

bool has_other_flows(const DelayEstimator& delays) {
  return delays.get_timing_error() > kMinDetectableQueue / 2 + 2 * delays.get_jitter();
}

}  // namespace

PeakRateController::PeakRateController() : max_rate_(kMaxPeakRateWindow) {}

void PeakRateController::set_uplink_rate(WireRate rate) {
  min_line_rate_ = std::min(rate * kMinLineFraction, kFastLineRate);
}

WireBytes PeakRateController::activate_path(const PathEstimate& carried, Timestamp now) {
  filter_.set_min_line_rate(min_line_rate_);
  shaper_.set_min_line_rate(min_line_rate_);
  if (carried.capacity <= WireRate{}) return start_probing(now);
  filter_.set_rate(std::max(carried.capacity, kMinLinkRate));
  if (carried.bucket_size > WireBytes{}) shaper_.set_shaper(get_rate(), carried.bucket_size, now);
  return {};
}

WireBytes PeakRateController::start_probing(Timestamp now) {
  is_probing_ = true;
  unproven_gain_ = 1;
  probing_deadline_ = now + kSettlingTime;
  prober_ = {};
  return prober_.start_probing();
}

/// A delay of a few probes imitates a shaper. Only a flow that exceeds the supposed bucket refutes it, which one whose
/// keyframes expire never does.
void PeakRateController::verify_startup_shaper(Timestamp now) {
  const Timestamp deadline = probing_deadline_;
  const bool is_confirmed = now < shaper_.get_measurement_time() + kShaperConfirmationAge;
  if (!is_shaped() || is_probing_ || is_confirmed || now >= deadline) return;
  if (std::exchange(has_verified_shaper_, true)) return;
  previous_rate_ = get_drain_rate();
  shaper_ = {};
  shaper_.set_min_line_rate(min_line_rate_);
  first_train_size_ = start_probing(now);
  probing_deadline_ = deadline;
}

void PeakRateController::request_rise_test(Timestamp now) {
  is_rise_test_requested_ = true;
  if (!rise_tester_.is_scheduled()) rise_tester_.schedule_test(now);
}

WireRate PeakRateController::get_proven_rate() const {
  if (is_shaped()) return get_rate();
  return std::max(previous_rate_, prober_.get_line_rate() < kFastLineRate ? prober_.get_proven_rate() : WireRate{});
}

WireRate PeakRateController::compute_max_shaper_rate() const {
  const WireRate line_rate = is_probing_ ? prober_.get_line_rate() : get_max_rate();
  if (line_rate > min_line_rate_ / 2 && report_time_ < probing_deadline_) return min_line_rate_;
  return is_probing_ ? line_rate / kMaxTrainSlowdown : WireRate{};
}

void PeakRateController::add_report(const DeliveryReport& report, const DelayEstimator& delays, Timestamp now) {
  const WireRate previous_rate = get_drain_rate();
  report_time_ = now;
  previous_unproven_gain_ = unproven_gain_;
  filter_.add_report(report, delays);
  if (filter_.get_bucket_size() == WireBytes{}) shaper_.forget_suspected_bucket();
  const WireRate max_shaper_rate = compute_max_shaper_rate();
  for (const DeliverySample& sample : report.samples) shaper_.add_sample(sample, delays, max_shaper_rate);
  if (is_rise_test_requested_) shaper_.forget_exceeded_bucket();
  if (is_shaped()) filter_.set_rate(shaper_.compute_trial_rate());
  // On a link that was never as fast as the line, other traffic has imitated the shaper, and the capacity has not
  // risen.
  const bool was_line_slow = prober_.get_proven_rate() > WireRate{} && prober_.get_line_rate() < min_line_rate_ / 2;
  if (shaper_.poll_rate_rise() && !was_line_slow) {
    previous_rate_ = get_rate();
    first_train_size_ = start_probing(now);
  }
  if (is_probing_) return;
  bucket_tester_.add_covered_bytes(report.covered_size);
  if (report.ends_probe) bucket_tester_.finish_test(delays.get_min_round_trip(), now);
  covered_rate_.add_bytes(report.covered_size, report.samples.back().send_time);
  max_rate_.add_sample(get_rate(), now);
  has_fallen_ = get_drain_rate() < previous_rate * kMeasuredFallRatio;
  if (has_fallen_ || get_rate() > previous_rate * kMeasuredRiseRatio) unproven_gain_ = 1;
  // A smaller fall takes the unproven part first.
  if (get_rate() < previous_rate) unproven_gain_ = std::max(unproven_gain_ * (get_rate() / previous_rate), 1.0);
  if (has_fallen_) {
    bucket_tester_.handle_fall();
    rise_tester_.schedule_test(now);
  }
  if (delays.get_reordering() > 0ns && !std::exchange(has_reordered_, true)) {
    due_test_count_ = kReorderingTestCount;
    rise_tester_.schedule_test(now);
  }
  const bool was_testing = rise_tester_.is_testing();
  if (const WireRate tested_rate = rise_tester_.add_report(report, delays, is_rise_test_requested_, now);
      tested_rate > get_rate() / unproven_gain_) {
    filter_.set_rate(std::max(get_rate(), tested_rate));
    unproven_gain_ = get_rate() / tested_rate;
  }
  if (was_testing && !rise_tester_.is_testing()) {
    due_test_count_ = rise_tester_.has_met_limit() ? 0 : std::max(due_test_count_ - 1, 0);
    is_rise_test_requested_ = false;
  }
  highest_rate_ = std::max(highest_rate_, get_rate() / unproven_gain_);
  for (const DeliverySample& sample : report.samples) {
    if (!sample.is_probe && sample.size >= kMinTimedSize) frame_time_ = now;
  }
}

WireBytes PeakRateController::continue_probing(const DeliveryReport& report, const DelayEstimator& delays,
                                               bool is_last_train) {
  if (first_train_size_ > WireBytes{}) return std::exchange(first_train_size_, {});
  if (is_shaped()) {
    // The losses of the train must not cut the share limit.
    is_probing_ = !report.ends_probe;
    return {};
  }
  prober_.add_samples(report.samples, delays);
  if (!report.ends_probe && report_time_ < probing_deadline_) return {};
  const WireBytes train_size = prober_.finish_train(delays);
  const Duration remaining_time = probing_deadline_ - report_time_ - delays.get_min_round_trip();
  const WireRate saturated_rate = shaper_.get_saturated_rate();
  if (train_size > WireBytes{} && remaining_time > 0ns && saturated_rate == WireRate{} && !is_last_train)
    return train_size;
  const WireRate rate = saturated_rate > WireRate{}
                            ? std::clamp(prober_.get_proven_rate(), saturated_rate, saturated_rate * kMeasuredRiseRatio)
                            : prober_.get_proven_rate();
  filter_.set_rate(rate > WireRate{} ? rate : kLightFlowRateLimit);
  is_probing_ = false;
  if (report.is_tunnelled) {
    due_test_count_ = 1;
    rise_tester_.schedule_test(report_time_);
  }
  if (saturated_rate == WireRate{})
    bucket_tester_.schedule_test(min_line_rate_, report_time_ + remaining_time, report_time_);
  return {};
}

void PeakRateController::grow_rate(const DelayEstimator& delays, const BudgetStatus& budget,
                                   const RateDecision& decision, Duration interval, Timestamp now) {
  // A policer drops, and never delays.
  const bool is_undelayed = filter_.are_trains_undelayed() && decision.max_random_loss_rate >= 1;
  if (has_fallen_ || !is_undelayed) undelayed_duration_ = {};
  if (has_fallen_ || is_shaped()) return;
  const WireRate rate = get_rate();
  const double growth = kUnprovenGrowthPerSecond * to_seconds(std::min(interval, kReactionDelay));
  const bool has_no_queue = delays.get_queue_delay() < kMinDetectableQueue + delays.get_jitter() * 3 / 4;
  // A datagram that is lost at random has taken its time on the link.
  const WireRate carried_rate = decision.max_random_loss_rate < 1
                                    ? budget.delivery_rate
                                    : std::min(covered_rate_.get_rate(), budget.delivery_rate / kMeasuredFallRatio);
  // `carried_rate` counts by send times, so it includes the bytes that are queued.
  // Behind a radio's holds, the encoder's target keeps headroom, so no flow could prove the rate itself.
  const WireRate usable_rate = delays.get_jitter() > kMaxTargetJitter ? decision.content_rate : rate;
  const double carried_gain = usable_rate / std::max(carried_rate, kMinCapacity) *
                              (1 + (to_seconds(delays.get_queue_delay()) / to_seconds(2 * kReactionDelay)));
  if (has_no_queue) unproven_gain_ = std::clamp(carried_gain, 1.0, unproven_gain_);
  if (has_no_queue && delays.get_jitter() < kMaxTargetJitter && carried_rate > rate) {
    // Soon after a fall the delivery rate is stale, so the peak rate only approaches it.
    filter_.set_rate(std::clamp(carried_rate, rate * (1 + (2 * growth)), rate * (1 + (3 * growth))));
    return;
  }
  // Jitter hides a rise from frames that are too short to measure it, so a flow that fills its rate tries a higher one.
  const double min_fraction = is_undelayed && may_follow_dip() ? kLimitedFraction / 2 : kLimitedFraction;
  const bool is_rate_filled = budget.delivery_rate > decision.content_rate * min_fraction && rate < budget.share_limit;
  // So does a bucket that the link may have. Such frames count as measurements, but bound the rate only from below.
  if (has_no_queue && is_undelayed) undelayed_duration_ += std::min(interval, kReactionDelay);
  if (!is_rate_filled) undelayed_duration_ = {};
  const bool is_unbounded = undelayed_duration_ > 0ns || now > filter_.get_measurement_time() + kUnprovenGrowthDelay;
  // A gain over kPeakPacingGain raises the pacing rate, which a past peak of `carried_rate` does not justify.
  const double max_growth =
      std::max(kPeakPacingGain / unproven_gain_, kMaxUnprovenGain / std::max(unproven_gain_, carried_gain));
  if (is_rate_filled && max_growth > 1 && is_unbounded && (has_no_queue || budget.is_competing)) {
    const double factor = std::exp2(
        std::min(to_seconds(undelayed_duration_) / to_seconds(kGrowthDoublingTime), std::log2(kMaxGrowthFactor)));
    filter_.set_rate(rate * std::min(1 + (growth * factor), max_growth));
    unproven_gain_ *= get_rate() / rate;
  }
}

WireBytes PeakRateController::poll_train_size(const DelayEstimator& delays, const BudgetStatus& budget,
                                              const RateDecision& decision, Timestamp now) {
  const WireRate rate = budget.delivery_rate;
  // A limit outlasts its cause, so a path without any timing error also counts.
  const bool is_quiet = delays.get_timing_error() + delays.get_foreign_queue_delay() < kMinDetectableQueue / 2 &&
                        decision.max_random_loss_rate >= 1 && rate < budget.share_limit * kLimitedFraction;
  const bool is_unshared = (budget.share_limit > get_rate() || is_quiet) && !budget.is_congested;
  is_rise_test_requested_ &=
      get_rate() < kInitialCapacity && (!is_shaped() || now > shaper_.get_measurement_time() + kSettlingTime);
  if ((is_unshared || is_rise_test_requested_) && decision.max_random_loss_rate >= 1 &&
      needs_rise_test(delays, budget)) {
    const WireBytes size = rise_tester_.poll_train_size(get_rate() / unproven_gain_, delays, now);
    if (size > WireBytes{}) return size;
  }
  rise_tester_.stop_test(now);
  // A false shaper shows only once the flow has sent more than the supposed bucket holds.
  if (is_shaped() && is_rise_test_requested_ && decision.max_random_loss_rate >= 1)
    return get_rate() * (kReactionDelay + delays.get_jitter());
  if (is_shaped()) return is_unshared ? shaper_.poll_train_size(delays.get_min_round_trip(), now) : WireBytes{};
  if (bucket_tester_.is_due(now) && needs_bucket_test(delays, is_unshared)) {
    return bucket_tester_.start_test(get_rate(), now);
  }
  // After a dip, the frames alone may deliver too little for the rate to grow further.
  const bool is_growth_stalled =
      undelayed_duration_ > kGrowthDoublingTime && unproven_gain_ >= kPeakPacingGain && may_follow_dip();
  if (is_growth_stalled && is_unshared && !budget.is_unresponsive &&
      delays.get_queue_delay() < kMinDetectableQueue + delays.get_jitter()) {
    return get_rate() * (kReactionDelay / 2);
  }
  const WireRate available_rate = std::min(get_rate(), budget.share_limit);
  // A flow that fills the link shows any fall as a queue.
  if (rate > get_rate() * kLimitedFraction) return {};
  return verifier_.poll_train_size(filter_, delays, available_rate, now);
}

bool PeakRateController::needs_bucket_test(const DelayEstimator& delays, bool is_unshared) const {
  if (filter_.get_upper_bound() < min_line_rate_ || shaper_.get_saturated_rate() > WireRate{}) return false;
  if (min_line_rate_ < kFastLineRate && get_rate() >= min_line_rate_ / kMaxTrainSlowdown) return is_unshared;
  // On a shared link, the tests of many sessions would overload it.
  return is_unshared && !has_other_flows(delays) && get_rate() >= kInitialCapacity;
}

bool PeakRateController::needs_rise_test(const DelayEstimator& delays, const BudgetStatus& budget) const {
  if (is_rise_test_requested_ && !is_shaped()) return rise_tester_.is_testing() || !has_other_flows(delays);
  if (is_shaped() || budget.is_unresponsive || budget.is_volatile || report_time_ > frame_time_ + 1s) return false;
  // Jitter also hides other flows' frames, so a share limit may be the only sign of flows that a test would displace.
  if (budget.share_limit < kMaxCapacity) return false;
  if (due_test_count_ > 0 && get_rate() < kMaxRiseTestRate)
    return rise_tester_.is_testing() || !has_other_flows(delays);
  if (get_rate() / unproven_gain_ >= std::min(highest_rate_ * kRegainedFraction, kMaxRiseTestRate)) return false;
  if (rise_tester_.is_testing()) return true;
  const bool is_light = budget.delivery_rate * 4 < get_rate();
  // A token bucket passes a heavy flow's frames undelayed at any higher rate, so it hides a rise as jitter does.
  const bool is_rise_hidden = is_light
                                  ? delays.get_jitter() > kMinLightHidingJitter && get_rate() * 2 < highest_rate_
                                  : delays.get_timing_error() > kMaxConfirmingError || filter_.are_trains_undelayed();
  return is_rise_hidden && delays.get_jitter() < kMaxTargetJitter && !has_other_flows(delays);
}

void PeakRateController::revert_unproven_growth(WireRate delivery_rate) {
  const WireRate proven_rate = get_rate() / unproven_gain_;
  // `delivery_rate` counts by send times, so it includes what has built the queue.
  filter_.set_rate(std::clamp(delivery_rate, proven_rate, get_rate()));
  unproven_gain_ = std::max(get_rate() / proven_rate, 1.0);
}

WireRate PeakRateController::compute_pacing_rate(const BudgetStatus& budget, const RateDecision& decision,
                                                 Duration own_delay) const {
  // Behind a long queue of its own, a frame should rather wait in the gateway, which can replace it.
  constexpr double kDrainPacingGain = 0.98;
  const double gain =
      own_delay > kLongOwnQueue / 2 ? kDrainPacingGain : std::max(kPeakPacingGain / unproven_gain_, 1.0);
  WireRate rate = std::min(get_rate() * gain, shaper_.get_rate() * kPeakPacingGain);
  if (budget.is_limited_by_loss || budget.is_unresponsive) {
    rate = std::min(rate,
                    budget.share_limit * (decision.max_random_loss_rate < 1 ? kOverflowPacingGain : kSharePacingGain));
  }
  // A heavy flow at its limit may be alone on a link whose peak rate noise has raised.
  const WireRate video_rate = std::min(covered_rate_.get_rate(), budget.delivery_rate);  // Each counts some probes.
  if (video_rate > std::max(budget.share_limit / 2, kLightFlowRateLimit * 1.5) && !budget.is_unresponsive) {
    rate = std::min(rate, budget.share_limit * kPeakPacingGain);
  }
  return std::max(rate, kMinLinkRate);
}

WireRate PeakRateController::compute_upper_bound(const DelayEstimator& delays) const {
  // Without jitter, a queue or a bucket, any datagram would show a much faster link.
  const bool is_rise_visible = 2 * delays.get_timing_error() + delays.get_foreign_queue_delay() < kMinDetectableQueue &&
                               filter_.get_bucket_size() == WireBytes{};
  const double max_gain = kMeasuredRiseRatio + (get_rate() / (kMinTimedSize / delays.get_timing_error()) / 4);
  return std::min(filter_.get_upper_bound(), is_rise_visible ? get_rate() * max_gain : kMaxCapacity);
}

void PeakRateController::update_decision(RateDecision& decision, const DelayEstimator& delays,
                                         const BudgetStatus& budget, Duration own_delay) const {
  if (is_probing_ && !is_shaped()) {
    decision.peak_rate =
        std::clamp(std::max(prober_.get_proven_rate(), previous_rate_), kInitialCapacity, kMaxCapacity);
    decision.pacing_rate = decision.peak_rate * kProbePacingGain;
    return;
  }
  decision.peak_rate = get_rate();
  decision.unproven_gain = unproven_gain_;
  // Other traffic delays a train on a link of any capacity.
  decision.max_peak_rate = delays.has_other_traffic() ? kMaxCapacity : compute_upper_bound(delays);
  decision.shaper_rate = is_shaped() ? shaper_.get_rate() : WireRate{};
  decision.bucket_size = is_shaped() ? shaper_.get_bucket_size() : WireBytes{};
  decision.pacing_rate = compute_pacing_rate(budget, decision, own_delay);
  decision.max_own_queue = kMaxOwnQueue + delays.get_jitter();
}

}  // namespace vuora
