#include "core/congestion/rate_controller.h"

#include <cmath>
#include <utility>

namespace vuora {
namespace {

// Pacing.

/// Trains above the peak rate reveal a rise. They stay under promise 3's 1.25 even if the estimate is 8% too high.
constexpr double kPeakPacingGain = 1.15;
/// A longer queue measures nothing more, and could overflow the link's buffer.
constexpr Duration kMaxOwnQueue = 4ms;
/// Frames that leave much faster than their share overflow a short shared queue or a policer's bucket.
constexpr double kSharePacingGain = 1.5;
constexpr double kOverflowPacingGain = 1.1;
constexpr double kUnusedGrowthFactor = 0.3;
/// Probes leave fast enough to prove kInitialCapacity through jitter.
constexpr double kProbePacingGain = 2;
/// The peak rate grows this slowly while it limits the flow and no train has measured it for this long.
constexpr double kBlindGrowthPerSecond = 0.15;
constexpr Duration kBlindGrowthDelay = 1s;

// Spending.

/// The fraction of the available rate that an encoder should fill. The rest absorbs the variation of frame sizes.
constexpr double kUtilization = 0.95;
/// A backlogged flow sends this fraction of the peak rate, so its backlog waits in the gateway and not in the link.
constexpr double kBudgetGain = 0.98;
/// Jitter biases the peak rate low. At this much, the flow exceeds it until a queue forms, and empties that queue once
/// per period so that the base delay stays true.
constexpr Duration kMaxUncertainJitter = 5ms;
constexpr Duration kDrainPeriod = 5s;
/// The slowest link that the promises cover. A lower carried estimate comes from an outage, and at less than this
/// fraction of it the messages leave no room for the smallest keyframe.
constexpr double kMinBudgetFraction = 0.7;
constexpr WireRate kMinLinkRate = WireRate::from_mbps(0.5);
/// The encoder's rate until the first probe is reported.
constexpr WireRate kUnmeasuredRate = WireRate::from_mbps(2);
/// A peak rate that keeps falling will fall again, faster than an encoder can follow. The volatility is the sum of its
/// relative falls in this window. One step of the capacity stays under kStableVolatility.
constexpr Duration kVolatilityWindow = 8s;
constexpr double kStableVolatility = 1;
constexpr double kHeadroomPerVolatility = 0.15;
constexpr double kMinVolatileUtilization = 0.6;
/// A shorter queue is one frame of this or another flow.
constexpr Duration kMinDrainedDelay = 4ms;
/// The encoder slows down to drain an excess queue within this time.
constexpr Duration kDrainDuration = 150ms;
constexpr double kMinDrainFactor = 0.25;
/// While it drains a queue, a backlogged flow stays within promise 3's 10% of its share.
constexpr double kMinBudgetGain = 0.94;
/// Two feedback intervals, so that one lost report stops nothing.
constexpr Duration kInFlightAllowance = 110ms;
/// An unresponsive flow cannot make up for a pause, so it sends for as long as its frames can be on time.
constexpr Duration kUnresponsiveAllowance = 300ms;
/// A flow that uses more of its budget is hurt by any fall of the capacity.
constexpr double kLinkLimitedFraction = 0.7;

// The share limit.

/// The target queue is this plus the time of kTargetBacklog at the flow's rate, so faster flows yield first.
constexpr Duration kMinTargetDelay = 8ms;
constexpr double kTargetBacklog = 1500;
constexpr double kMinTargetMbps = 0.6;
/// A cut costs an unresponsive flow whole frames, so it yields only to a longer queue.
constexpr Duration kUnresponsiveTargetDelay = 35ms;
/// A longer hold empties its queue within each cycle, so it does not raise the lowest delay.
constexpr Duration kMaxTargetJitter = 45ms;
/// Behind such holds, a datagram with this delay has missed a cycle, and a few more would freeze the picture.
constexpr Duration kMaxHeldDelay = 110ms;
/// One frame of another flow, or a late host, delays datagrams for a shorter time.
constexpr Duration kMinCongestionDuration = 50ms;
/// A shorter queue during a loss may be a timing error.
constexpr Duration kMinOverflowDelay = 1500us;
/// The feedback interval and an encoder's lag.
constexpr Duration kReactionDelay = 100ms;
constexpr double kDecreaseFactor = 0.9;
/// A cut starts from at most this multiple of the recent send rate, because a higher limit restrains nothing.
constexpr double kMaxUnusedFactor = 1.3;
constexpr double kLossUnusedFactor = 1;
constexpr double kLossDecreaseFactor = 0.9;
constexpr double kInitialShare = 0.25;
constexpr double kInitialGrowthAge = 2;
/// A brief queue must not cut a light flow to its mean rate.
constexpr double kMinCutFactor = 0.5;
/// The square root of the limit in Mbps grows by the first of these per second, plus the second times the cube of the
/// seconds since the last cut. Lower limits thus grow relatively faster, and an obsolete limit is gone within seconds.
constexpr double kLinearGrowth = 0.03;
constexpr double kCubicGrowth = 0.012;
/// Spans a dozen frames.
constexpr Duration kDeliveryRateWindow = 200ms;
/// Flows that all yield to delay empty their queue sooner. A loss-based flow refills it sooner.
constexpr Duration kCompetitionDuration = 1500ms;
/// The wire size of a ping, and the fraction of the budget that the pings of a loss test take.
constexpr WireBytes kPingSize{101};
constexpr double kPingBudgetFraction = 0.05;
/// A policer would drop pings that follow each other more closely, as it does a large datagram.
constexpr Duration kMinPingInterval = 3ms;

}  // namespace

RateController::RateController()
    : delivery_rate_(kDeliveryRateWindow),
      max_delivery_rate_(kDeliveryRateWindow),
      standing_delay_(kCompetitionDuration / 2) {}

ProbeRequest RateController::activate_path(const PathEstimate& carried, Timestamp now) {
  report_time_ = growth_time_ = now;
  state_ = carried.capacity > WireRate{} ? State::growing : State::probing;
  if (state_ == State::growing) peak_.set_rate(std::max(carried.capacity, kMinLinkRate));
  if (carried.shaper_rate > WireRate{}) peak_.set_shaper_rate(carried.shaper_rate, now);
  if (carried.share_limit > WireRate{}) share_limit_ = std::clamp(carried.share_limit, kMinCapacity, kMaxCapacity);
  update_decision(0ns);
  return {.train_size = state_ == State::probing ? prober_.start_probing() : WireBytes{}};
}

ProbeRequest RateController::handle_report(const DeliveryReport& report, Timestamp now) {
  const WireRate previous_peak_rate = peak_.get_rate();
  delays_.add_report(report, std::min(previous_peak_rate, peak_.get_shaper_rate()), now);
  decision_.has_longer_route = delays_.has_longer_route();
  if (state_ == State::standby) return {};
  peak_.add_report(report, delays_);
  WireBytes delivered_size;
  for (const DeliverySample& sample : report.samples) delivered_size += sample.size;
  delivery_rate_.add_bytes(delivered_size, report.samples.back().send_time);
  max_delivery_rate_.add_sample(delivery_rate_.get_rate(), now);
  standing_delay_.add_sample(delays_.get_queue_delay(), now);

  ProbeRequest request;
  if (state_ == State::probing) {
    request.train_size = continue_probing(report);
  } else {
    apply_peak_rate(previous_peak_rate, now);
    apply_delay(now);
    apply_holds(report.samples.front(), now);
    request = apply_loss(report, now);
    request.train_size = verify_peak_rate(now);
  }
  report_time_ = now;
  update_decision(delays_.get_queue_delay());
  return request;
}

void RateController::handle_feedback_timeout(Duration excess_delay) {
  if (state_ != State::standby) update_decision(std::max(excess_delay, delays_.get_queue_delay()));
}

void RateController::forget_congestion() {
  if (report_time_ < growth_time_ + kCompetitionDuration) share_limit_ = std::max(share_limit_, uncongested_limit_);
  losses_ = {};
  growth_time_ = report_time_ + compute_response_time();
}

WireBytes RateController::continue_probing(const DeliveryReport& report) {
  prober_.add_samples(report.samples, delays_);
  if (!report.ends_probe) return {};
  const WireBytes train_size = prober_.finish_train(delays_);
  if (train_size > WireBytes{} && peak_.get_shaper_rate() == kMaxCapacity) return train_size;
  const WireRate unrefuted_rate = peak_.get_rate();
  peak_.set_rate(prober_.get_proven_rate() > WireRate{} ? prober_.get_proven_rate() : kUnmeasuredRate);
  // Keyframes of a fixed size cannot wait for the estimate to rise through jitter, so it stays unless a probe refuted
  // it.
  if (is_unresponsive_ && delays_.get_jitter() > kMinOverflowDelay)
    peak_.set_rate(std::max(peak_.get_rate(), std::min(unrefuted_rate, peak_.get_rate() * kProbePacingGain)));
  // A flow that joins a busy link must not send its first keyframe as if it were alone.
  if (delays_.get_timing_error() + delays_.get_foreign_queue_delay() > 2 * delays_.get_jitter() + kMinTargetDelay &&
      !is_unresponsive_) {
    share_limit_ = std::max(peak_.get_rate() * kInitialShare, kMinCapacity);
    growth_age_s_ = kInitialGrowthAge;
  }
  state_ = State::growing;
  return {};
}

WireBytes RateController::verify_peak_rate(Timestamp now) {
  const WireRate rate = delivery_rate_.get_rate();
  const bool is_light = rate > kMinCapacity && rate < std::min(kUnmeasuredRate, peak_.get_rate() / 2) &&
                        share_limit_ > peak_.get_rate() && state_ == State::growing;
  return is_light ? verifier_.poll_train_size(peak_, now) : WireBytes{};
}

void RateController::apply_peak_rate(WireRate previous_rate, Timestamp now) {
  volatility_ /= 1 + (to_seconds(now - report_time_) / to_seconds(kVolatilityWindow));
  // Jitter hides a rise from frames that are too short to measure it, so a flow that fills its rate tries a higher one.
  const bool is_rate_filled =
      delivery_rate_.get_rate() > decision_.content_rate * kLinkLimitedFraction && previous_rate < share_limit_;
  if (is_rate_filled && now > peak_.get_measurement_time() + kBlindGrowthDelay &&
      (state_ == State::competing || delays_.get_queue_delay() < kMinOverflowDelay + delays_.get_jitter() * 3 / 4)) {
    const double gain = 1 + (kBlindGrowthPerSecond * to_seconds(std::min(now - report_time_, kReactionDelay)));
    peak_.set_rate(peak_.get_rate() * gain);
    unproven_gain_ *= gain;
  } else if (std::abs((peak_.get_rate() / previous_rate) - 1) > 1 - kUtilization) {
    unproven_gain_ = 1;
  }
  const WireRate rate = peak_.get_rate();
  if (rate >= previous_rate) return;
  if (rate < previous_rate * kDecreaseFactor && (peak_.is_exact() || rate < delivery_rate_.get_rate())) {
    delays_.claim_queue();
    if (peak_.is_exact() && (now < growth_time_ || share_limit_ > previous_rate)) forget_congestion();
  }
  if (rate < previous_rate * kDecreaseFactor && previous_rate < share_limit_ &&
      peak_.get_shaper_rate() == kMaxCapacity) {
    volatility_ += 1 - (rate / previous_rate);
  }
}

void RateController::apply_delay(Timestamp now) {
  // A cut must not end the congestion by raising the target.
  if (state_ == State::growing) target_rate_ = std::max(get_available_rate(), WireRate::from_mbps(kMinTargetMbps));
  // Other flows' frames can lower the peak rate to the flow's own rate, and it would then take their queue for its own.
  const bool is_peak_trusted = peak_.is_exact() || is_unresponsive_;
  const bool is_queue_long = (is_peak_trusted ? delays_.get_foreign_queue_delay() : delays_.get_queue_delay()) >
                             std::max(compute_target_delay(), is_unresponsive_ ? kUnresponsiveTargetDelay : 0ns);
  if (delays_.has_longer_route() && now < growth_time_ + kReactionDelay) {
    share_limit_ = std::max(share_limit_, uncongested_limit_);
    state_ = State::growing;
  }
  if (state_ == State::competing) {
    if (is_queue_long) congestion_time_ = now;
    if (now > congestion_time_ + kCompetitionDuration) state_ = State::growing;
  } else if (!is_queue_long) {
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
    cut_share_limit(compute_used_limit(kMaxUnusedFactor) * kDecreaseFactor, now);
  }
  if (state_ != State::congested) grow_share_limit(now);
}

void RateController::apply_holds(const DeliverySample& sample, Timestamp now) {
  const Duration jitter = delays_.get_jitter();
  if (jitter > kMaxTargetJitter && state_ != State::competing &&
      delays_.compute_excess_delay(sample.first_send_time, sample.arrival_time) >
          std::max(kMaxHeldDelay, jitter + kMinTargetDelay)) {
    cut_share_limit(compute_used_limit(kLossUnusedFactor) * kDecreaseFactor, now);
  }
}

ProbeRequest RateController::apply_loss(const DeliveryReport& report, Timestamp now) {
  const bool has_queue = state_ != State::competing &&
                         delays_.get_foreign_queue_delay() >
                             std::max(kMinOverflowDelay + delays_.get_jitter(), delays_.get_queue_delay() / 2);
  const LossVerdict verdict = losses_.add_sample(report.losses, has_queue, now);
  decision_.max_random_loss_rate = losses_.get_max_random_loss_rate(now);
  switch (verdict) {
    case LossVerdict::random:
      break;
    case LossVerdict::undecided:
      return {.ping_count = LossClassifier::kTestDatagramCount,
              .ping_interval = std::max(kPingSize / (decision_.budget * kPingBudgetFraction), kMinPingInterval)};
    case LossVerdict::congestion: {
      cut_share_limit(
          (has_queue || state_ == State::competing
               ? compute_used_limit(kLossUnusedFactor)
               : std::min(share_limit_, std::max(max_delivery_rate_.get_value() * kLossUnusedFactor,
                                                 get_available_rate() * (kMinCutFactor * kMinCutFactor / 2)))) *
              kLossDecreaseFactor,
          now);
      break;
    }
  }
  return {};
}

void RateController::grow_share_limit(Timestamp now) {
  if (now <= growth_time_ || share_limit_ >= kMaxCapacity) return;
  const double interval_s = to_seconds(std::min(now - report_time_, kDeliveryRateWindow));
  const bool is_used = max_delivery_rate_.get_value() > share_limit_ / 2 || !is_limited_by_loss_;
  growth_age_s_ += interval_s * (is_used ? 1 : kUnusedGrowthFactor);
  const double age_s = growth_age_s_;
  const double queue_fraction =
      state_ == State::competing ? 0
                                 : to_seconds(delays_.get_foreign_queue_delay()) / to_seconds(compute_target_delay());
  const double root = std::sqrt(share_limit_.to_mbps()) +
                      ((kLinearGrowth + (kCubicGrowth * age_s * age_s * age_s)) * std::max(1 - queue_fraction, 0.0) *
                       (is_used ? 1 : kUnusedGrowthFactor) * interval_s);
  share_limit_ = std::min(WireRate::from_mbps(root * root), kMaxCapacity);
}

void RateController::cut_share_limit(WireRate limit, Timestamp now) {
  if (now < growth_time_) return;
  if (now > growth_time_ + kReactionDelay) uncongested_limit_ = share_limit_;
  share_limit_ = std::max(limit, kMinCapacity);
  const WireRate proven_rate =
      std::max(peak_.get_rate() / std::exchange(unproven_gain_, 1), max_delivery_rate_.get_value());
  peak_.set_rate(std::min(peak_.get_rate(), proven_rate));
  growth_age_s_ = 0;
  is_limited_by_loss_ = decision_.max_random_loss_rate < 1;
  growth_time_ = now + compute_response_time();
}

WireRate RateController::compute_used_limit(double max_unused_factor) const {
  return std::min(share_limit_,
                  std::max(max_delivery_rate_.get_value() * max_unused_factor, get_available_rate() * kMinCutFactor));
}

Duration RateController::compute_target_delay() const {
  return kMinTargetDelay + from_seconds(kTargetBacklog / target_rate_.bytes_per_second) +
         std::min(delays_.get_jitter(), kMaxTargetJitter);
}

Duration RateController::compute_response_time() const { return delays_.get_min_round_trip() + kReactionDelay; }

double RateController::compute_budget_gain(Duration excess_delay) const {
  const double uncertainty = std::min(to_seconds(delays_.get_timing_error()) / to_seconds(kMaxUncertainJitter), 1.0);
  const bool is_draining = report_time_.time_since_epoch() % kDrainPeriod < kDeliveryRateWindow;
  const double max_gain = std::lerp(kBudgetGain, is_draining ? 1 / kPeakPacingGain : kPeakPacingGain, uncertainty);
  return std::min(max_gain,
                  std::lerp(max_gain, kMinBudgetGain,
                            std::clamp(to_seconds(excess_delay) / to_seconds(2 * kMinTargetDelay), 0.0, 1.0)));
}

void RateController::update_decision(Duration queue_delay) {
  decision_.queue_delay = delays_.get_queue_delay();
  decision_.foreign_queue_delay = delays_.get_foreign_queue_delay();
  decision_.jitter = delays_.get_jitter();
  decision_.is_measured = state_ != State::probing;
  decision_.has_standing_queue = state_ == State::competing;
  if (state_ == State::probing) {
    const WireRate proven_rate = prober_.get_proven_rate();
    decision_.peak_rate = decision_.budget = std::clamp(proven_rate, kInitialCapacity, kMaxCapacity);
    decision_.pacing_rate = decision_.budget * kProbePacingGain;
    decision_.content_rate = proven_rate > kMinCapacity ? proven_rate * kUtilization : kUnmeasuredRate;
    decision_.max_random_loss_rate = 0;
    return;
  }

  const Duration standing_delay = state_ == State::competing ? standing_delay_.get_value() : 0ns;
  const Duration excess_delay = queue_delay - standing_delay - kMinDrainedDelay - decision_.jitter;
  const double drain_factor = std::clamp(
      1 - (to_seconds(excess_delay) / to_seconds(kDrainDuration + delays_.get_min_round_trip())), kMinDrainFactor, 1.0);
  decision_.peak_rate = peak_.get_rate();
  decision_.max_own_queue = kMaxOwnQueue + decision_.jitter;
  decision_.max_peak_rate = peak_.get_upper_bound();
  decision_.budget = std::min(peak_.get_rate() * compute_budget_gain(excess_delay), share_limit_);
  // Behind a long queue of its own, a frame should rather wait in the gateway, which can replace it.
  const bool has_own_queue = std::min(excess_delay, queue_delay - decision_.foreign_queue_delay) > 2 * kMinTargetDelay;
  const double pacing_gain = has_own_queue ? kBudgetGain : std::max(kPeakPacingGain / unproven_gain_, 1 / kUtilization);
  decision_.pacing_rate =
      std::min({peak_.get_rate() * pacing_gain, peak_.get_shaper_rate() * ShaperDetector::kMaxGain,
                share_limit_ * (decision_.max_random_loss_rate < 1 ? kOverflowPacingGain : kSharePacingGain)});
  const double peak_utilization =
      std::clamp(1 - ((volatility_ - kStableVolatility) * kHeadroomPerVolatility), kMinVolatileUtilization, 1.0);
  decision_.content_rate = std::min(peak_.get_rate() * peak_utilization, share_limit_) * (kUtilization * drain_factor);
  // An unresponsive encoder's first keyframe must not wait for a limit that the failed gateway may have caused.
  decision_.carried_share_limit = !is_unresponsive_ && share_limit_ < peak_.get_rate() ? share_limit_ : WireRate{};
  decision_.budget = std::max(decision_.budget, kMinLinkRate * kMinBudgetFraction);
  decision_.pacing_rate = std::max(decision_.pacing_rate, kMinLinkRate);
  decision_.shaper_rate = peak_.get_shaper_rate() < kMaxCapacity ? peak_.get_shaper_rate() : WireRate{};
  decision_.in_flight_allowance =
      (is_unresponsive_ ? kUnresponsiveAllowance : kInFlightAllowance) + 2 * decision_.jitter + standing_delay;
  decision_.is_link_limited = delivery_rate_.get_rate() > decision_.content_rate * kLinkLimitedFraction &&
                              delivery_rate_.get_rate() > kUnmeasuredRate;
}

}  // namespace vuora
