#include "dispersion_controller.h"

#include <cmath>
#include <utility>

namespace vuora::capacity_controller {
namespace {

/// Pacing this far above the estimate reveals more capacity, and stays under 1.25 × the true capacity even if the
/// estimate is 11% too high. A backlogged flow's gain falls to 1 at kBacklogQueueDelay, so a backlog waits in the
/// gateway's queue.
constexpr double kPacingGain = 1.12;
constexpr Duration kBacklogQueueDelay = 25ms;
/// A shallow buffer never reaches that delay, so a backlogged flow starts within the 10% of promise 3's fair share.
constexpr double kBacklogPacingGain = 1.08;
/// More than an encoder's rate target.
constexpr double kBacklogUtilization = 0.96;
/// A saturated flow under this part of its link is limited by the uplink.
constexpr double kLinkLimitedUtilization = 0.8;
/// A flow that uses less of its link is light.
constexpr double kLightUtilization = 0.2;
/// A flow that has just delivered more than its estimate, with less queue delay than this, paces at kGrowthGain
/// for a round trip and kGrowthDuration.
constexpr Duration kMaxGrowthQueueDelay = 4ms;
constexpr double kGrowthGain = 1.15;
/// Start-up probes that meet a late host or a busy uplink underestimate a fast link. Unless a train has bounded the
/// capacity within kMinSlowStartBound times the estimate, the flow paces well above it, so that its first frames
/// measure the link.
constexpr double kSlowStartGain = 3;
constexpr double kMinSlowStartBound = 1.6;
constexpr Duration kSlowStartDuration = 1500ms;
/// A carried limit lasts at least until the first probes are answered, because the first keyframe is sized for it.
constexpr Duration kMinCarriedLifetime = 300ms;
/// The initial guess may last until the first frame, so it needs this much of the session's start-up limit.
constexpr Duration kMaxUnmeasuredDuration = 800ms;
/// On a fast link, a light flow's trains are single bursts, which need no gain. Its few measurements correct an
/// overestimate slowly, so it keeps more margin.
constexpr WireRate kFastLinkCapacity = WireRate::from_mbps(25);
constexpr double kLightPacingGain = 1.04;
/// A lower carried estimate comes from an outage. Measuring again is faster than growing from it.
constexpr WireRate kMinCarriedCapacity = WireRate::from_mbps(1.5);
/// That measurement starts from the slowest promised link, because kInitialCapacity could break the pacing limit.
constexpr WireRate kCapacityAfterOutage = WireRate::from_mbps(4);
/// Heartbeats cause reports more often than this. After a longer silence, the session needs a keyframe.
constexpr Duration kMinOutageDuration = 500ms;
/// Queue delay up to this is jitter or lateness.
constexpr Duration kDelayTolerance = 10ms;
/// Spans the time in which a loss-based flow refills the queue after it has backed off.
constexpr Duration kBulkFlowCycle = 15s;

/// Frames collide in a short shared queue, so they leave at only this many times the flow's part of the link.
constexpr double kShortQueueGain = 1.2;

/// A link whose capacity has been falling is likely to fall again, faster than an encoder can follow.
constexpr double kHeadroomPerVolatility = 0.65;
constexpr double kMinUtilization = 0.47;
/// The sustainable rate is cut to drain the queue within this time, but not below kMinDrainFactor.
constexpr Duration kDrainDuration = 150ms;
constexpr double kMinDrainFactor = 0.25;

/// Above what one step of the capacity leaves. A link that changes all the time has no capacity to return to.
constexpr double kMaxStepVolatility = 0.3;

/// The pacing limit is renewed before it falls under this part of the pacing rate.
constexpr double kRenewedFraction = 0.8;
constexpr double kMaxEstimatePerLimit = 1.5;
/// After an outage, a ramp goes on to kInitialCapacity, from which a single burst proves more than its pacing rate.
/// Any other lapse suggests an overloaded gateway, so the ramp ends at this multiple of the resume rate.
constexpr double kLapseRampFactor = 2;
/// A delay that lasts this many times the mean jitter is a queue.
constexpr int kLastingJitterMultiple = 16;
/// A late host delays datagrams for less than this, whatever the jitter.
constexpr Duration kMinLastingQueueDuration = 60ms;
/// Jitter that keeps the order of datagrams moves neighbors together, so their gaps vary less than their delays.
constexpr int kJitterPerGapError = 4;

double compute_excess_ratio(Duration delay, Duration scale) {
  return std::clamp(to_seconds(delay - kDelayTolerance) / to_seconds(scale), 0.0, 1.0);
}

}  // namespace

void DispersionController::activate_path(const PathEstimate& carried, Timestamp now) {
  const PacingLimit& limit = carried.pacing_limit;
  const bool is_unmeasured = carried.capacity <= WireRate{};
  if (limit.expiry_time > now + (is_unmeasured && is_startup_limit(limit) ? kMaxUnmeasuredDuration : 0ms)) {
    limiter_.add_limit(
        {limit.rate, std::clamp(limit.expiry_time, now + kMinCarriedLifetime, now + kPacingLimitLifetime)});
  }
  limiter_.expire_limits(now);
  if (is_unmeasured) {
    slow_start_end_time_ = now + kSlowStartDuration;
  } else {
    const bool follows_outage = carried.capacity < kMinCarriedCapacity;
    decision_.is_measured = !follows_outage && limiter_.get_limit().rate >= carried.capacity * kRenewedFraction;
    estimator_.carry_capacity(follows_outage ? kCapacityAfterOutage : carried.capacity);
    earlier_capacity_.add_sample(estimator_.get_capacity(), now);
  }
  decision_.probe_time = now;
  add_resume_limit(now);
  handle_expiry(now);
  update_ramp(now);
}

void DispersionController::add_resume_limit(Timestamp now) {
  limiter_.expire_limits(now);
  short_queue_time_ = now;
  const WireRate capacity = estimator_.get_capacity();
  limiter_.assume_capacity(std::min(capacity, get_resume_rate()), now);
  if (is_limit_stale()) ramp_.start_ramp(std::min(capacity, kInitialCapacity));
}

void DispersionController::update_ramp(Timestamp now) {
  const WireRate limit = limiter_.get_limit().rate;
  if (std::exchange(previous_limit_, limit) > limit * kMaxEstimatePerLimit && is_limit_stale()) {
    ramp_.start_ramp(std::min(estimator_.get_capacity(), get_resume_rate() * kLapseRampFactor));
  }
  ramp_.update_ramp(limit, has_lasting_queue(now), round_trip_, now);
  decision_.is_ramping = ramp_.is_active(now);
}

void DispersionController::handle_expiry(Timestamp now) {
  limiter_.expire_limits(now);
  update_rates(delays_.get_queue_growth());
}

void DispersionController::apply_trains(const DeliveryReport& report, Timestamp now) {
  if (delays_.get_queue_growth() > kDelayTolerance) estimator_.discard_unproven_increase();
  const WireRate previous_capacity = estimator_.get_capacity();
  // The changes of its own queue would pass for jitter.
  estimator_.set_jitter_frozen(decision_.is_saturated &&
                               delays_.get_queue_delay() > kDelayTolerance + estimator_.get_jitter());
  estimator_.add_report(report, delays_.get_base_delay(), now);
  if (delays_.get_queue_growth() <= kDelayTolerance) short_queue_time_ = now;
  // A ramp's trains leave far below the estimate, so without a lasting queue they refute it only by their jitter.
  if (ramp_.is_active(now) && !has_lasting_queue(now)) {
    estimator_.set_capacity(std::max(estimator_.get_capacity(), previous_capacity));
  }
  if (estimator_.get_capacity() < previous_capacity) decrease_time_ = now;
  // Held bursts have renewed the limit on trust in an estimate that is now refuted.
  if (estimator_.get_capacity() < previous_capacity * kRenewedFraction && prover_.has_unproven_limit(now)) {
    limiter_ = {};
    limiter_.add_limit({estimator_.get_capacity(), now + ProbeTimer::kRenewalLeadTime});
  }
}

WireRate DispersionController::apply_bounds(const DeliveryReport& report, Timestamp now) {
  limiter_.expire_limits(now);
  // A saturated flow starts too few trains to measure the jitter, but the gaps between its arrivals bound it.
  Duration max_jitter = estimator_.get_max_jitter();
  if (decision_.is_saturated) {
    max_jitter = std::min(max_jitter, estimator_.get_jitter() + kJitterPerGapError * backlog_.get_gap_error());
  }
  const bool is_trusted = decision_.is_measured && estimator_.get_upper_bound() > decision_.capacity * kRenewedFraction;
  const auto bounds =
      prover_.add_report(report, delays_, max_jitter, is_trusted ? decision_.capacity : WireRate{}, limiter_);
  WireRate min_capacity = bounds.conservative;
  // Behind a standing queue nothing else raises the estimate, which noise would lower until no keyframe fits.
  if (delays_.get_standing_delay() > kDelayTolerance && !report.is_tunnelled) {
    min_capacity = std::max(min_capacity, std::min(bounds.tight, kCapacityAfterOutage));
  }
  // Soon after a decrease, an interval may still include the earlier capacity.
  const bool is_current = now > decrease_time_ + DeliveryRateBound::kMaxIntervalDuration;
  if (min_capacity > estimator_.get_capacity() && is_current && estimator_.is_jitter_measured()) {
    if (delays_.get_queue_delay() < kMaxGrowthQueueDelay + 2 * estimator_.get_jitter())
      growth_end_time_ = now + round_trip_ + kGrowthDuration;
    estimator_.replace_capacity(min_capacity);
  }
  limiter_.expire_limits(now);
  return bounds.tight;
}

bool DispersionController::apply_backlog(const DeliveryReport& report, WireRate previous_capacity, WireRate peak_rate,
                                         Timestamp now) {
  const BacklogController::Link link{
      {.delays = delays_, .capacity = previous_capacity, .jitter = estimator_.get_jitter(), .round_trip = round_trip_},
      estimator_.get_capacity(),
      peak_rate,
      estimator_.is_backlogged(),
      decision_.has_longer_route};
  const std::optional<WireRate> capacity = backlog_.add_report(report, link, now);
  if (!capacity) return false;
  if (*capacity < previous_capacity) decrease_time_ = now;
  estimator_.replace_capacity(*capacity);
  if (backlog_.get_regulator().owns_queue(now)) delays_.retain_base_delay(now);
  return true;
}

void DispersionController::handle_report(const DeliveryReport& report, Timestamp now) {
  round_trip_ = report.round_trip;
  if (std::exchange(report_time_, now) < now - kMinOutageDuration && decision_.is_measured) add_resume_limit(now);
  delays_.add_samples(report.samples, now);
  decision_.has_longer_route = delays_.detect_longer_route(report.return_delay, now);
  delivery_rate_.add_samples(report.samples, now);
  const WireRate previous_capacity = estimator_.get_capacity();
  apply_trains(report, now);
  const WireRate peak_rate = apply_bounds(report, now);
  decision_.is_saturated = report.is_unresponsive && apply_backlog(report, previous_capacity, peak_rate, now);
  decision_.is_link_limited =
      decision_.is_saturated &&
      (backlog_.is_overflowing() || delivery_rate_.get_rate() > estimator_.get_capacity() * kLinkLimitedUtilization);
  decision_.is_measured = decision_.is_measured || estimator_.is_measured();
  decision_.queue_delay = delays_.get_queue_delay();
  if (delays_.get_standing_delay() > kDelayTolerance) standing_queue_time_ = now;
  decision_.has_standing_queue = now < standing_queue_time_ + kBulkFlowCycle;
  if (estimator_.is_measured()) volatility_.add_sample(estimator_.get_capacity(), now);
  decision_.jitter = estimator_.get_jitter();
  if (decision_.is_measured) earlier_capacity_.add_sample(estimator_.get_capacity(), now);
  share_.update_limit({.capacity = estimator_.get_capacity(),
                       .delivery_rate = delivery_rate_.get_rate(),
                       .queue_delay = decision_.queue_delay,
                       .queue_growth = delays_.get_queue_growth(),
                       .jitter = decision_.jitter,
                       .datagram_count = report.datagram_count,
                       .lost_count = report.lost_count,
                       .samples = report.samples,
                       .round_trip = round_trip_},
                      now);
  update_rates(delays_.get_queue_growth());
  update_ramp(now);
  if (estimator_.get_measurement_time() == now) probes_.record_measurement();
  decision_.probe_time = probes_.compute_probe_time(describe_path());
}

void DispersionController::handle_feedback_timeout(Duration excess_delay) {
  if (excess_delay > kDrainDuration) slow_start_end_time_ = Timestamp::min();
  update_rates(std::max(delays_.get_queue_growth(), excess_delay - delays_.get_standing_delay()));
}

void DispersionController::handle_probe_started(Timestamp now) {
  // Trains at a limit that has stopped rising are too short to measure a far higher estimate, which they also refute.
  const bool has_limit_settled = !ramp_.is_active(now) && probes_.has_capacity_settled(describe_path());
  if (has_limit_settled && estimator_.get_capacity() > decision_.capacity * kMaxEstimatePerLimit) {
    estimator_.set_capacity(decision_.capacity);
  }
  probes_.record_probe(decision_, now);
  decision_.probe_time = probes_.compute_probe_time(describe_path());
}

void DispersionController::update_rates(Duration queue_growth) {
  WireRate max_rate = limiter_.get_limit().rate;
  if (!decision_.is_saturated && share_.is_queue_short(report_time_))
    max_rate = std::min(max_rate, share_.get_limit() * kShortQueueGain);
  const WireRate capacity = std::min(estimator_.get_capacity(), max_rate);
  const double drain_factor = std::max(1 - compute_excess_ratio(queue_growth, kDrainDuration), kMinDrainFactor);
  const double utilization = std::max(1 - (kHeadroomPerVolatility * volatility_.get_volatility()), kMinUtilization);
  decision_.capacity = capacity;
  decision_.pacing_rate = std::min(estimator_.get_capacity() * compute_pacing_gain(), max_rate);
  decision_.expiry_time = limiter_.find_last_limit(decision_.pacing_rate).expiry_time;
  const PacingLimit renewed_limit = find_renewed_limit();
  decision_.carried_limit = renewed_limit.expiry_time == kNever ? PacingLimit{} : renewed_limit;
  decision_.sustainable_rate = std::min(capacity * utilization, share_.get_limit()) * drain_factor;
}

double DispersionController::compute_pacing_gain() const {
  if (decision_.is_saturated) return backlog_.get_regulator().get_pacing_gain();
  const WireRate capacity = estimator_.get_capacity();
  const bool is_light = delivery_rate_.get_rate() < capacity * kLightUtilization;
  const bool is_slow_start =
      decision_.is_measured && report_time_ < slow_start_end_time_ && capacity >= kInitialCapacity &&
      estimator_.get_upper_bound() > capacity * kMinSlowStartBound && is_startup_limit(limiter_.get_limit());
  if (is_light && capacity > kFastLinkCapacity && !is_slow_start) return kLightPacingGain;
  const bool is_backlogged = estimator_.is_backlogged() || delivery_rate_.get_rate() > capacity * kBacklogUtilization;
  const double steady_gain = is_backlogged ? kBacklogPacingGain : kPacingGain;
  const double growth_gain = !is_light && report_time_ < growth_end_time_ ? kGrowthGain : steady_gain;
  const double gain = is_slow_start ? kSlowStartGain : growth_gain;
  const Duration queue_delay = is_backlogged ? delays_.get_queue_delay() : delays_.get_queue_growth();
  return std::lerp(gain, is_backlogged ? 1 : kPacingGain,
                   compute_excess_ratio(queue_delay, kBacklogQueueDelay - kDelayTolerance));
}

ProbeTimer::Path DispersionController::describe_path() const {
  return {.decision = decision_,
          .estimator = estimator_,
          .ramp = ramp_,
          .delivery_rate = delivery_rate_.get_rate(),
          .earlier_capacity = earlier_capacity_.get_value(),
          .round_trip = round_trip_,
          .report_time = report_time_,
          .limit_expiry_time = find_renewed_limit().expiry_time,
          .is_growing = report_time_ < growth_end_time_,
          .has_steady_slow_link = has_steady_slow_link()};
}

WireRate DispersionController::get_resume_rate() const { return std::max(keyframe_rate_, kCapacityAfterOutage); }

bool DispersionController::is_limit_stale() const {
  return estimator_.get_capacity() > limiter_.get_limit().rate * kMaxEstimatePerLimit;
}

bool DispersionController::has_lasting_queue(Timestamp now) const {
  return now >=
         short_queue_time_ + std::max(kLastingJitterMultiple * estimator_.get_jitter(), kMinLastingQueueDuration);
}

bool DispersionController::has_steady_slow_link() const {
  const WireRate capacity = estimator_.get_capacity();
  return capacity < kInitialCapacity && !decision_.has_standing_queue && share_.get_limit() > capacity &&
         volatility_.get_volatility() < kMaxStepVolatility;
}

PacingLimit DispersionController::find_renewed_limit() const {
  // Under jitter, a limit that falls below kInitialCapacity is slow to rise again.
  const WireRate min_rate = decision_.capacity >= kInitialCapacity ? kInitialCapacity : WireRate{};
  return limiter_.find_last_limit(std::max(decision_.pacing_rate * kRenewedFraction, min_rate));
}

}  // namespace vuora::capacity_controller
