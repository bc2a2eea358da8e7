#include "core/congestion/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// Carries a call, a cursor and the smallest keyframe in time.
constexpr WireRate kMinBudget = WireRate::from_mbps(0.35);
/// Spans a dozen frames.
constexpr Duration kDeliveryRateWindow = 200ms;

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
constexpr Duration kVolatilityWindow = 12s;
constexpr double kHeadroomPerVolatility = 0.15;
constexpr double kMinVolatileUtilization = 0.6;
/// The encoder slows down to drain a queue within kDrainDuration. A shorter one than this is a single frame.
constexpr Duration kMinDrainedDelay = 4ms;
constexpr Duration kDrainDuration = 150ms;
constexpr double kMinDrainFactor = 0.25;
/// Two feedback intervals, so that one lost report stops nothing.
constexpr Duration kInFlightAllowance = 110ms;
/// An unresponsive flow cannot make up for a pause, so it sends for as long as its frames can be on time.
constexpr Duration kUnresponsiveAllowance = 300ms;

// The share limit.

/// The target queue is this plus the time of one datagram at the flow's rate, so faster flows yield first.
constexpr Duration kMinTargetDelay = 7ms;
constexpr WireBytes kTargetBacklog{1'300};
/// A cut costs an unresponsive flow whole frames, so it yields only to a longer queue. So does one that fills its link
/// alone.
constexpr Duration kUnresponsiveTargetDelay = 70ms;
/// Behind a radio's holds, a datagram with this delay has missed a cycle, and a few more would freeze the picture.
constexpr Duration kMaxHeldDelay = 100ms;
/// A frame that fills an encoder's buffer must cross the link in time for a smooth picture, after the longest hold.
constexpr Duration kEncoderBufferDuration = 100ms;
constexpr Duration kMaxSmoothDelay = 140ms;
/// One frame of another flow, or a late host, delays datagrams for a shorter time.
constexpr Duration kMinCongestionDuration = 35ms;
constexpr double kDecreaseFactor = 0.9;
/// A cut starts from the recent delivery rate, because a higher limit restrains nothing. For delay it starts from this
/// multiple, which leaves a light flow room for its next burst.
constexpr double kMaxUnusedFactor = 1.3;
/// One brief queue must not cut a light flow to its mean rate. Loss without a queue is a policer, which is far below
/// the peak rate.
constexpr double kMinCutFactor = 0.5;
constexpr double kMinPolicerCutFactor = 0.125;
/// The square root of the limit in Mbps grows by the first of these per second, plus the second times the cube of the
/// seconds since the last cut. Lower limits thus grow relatively faster, and an obsolete limit is gone within seconds.
constexpr double kLinearGrowth = 0.03;
constexpr double kCubicGrowth = 0.008;
/// A backlogged flow must regain a cut within a fraction of the second over which its share is judged.
constexpr double kUnresponsiveLinearGrowth = 1.2;
/// Quiet content says nothing of a policer or a short queue, so a limit that they caused ages this much slower while it
/// is unused.
constexpr double kUnusedGrowthFactor = 0.3;
/// Flows that all yield to delay empty their queue sooner. A loss-based flow refills it sooner.
constexpr Duration kCompetitionDuration = 1500ms;
/// The pings of a loss test take a twentieth of the budget. A policer would drop closer ones, as it does a large
/// datagram.
constexpr WireBytes kBudgetPerPing{2'000};
constexpr Duration kMinPingInterval = 3ms;

double compute_ratio(Duration duration, Duration full_duration) {
  return std::clamp(to_seconds(duration) / to_seconds(full_duration), 0.0, 1.0);
}

}  // namespace

RateController::RateController()
    : delivery_rate_(kDeliveryRateWindow),
      max_delivery_rate_(kDeliveryRateWindow),
      standing_delay_(kCompetitionDuration / 2) {}

ProbeRequest RateController::activate_path(const PathEstimate& carried, Timestamp now) {
  report_time_ = growth_time_ = now;
  const WireBytes train_size = peak_.activate_path(carried, now);
  state_ = peak_.is_probing() ? State::probing : State::growing;
  if (carried.share_limit > WireRate{}) share_limit_ = std::clamp(carried.share_limit, kMinCapacity, kMaxCapacity);
  update_decision(0ns);
  return {.train_size = train_size};
}

ProbeRequest RateController::handle_report(const DeliveryReport& report, Timestamp now) {
  const WireRate previous_peak_rate = peak_.get_rate();
  delays_.add_report(report, peak_.get_drain_rate(), now);
  decision_.has_longer_route = delays_.has_longer_route();
  if (state_ == State::standby) return {};
  peak_.add_report(report, delays_, now);
  if (peak_.is_probing()) state_ = State::probing;
  WireBytes delivered_size;
  for (const DeliverySample& sample : report.samples) {
    // The trains that verify a light flow's peak rate must not make it look heavy.
    if (!sample.is_probe || state_ == State::probing) delivered_size += sample.size;
  }
  delivery_rate_.add_bytes(delivered_size, report.samples.back().send_time);
  max_delivery_rate_.add_sample(delivery_rate_.get_rate(), now);
  standing_delay_.add_sample(delays_.get_queue_delay(), now);

  ProbeRequest request;
  if (state_ == State::probing) {
    request.train_size = peak_.continue_probing(report, delays_, get_budget_status());
    if (!peak_.is_probing()) {
      state_ = State::growing;
      decision_.max_random_loss_rate = 1;
    }
  } else {
    apply_peak_rate(previous_peak_rate, now);
    apply_delay(now);
    apply_holds(report.samples.front(), now);
    request = apply_loss(report, now);
    request.train_size = peak_.poll_train_size(delays_, get_budget_status(), decision_, now);
  }
  if (is_unresponsive_) {
    backlog_.add_report(report, delays_, decision_, delivery_rate_.get_rate(), now);
    peak_.limit_fall(backlog_.get_min_peak_rate(peak_.get_max_rate()));
  }
  report_time_ = now;
  update_decision(delays_.get_queue_delay());
  return request;
}

void RateController::handle_feedback_timeout(Duration excess_delay) {
  if (state_ != State::standby) update_decision(std::max(excess_delay, delays_.get_queue_delay()));
}

void RateController::set_unresponsive(bool is_unresponsive) {
  if (std::exchange(is_unresponsive_, is_unresponsive) != is_unresponsive) backlog_ = {};
}

void RateController::forget_congestion() {
  backlog_.forget_congestion();
  if (report_time_ < growth_time_ + kCompetitionDuration) share_limit_ = std::max(share_limit_, uncongested_limit_);
  losses_ = {};
  growth_time_ = report_time_ + compute_response_time();
}

BudgetStatus RateController::get_budget_status() const {
  return {.share_limit = is_regulated() ? kMaxCapacity : share_limit_,
          .delivery_rate = delivery_rate_.get_rate(),
          .is_unresponsive = is_unresponsive_,
          .is_limited_by_loss = is_limited_by_loss_,
          .is_congested = state_ == State::congested || state_ == State::competing,
          .is_competing = state_ == State::competing};
}

void RateController::apply_peak_rate(WireRate previous_rate, Timestamp now) {
  const WireRate rate = peak_.get_rate();
  volatility_ /= 1 + (to_seconds(now - report_time_) / to_seconds(kVolatilityWindow));
  if (peak_.has_fallen()) {
    // The fall explains the queue and the losses, so they say nothing of other flows.
    if (peak_.is_exact() || rate < delivery_rate_.get_rate()) delays_.claim_queue();
    if (peak_.is_exact() && (now < growth_time_ || share_limit_ > previous_rate)) forget_congestion();
    if (previous_rate < share_limit_ && !peak_.is_shaped()) volatility_ += 1 - (rate / previous_rate);
  }
  peak_.grow_rate(delays_, get_budget_status(), decision_, now - report_time_, now);
}

bool RateController::is_queue_long() const {
  const bool fills_link = delivery_rate_.get_rate() > peak_.get_max_rate() * (kDecreaseFactor * kUtilization);
  if (is_unresponsive_ || fills_link) {
    return delays_.get_foreign_queue_delay() > std::max(compute_target_delay(), kUnresponsiveTargetDelay);
  }
  // Other flows' frames can lower the peak rate to the flow's own rate, and it would then take their queue for its own.
  const bool is_peak_rate_trusted =
      peak_.is_exact() || peak_.is_shaped() || peak_.get_rate() > peak_.get_max_rate() * kLimitedFraction;
  return (is_peak_rate_trusted ? delays_.get_foreign_queue_delay() : delays_.get_queue_delay()) >
         compute_target_delay();
}

void RateController::apply_delay(Timestamp now) {
  // A cut must not end the congestion by raising the target.
  if (state_ == State::growing) target_rate_ = std::max(get_available_rate(), kMinLinkRate);
  if (delays_.has_longer_route() && now < growth_time_ + kReactionDelay) forget_congestion();
  if (state_ == State::competing) {
    if (is_queue_long()) congestion_time_ = now;
    if (now > congestion_time_ + kCompetitionDuration) state_ = State::growing;
  } else if (!is_queue_long()) {
    state_ = State::growing;
  } else if (state_ == State::growing) {
    state_ = State::congested;
    congestion_time_ = now;
  } else if (now > congestion_time_ + kCompetitionDuration + delays_.get_min_round_trip()) {
    state_ = State::competing;
    congestion_time_ = now;
    share_limit_ = std::max(uncongested_limit_, peak_.get_rate() * kMinCutFactor);
  } else if (now >= congestion_time_ + kMinCongestionDuration + delays_.get_jitter() &&
             !delays_.is_route_change_pending()) {
    cut_share_limit(kMaxUnusedFactor, kMinCutFactor, now);
  }
  if (state_ != State::congested) grow_share_limit(now);
}

void RateController::apply_holds(const DeliverySample& sample, Timestamp now) {
  const Duration jitter = delays_.get_jitter();
  const Duration delay = delays_.compute_excess_delay(sample.first_send_time, sample.arrival_time);
  if (jitter > kMaxTargetJitter && state_ != State::competing &&
      delay > std::max(kMaxHeldDelay, jitter + kMinTargetDelay)) {
    if (now >= growth_time_) peak_.handle_missed_hold_cycle(max_delivery_rate_.get_value());
    cut_share_limit(kMaxUnusedFactor, kMinCutFactor, now);
  }
}

ProbeRequest RateController::apply_loss(const DeliveryReport& report, Timestamp now) {
  const Duration foreign_delay = delays_.get_foreign_queue_delay();
  const Duration own_delay = delays_.get_queue_delay() - foreign_delay;
  const bool is_competing = state_ == State::competing;
  const bool has_queue =
      !is_competing && foreign_delay > std::max(kMinDetectableQueue + delays_.get_jitter(), own_delay);
  const bool had_congestion_loss = losses_.get_max_random_loss_rate(now) < 1;
  const LossVerdict verdict = losses_.add_sample(report.losses, has_queue, now);
  decision_.max_random_loss_rate = losses_.get_max_random_loss_rate(now);
  // The losses of a flow's own overflow are reported until after its queue has drained.
  if (own_delay > 2 * kLongOwnQueue && foreign_delay < kMinTargetDelay)
    growth_time_ = std::max(growth_time_, now + kReactionDelay);
  if (verdict == LossVerdict::undecided) {
    return {.ping_count = LossClassifier::kTestDatagramCount,
            .ping_interval = std::max(kBudgetPerPing / decision_.budget, kMinPingInterval)};
  }
  if (verdict == LossVerdict::congestion && !has_queue && !is_competing && !had_congestion_loss &&
      share_limit_ > peak_.get_rate()) {
    // The pacer first tries shorter bursts, which is all that a buffer of a few datagrams needs.
    growth_time_ = std::max(growth_time_, now + compute_response_time());
  } else if (verdict == LossVerdict::congestion) {
    cut_share_limit(1, has_queue || is_competing ? kMinCutFactor : kMinPolicerCutFactor, now);
  }
  return {};
}

void RateController::grow_share_limit(Timestamp now) {
  if (now <= growth_time_ || share_limit_ >= kMaxCapacity) return;
  const bool is_untested = is_limited_by_loss_ && max_delivery_rate_.get_value() < share_limit_ / 2;
  const double interval_s =
      to_seconds(std::min(now - report_time_, kDeliveryRateWindow)) * (is_untested ? kUnusedGrowthFactor : 1);
  growth_age_s_ += interval_s;
  const double queue_fraction =
      state_ == State::competing ? 0
                                 : compute_ratio(delays_.get_foreign_queue_delay(),
                                                 is_unresponsive_ ? kUnresponsiveTargetDelay : compute_target_delay());
  const double growth = (is_unresponsive_ && !is_limited_by_loss_ ? kUnresponsiveLinearGrowth : kLinearGrowth) +
                        (kCubicGrowth * growth_age_s_ * growth_age_s_ * growth_age_s_);
  const double root = std::sqrt(share_limit_.to_mbps()) + (growth * (1 - queue_fraction) * interval_s);
  share_limit_ = std::min(WireRate::from_mbps(root * root), kMaxCapacity);
}

void RateController::cut_share_limit(double max_unused_factor, double min_cut_factor, Timestamp now) {
  if (now < growth_time_) return;
  if (now > growth_time_ + kReactionDelay) uncongested_limit_ = share_limit_;
  const WireRate delivery_rate = max_delivery_rate_.get_value();
  const WireRate used_rate = std::max(delivery_rate * max_unused_factor, get_available_rate() * min_cut_factor);
  share_limit_ = std::max(std::min(share_limit_, used_rate) * kDecreaseFactor, kMinCapacity);
  peak_.revert_unproven_growth(delivery_rate);
  growth_age_s_ = 0;
  // A deep queue absorbs whole frames, so it needs no lower pacing rate.
  is_limited_by_loss_ = decision_.max_random_loss_rate < 1 && delays_.get_timing_error() < kMinTargetDelay;
  growth_time_ = now + compute_response_time();
}

Duration RateController::compute_target_delay() const {
  return kMinTargetDelay + (kTargetBacklog / target_rate_) + std::min(delays_.get_jitter(), kMaxTargetJitter);
}

Duration RateController::compute_response_time() const { return delays_.get_min_round_trip() + kReactionDelay; }

WireRate RateController::compute_budget(Duration excess_delay) const {
  const bool is_draining = report_time_.time_since_epoch() % kDrainPeriod < kDeliveryRateWindow;
  const double trial_gain = decision_.max_random_loss_rate < 1 ? 1 / kUtilization : kTrialBudgetGain;
  const double max_gain = std::lerp(kBudgetGain, is_draining ? 1 / kTrialBudgetGain : trial_gain,
                                    compute_ratio(delays_.get_timing_error(), kMaxBiasingError));
  const double gain =
      std::lerp(max_gain, std::min(max_gain, kMinBudgetGain), compute_ratio(excess_delay, kLongOwnQueue));
  return std::clamp(std::min(peak_.get_rate() * gain, share_limit_), kMinBudget, kMaxCapacity);
}

WireRate RateController::compute_content_rate(Duration excess_delay) const {
  const double drain_factor =
      std::max(1 - compute_ratio(excess_delay, kDrainDuration + delays_.get_min_round_trip()), kMinDrainFactor);
  const double peak_utilization =
      std::clamp(std::min(1 - ((volatility_ - 1) * kHeadroomPerVolatility),
                          compute_ratio(kMaxSmoothDelay - delays_.get_jitter(), kEncoderBufferDuration)),
                 kMinVolatileUtilization, 1.0);
  return std::min(peak_.get_rate() * peak_utilization, share_limit_) * (kUtilization * drain_factor);
}

void RateController::update_decision(Duration queue_delay) {
  update_rates(queue_delay);
  decision_.max_in_flight_size.reset();
  if (is_unresponsive_) backlog_.update_decision(decision_);
}

void RateController::update_rates(Duration queue_delay) {
  decision_.queue_delay = delays_.get_queue_delay();
  decision_.foreign_queue_delay = delays_.get_foreign_queue_delay();
  decision_.jitter = delays_.get_jitter();
  decision_.is_measured = state_ != State::probing;
  decision_.has_standing_queue = state_ == State::competing;
  const Duration standing_delay = state_ == State::competing ? standing_delay_.get_value() : 0ns;
  const Duration excess_delay = queue_delay - standing_delay - kMinDrainedDelay - decision_.jitter;
  peak_.update_decision(decision_, delays_, get_budget_status(),
                        is_regulated() ? 0ns : std::min(excess_delay, queue_delay - decision_.foreign_queue_delay));
  if (state_ == State::probing) {
    const WireRate proven_rate = peak_.get_proven_rate();
    decision_.budget = decision_.peak_rate;
    decision_.content_rate = proven_rate > kMinCapacity ? proven_rate * kUtilization : kLightFlowRateLimit;
    decision_.max_random_loss_rate = 0;
    return;
  }

  decision_.budget = compute_budget(excess_delay);
  decision_.content_rate = compute_content_rate(excess_delay);
  // An unresponsive encoder's first keyframe must not wait for a limit that the failed gateway may have caused.
  decision_.carried_share_limit = !is_unresponsive_ && share_limit_ < peak_.get_rate() ? share_limit_ : WireRate{};
  decision_.in_flight_allowance =
      (is_unresponsive_ ? kUnresponsiveAllowance : kInFlightAllowance) + 2 * decision_.jitter + standing_delay;
  decision_.is_link_limited =
      delivery_rate_.get_rate() > std::max(decision_.content_rate * kLimitedFraction, kLightFlowRateLimit);
}

}  // namespace vuora
