#include "core/congestion/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

// Spending.

/// The fraction of the available rate that an encoder should fill. The rest absorbs the variation of frame sizes.
constexpr double kUtilization = 0.95;
/// A backlogged flow sends this fraction of the peak rate, so its backlog waits in the gateway and not in the link.
/// While it drains a queue, it stays within promise 3's 10% of its share.
constexpr double kBudgetGain = 0.98;
constexpr double kMinBudgetGain = 0.94;
/// Timing errors bias the peak rate low. At kMaxBiasingError, a backlogged flow exceeds it by this gain until a queue
/// forms, and empties that queue once per period so that the base delay stays true.
constexpr double kTrialBudgetGain = 1.15;
constexpr Duration kDrainPeriod = 5s;
/// A peak rate that keeps falling will fall again, faster than an encoder can follow. The volatility is the sum of its
/// relative falls in this window. One step of the capacity adds less than 1, and costs no headroom.
constexpr Duration kVolatilityWindow = 18s;
constexpr double kMinVolatility = 1.5;
constexpr double kHeadroomPerVolatility = 0.15;
constexpr double kMinVolatileUtilization = 0.6;
/// The encoder slows down to drain a queue within this time.
constexpr Duration kDrainDuration = 80ms;
constexpr double kMinDrainFactor = 0.25;
/// Two feedback intervals, so that one lost report stops nothing.
constexpr Duration kInFlightAllowance = 110ms;
/// An unresponsive flow cannot make up for a pause, so it sends for as long as its frames can be on time.
constexpr Duration kUnresponsiveAllowance = 300ms;

// The share limit.

/// Behind a radio's holds, a datagram with this delay has missed a cycle, and a few more would freeze the picture.
constexpr Duration kMaxHeldDelay = 100ms;
/// A frame that fills an encoder's buffer must cross the link in time for a smooth picture, after the longest hold.
constexpr Duration kMaxSmoothDelay = 140ms;
/// A queue that overflows at a shorter delay cannot absorb whole frames.
constexpr Duration kShortQueue = 7ms;
/// At a lower peak rate, a burst of the pacer has only a datagram or two.
constexpr WireRate kMinBurstyRate = WireRate::from_mbps(8);
/// Spans the cycle of a loss-based flow on a short path.
constexpr Duration kStandingDelayWindow = 750ms;
/// Other flows' frames stretch a train, but only a longer queue shows that a shared link has less than this multiple
/// of one flow's limit.
constexpr double kMinPeakToShareRatio = 2.5;
constexpr Duration kMaxSharedQueue = 50ms;
/// A larger timing error in the forward direction alone comes from other flows' frames.
constexpr Duration kMaxUnsharedError = 500us;
/// The changes of an unshared link's capacity cause less than this.
constexpr Duration kMaxVolatileError = 3ms;
/// Probes that lose more have met a policer or a short queue.
constexpr double kMaxRandomProbeLoss = 0.22;
/// The pings of a loss test take a twentieth of the budget. A policer would drop closer ones, as it does a large
/// datagram.
constexpr WireBytes kBudgetPerPing{2'000};
constexpr Duration kMinPingInterval = 3ms;

double compute_ratio(Duration duration, Duration full_duration) {
  return std::clamp(to_seconds(duration) / to_seconds(full_duration), 0.0, 1.0);
}

}  // namespace

RateController::RateController() : delivery_rate_(kDeliveryRateWindow), standing_delay_(kStandingDelayWindow) {}

ProbeRequest RateController::activate_path(const PathEstimate& carried, Timestamp now) {
  is_active_ = true;
  report_time_ = now;
  const WireBytes train_size = peak_.activate_path(carried, now);
  if (carried.share_limit > WireRate{}) share_.set_limit(carried.share_limit);
  update_decision(0ns);
  return {.train_size = train_size};
}

ProbeRequest RateController::handle_report(const DeliveryReport& report, Timestamp now) {
  const WireRate previous_peak_rate = peak_.get_rate();
  // After a fall, the flow keeps trying higher rates. The queue of a failed trial is its own.
  const double trial_gain = has_capacity_fallen_ ? decision_.unproven_gain : 1;
  delays_.add_report(report, std::min(peak_.get_drain_rate(), previous_peak_rate / trial_gain), now);
  decision_.has_longer_route = delays_.has_longer_route();
  if (!is_active_) return {};
  peak_.add_report(report, delays_, now);
  WireBytes delivered_size;
  for (const DeliverySample& sample : report.samples) {
    // Probes must not make a light flow look heavy.
    if (!sample.is_probe) delivered_size += sample.size;
  }
  delivery_rate_.add_bytes(delivered_size, report.samples.back().send_time);
  standing_delay_.add_sample(delays_.get_queue_delay(), now);

  ProbeRequest request;
  if (peak_.is_probing()) {
    request.train_size = continue_probing(report, now);
  } else {
    apply_peak_rate(previous_peak_rate, now);
    request = update_share_limit(report, now);
    request.train_size = peak_.poll_train_size(delays_, get_budget_status(), decision_, now);
  }
  if (is_unresponsive_) {
    backlog_.add_report(report, delays_, decision_, delivery_rate_.get_rate(), now);
    // A flow that pauses can seem to leave the link underused although its trains are stretched.
    const WireRate max_rate = backlog_.is_competing() ? kMaxCapacity : decision_.max_peak_rate;
    peak_.limit_fall(std::min(backlog_.get_min_peak_rate(peak_.get_max_rate()), max_rate));
  }
  report_time_ = now;
  update_decision(delays_.get_queue_delay());
  return request;
}

void RateController::handle_feedback_timeout(Duration excess_delay) {
  if (is_active_) update_decision(std::max(excess_delay, delays_.get_queue_delay()));
}

void RateController::set_unresponsive(bool is_unresponsive) {
  if (std::exchange(is_unresponsive_, is_unresponsive) != is_unresponsive) backlog_ = {};
}

void RateController::handle_failed_recovery(WireRate uplink_share, Timestamp now) {
  if (!is_unresponsive_ || !decision_.is_measured) return;
  // Behind the flow's own queue the link is the limit, and a higher rate would only lengthen that queue.
  // After a fall, jitter can make part of that queue seem foreign.
  const bool fills_fallen_link =
      has_capacity_fallen_ && delivery_rate_.get_rate() > peak_.get_rate() * kLimitedFraction;
  if (delays_.get_queue_delay() - (fills_fallen_link ? 0ns : delays_.get_foreign_queue_delay()) > kMaxSharedQueue)
    return;
  // One expiring keyframe a second corrects a low first estimate too slowly, so it doubles unless a train has bounded
  // it.
  if (!peak_.is_shaped() && peak_.compute_upper_bound(delays_) > kMinResumeLinkRate) {
    peak_.limit_fall(std::min(peak_.get_rate() * 2, kMinResumeLinkRate));
  }
  peak_.verify_startup_shaper(now);
  if (peak_.get_rate() < uplink_share) peak_.request_rise_test(now);
  backlog_.handle_failed_recovery(delays_, now);
  peak_.limit_fall(backlog_.get_min_peak_rate(peak_.get_max_rate()));
  update_decision(delays_.get_queue_delay());
}

void RateController::spread_recovery_frame(WireBytes size, Duration duration, Timestamp now) {
  // A policer whose bucket is smaller than a fixed keyframe drops the tail of each, which looks like a burst of loss.
  if (!is_unresponsive_) return;
  spread_rate_ = std::max({size / duration, delivery_rate_.get_rate() * 2, kMinResumeLinkRate});
  spread_end_time_ = now + size / spread_rate_;
  update_decision(delays_.get_queue_delay());
}

void RateController::forget_congestion() {
  backlog_.forget_congestion();
  // A full queue or a policer also looks like an MTU black hole, so cuts for loss are undone only gradually.
  if (decision_.max_random_loss_rate < 1) {
    if (!has_foreign_queue()) share_.accelerate_growth();
  } else {
    share_.undo_cuts();
  }
}

BudgetStatus RateController::get_budget_status() const {
  return {.share_limit = is_regulated() ? kMaxCapacity : share_.get_limit(),
          .delivery_rate = delivery_rate_.get_rate(),
          .is_unresponsive = is_unresponsive_,
          .is_limited_by_loss = share_.is_limited_by_loss(),
          .is_congested = share_.get_state() != ShareLimiter::State::growing,
          .is_competing = is_competing(),
          .is_volatile = volatility_ > kMinVolatility};
}

bool RateController::has_foreign_queue() const {
  const Duration delay = delays_.get_foreign_queue_delay();
  // Until the link is known to be shared, a timing error may be jitter in the forward direction alone.
  const Duration error = share_.get_limit() > peak_.get_rate() ? delays_.get_timing_error() / 2 : 0ns;
  return delay > std::max(kMinDetectableQueue + std::max(delays_.get_jitter(), error), delays_.get_queue_delay() / 5);
}

bool RateController::is_link_shared() const {
  return delays_.get_timing_error() > kMaxUnsharedError + 2 * delays_.get_jitter();
}

WireBytes RateController::continue_probing(const DeliveryReport& report, Timestamp now) {
  // Probes also overflow a long queue, but its delay warns in time.
  const DeliverySample& sample = report.samples.back();
  has_probed_long_queue_ |= delays_.compute_excess_delay(sample.send_time, sample.arrival_time) >
                            (has_foreign_queue() ? kMaxSharedQueue : kShortQueue);
  excess_probe_loss_count_ += static_cast<double>(report.losses.lost_count) -
                              (kMaxRandomProbeLoss * static_cast<double>(report.losses.datagram_count));
  // A queue that stands from the first probe on is part of the base delay, so only an earlier client can reveal it.
  has_joined_queue_ |= network_queue_ && !is_unresponsive_ &&
                       delays_.get_min_round_trip() + delays_.get_queue_delay() >
                           network_queue_->base_round_trip.to_duration() + kShortQueue + delays_.get_jitter();
  const WireBytes train_size = peak_.continue_probing(report, delays_, has_joined_queue_);
  if (peak_.is_probing()) return train_size;
  const bool has_overflowed = std::exchange(excess_probe_loss_count_, 0) > 0 && !has_probed_long_queue_;
  if (has_overflowed) losses_.record_congestion(now);
  if (std::exchange(has_joined_queue_, false) || has_overflowed) share_.start_slowly(peak_.get_rate());
  decision_.max_random_loss_rate = losses_.get_max_random_loss_rate(now);
  return train_size;
}

void RateController::apply_peak_rate(WireRate previous_rate, Timestamp now) {
  const WireRate settled_limit = share_.get_settled_limit();
  if (settled_limit < std::min(peak_.get_max_rate(), share_.get_max_delivery_rate() * 3) &&
      delays_.get_queue_delay() < kMaxSharedQueue && volatility_ < kMinVolatility && !peak_.is_shaped()) {
    // Without other traffic or holds, the queue that cut the limit may have been its own, after a fall.
    const double min_ratio =
        delays_.has_other_traffic() || delays_.get_jitter() > kMaxTargetJitter ? kMinPeakToShareRatio : 1;
    peak_.limit_fall(std::min(previous_rate, share_.get_limit() * min_ratio));
  }
  volatility_ /= 1 + (to_seconds(now - report_time_) / to_seconds(kVolatilityWindow));
  if (peak_.has_fallen()) {
    const bool was_limiting = previous_rate < settled_limit;
    const bool is_below_delivery = peak_.get_rate() < delivery_rate_.get_rate();
    // The fall explains the queue and the losses, so they say nothing of other flows.
    if (peak_.is_exact() || is_below_delivery) delays_.claim_queue();
    // A real host's timing is seldom exact, but it cannot halve the rate of a flow that had no limit.
    has_capacity_fallen_ |= was_limiting && is_below_delivery && peak_.get_rate() < peak_.get_max_rate() / 2;
    // Loss without a queue, far under the new rate, has another cause.
    const bool is_policed = decision_.max_random_loss_rate < 1 && delays_.get_queue_delay() < kShortQueue &&
                            peak_.get_rate() > share_.get_max_delivery_rate() * kMinPeakToShareRatio;
    if ((peak_.is_exact() || has_capacity_fallen_) && was_limiting && !is_policed) {
      decision_.max_random_loss_rate = 1;
      losses_ = {};
      forget_congestion();
    }
    if ((was_limiting || is_below_delivery) &&
        delays_.get_timing_error() < kMaxVolatileError + 2 * delays_.get_jitter() && !peak_.is_shaped()) {
      volatility_ += 1 - (peak_.get_rate() / previous_rate);
    }
  }
  if (peak_.get_rate() > peak_.get_max_rate() * kLimitedFraction) has_capacity_fallen_ = false;
  peak_.grow_rate(delays_, get_budget_status(), decision_, now - report_time_, now);
}

LinkObservation RateController::observe_link(Timestamp now) const {
  const bool tolerates_queue = is_unresponsive_ || volatility_ > kMinVolatility;
  // Other flows' frames can lower the peak rate to the flow's own rate, and it would then take their queue for its own.
  const bool is_peak_rate_trusted =
      tolerates_queue || has_capacity_fallen_ ||
      ((peak_.is_exact() || peak_.is_shaped() || peak_.get_rate() > peak_.get_max_rate() * kLimitedFraction) &&
       share_.get_limit() > peak_.get_max_rate() / 2);
  return {.time = now,
          .peak_rate = peak_.get_rate(),
          .delivery_rate = delivery_rate_.get_rate(),
          .queue_delay = is_peak_rate_trusted ? delays_.get_foreign_queue_delay() : delays_.get_queue_delay(),
          .mean_queue_delay = delays_.get_mean_foreign_delay(),
          .jitter = delays_.get_jitter(),
          .round_trip = delays_.get_min_round_trip(),
          .tolerates_queue = tolerates_queue,
          .has_congestion_loss = decision_.max_random_loss_rate < 1 && delays_.get_timing_error() < kShortQueue,
          .is_delay_uncertain = std::max(delays_.get_timing_error(), standing_delay_.get_value()) > kMinDetectableQueue,
          .is_route_change_pending = delays_.is_route_change_pending()};
}

ProbeRequest RateController::update_share_limit(const DeliveryReport& report, Timestamp now) {
  if (delays_.has_longer_route()) forget_congestion();
  const Duration foreign_delay = delays_.get_foreign_queue_delay();
  const Duration own_delay = delays_.get_queue_delay() - foreign_delay;
  const bool had_congestion_loss = decision_.max_random_loss_rate < 1;
  // A shaper that delivers its whole rate has no tokens left, even if its queue is too short to show.
  const bool is_bucket_empty = peak_.is_shaped() && delivery_rate_.get_rate() > peak_.get_drain_rate() * kUtilization;
  // The delivery rate omits a train of padding, so the train's losses must not cut the limit to that rate.
  const LossVerdict verdict = report.samples.back().is_probe
                                  ? LossVerdict::random
                                  : losses_.add_sample(report.losses, has_foreign_queue() || is_bucket_empty, now);
  decision_.max_random_loss_rate = losses_.get_max_random_loss_rate(now);

  const WireRate previous_limit = share_.get_limit();
  share_.add_observation(observe_link(now));
  apply_holds(report.samples.front());
  // The losses of a flow's own overflow are reported until after its queue has drained.
  // Jitter can leave the peak rate too high after a fall, and part of that queue then seems foreign.
  const bool is_queue_own = foreign_delay < kShortQueue || (has_capacity_fallen_ && !has_foreign_queue());
  if (own_delay > 2 * kLongOwnQueue && is_queue_own) share_.hold_limit();
  if (verdict == LossVerdict::congestion || verdict == LossVerdict::overload) {
    const bool may_be_policed = !has_foreign_queue() && !is_link_shared() && !is_competing();
    if (may_be_policed && !had_congestion_loss && peak_.get_rate() > kMinBurstyRate &&
        previous_limit > peak_.get_rate()) {
      // The pacer first tries shorter bursts, which is all that a buffer of a few datagrams needs.
      share_.hold_limit();
    } else if (may_be_policed || verdict == LossVerdict::overload) {
      share_.handle_overload();
    } else {
      share_.handle_overflow();
    }
  }
  if (share_.get_limit() < previous_limit) peak_.revert_unproven_growth(share_.get_max_delivery_rate());
  if (verdict != LossVerdict::undecided) return {};
  return {.ping_count = LossClassifier::kTestDatagramCount,
          .ping_interval = std::max(kBudgetPerPing / decision_.budget, kMinPingInterval)};
}

void RateController::apply_holds(const DeliverySample& sample) {
  const Duration jitter = delays_.get_jitter();
  const Duration delay = delays_.compute_excess_delay(sample.first_send_time, sample.arrival_time);
  if (jitter > kMaxTargetJitter && !is_competing() && !share_.is_held() &&
      delay > std::max(kMaxHeldDelay, jitter + kShortQueue)) {
    share_.handle_overflow();
  }
}

WireRate RateController::compute_budget(Duration excess_delay) const {
  // The padding of the test must not leave a debt for which frames would wait.
  if (peak_.is_testing_rise()) return std::max(peak_.get_rate() * kTrialBudgetGain, kMinBudget);
  const bool is_draining = report_time_.time_since_epoch() % kDrainPeriod < kDeliveryRateWindow;
  const double trial_gain = decision_.max_random_loss_rate < 1 ? 1 / kUtilization : kTrialBudgetGain;
  const double max_gain = std::lerp(kBudgetGain, is_draining ? 1 / kTrialBudgetGain : trial_gain,
                                    compute_ratio(delays_.get_timing_error(), kMaxBiasingError));
  const double gain =
      std::lerp(max_gain, std::min(max_gain, kMinBudgetGain), compute_ratio(excess_delay, kLongOwnQueue));
  return std::clamp(std::min(peak_.get_rate() * gain, share_.get_limit()), kMinBudget, kMaxCapacity);
}

WireRate RateController::compute_content_rate(Duration excess_delay) const {
  const double drain_factor =
      std::max(1 - compute_ratio(excess_delay, kDrainDuration + delays_.get_min_round_trip()), kMinDrainFactor);
  const double peak_utilization = std::min(
      std::max(1 - ((volatility_ - 1) * kHeadroomPerVolatility), kMinVolatileUtilization),
      std::max(compute_ratio(kMaxSmoothDelay - delays_.get_jitter(), kEncoderBufferDuration), kMinVolatileUtilization));
  return std::min(peak_.get_rate() * peak_utilization, share_.get_limit()) * (kUtilization * drain_factor);
}

void RateController::update_decision(Duration queue_delay) {
  update_rates(queue_delay);
  decision_.max_in_flight_size.reset();
  if (is_unresponsive_) backlog_.update_decision(decision_);
  if (report_time_ < spread_end_time_) decision_.pacing_rate = std::min(decision_.pacing_rate, spread_rate_);
}

void RateController::update_rates(Duration queue_delay) {
  decision_.queue_delay = delays_.get_queue_delay();
  decision_.foreign_queue_delay = delays_.get_foreign_queue_delay();
  decision_.jitter = delays_.get_jitter();
  decision_.is_measured = !peak_.is_probing();
  decision_.has_standing_queue = is_competing();
  const Duration standing_delay = is_competing() ? standing_delay_.get_value() : 0ns;
  const Duration excess_delay = queue_delay - standing_delay - kSaturatedQueueDelay - decision_.jitter;
  peak_.update_decision(decision_, delays_, get_budget_status(),
                        is_regulated() ? 0ns : std::min(excess_delay, queue_delay - decision_.foreign_queue_delay));
  if (peak_.is_probing()) {
    const WireRate proven_rate = peak_.get_proven_rate();
    decision_.budget = decision_.peak_rate;
    decision_.content_rate = proven_rate > kMinCapacity ? proven_rate * kUtilization : kLightFlowRateLimit;
    if (has_joined_queue_) decision_.content_rate = std::min(decision_.content_rate, ShareLimiter::kSlowStartLimit);
    decision_.max_random_loss_rate = 0;
    return;
  }

  decision_.budget = compute_budget(excess_delay);
  decision_.content_rate = compute_content_rate(excess_delay);
  // An unresponsive encoder's first keyframe must not wait for a limit that the failed gateway may have caused.
  decision_.carried_share_limit =
      !is_unresponsive_ && share_.get_limit() < peak_.get_rate() ? share_.get_limit() : WireRate{};
  decision_.in_flight_allowance =
      (is_unresponsive_ ? kUnresponsiveAllowance : kInFlightAllowance) + 2 * decision_.jitter + standing_delay;
  decision_.is_link_limited =
      delivery_rate_.get_rate() > std::max(decision_.content_rate * kLimitedFraction, kLightFlowRateLimit);
}

}  // namespace vuora
