#include "probe_timer.h"

namespace vuora::capacity_controller {
namespace {

/// The probe interval is multiplied by 4 with each measurement that confirms the estimate, up to 1.9 s. An idle flow
/// then notices a slower link before that link counts as steady.
constexpr Duration kMinProbeInterval = 120ms;
constexpr std::int64_t kMaxProbeDoublingCount = 4;
constexpr WireRate kMaxProbeRate = WireRate::from_mbps(0.25);
constexpr Duration kProbeBudgetDepth = 8s;
/// Once that budget is spent, this reserve renews the pacing limit.
constexpr WireRate kProbeReserveRate = WireRate::from_mbps(0.12);
constexpr Duration kProbeReserveDepth = 16s;  // Every attempt of one renewal, at the largest probe size.
constexpr double kHeadroomUtilization = 0.6;
/// A link that limits encoders, at under this part of its earlier capacity, is likely to recover. It is probed within
/// the longer interval, and at the shorter one while each probe shows kMinProbedGrowth.
constexpr double kRecoveredFraction = 0.75;
constexpr Duration kMaxRecoveryProbeInterval = 240ms;
constexpr Duration kMinRecoveryProbeInterval = 20ms;
constexpr double kMinProbedGrowth = 1.03;
/// While the pacing limit is under the estimate, each probe that raises it by this factor is followed by another.
constexpr double kMinRampFactor = 1.1;

Duration compute_probe_interval(std::int64_t doubling_count) {
  return kMinProbeInterval * (1 << std::min(doubling_count, kMaxProbeDoublingCount));
}

}  // namespace

ProbeTimer::ProbeTimer(Timestamp now)
    : budget_(kMaxProbeRate, kProbeBudgetDepth, now), reserve_(kProbeReserveRate, kProbeReserveDepth, now) {}

void ProbeTimer::record_probe(const RateDecision& decision, Timestamp now) {
  start_time_ = now;
  capacity_ = decision.capacity;
  ++unanswered_count_;
  TokenBucket& budget = now >= budget_.get_ready_time() ? budget_ : reserve_;
  if (now >= budget.get_ready_time()) budget.charge_bytes(compute_probe_size(decision), now);
}

bool ProbeTimer::has_capacity_settled(const Path& path) const {
  return start_time_ != kNever && path.report_time > start_time_ + path.round_trip + kMinProbeInterval / 2 &&
         path.decision.capacity <= capacity_ * kMinRampFactor;
}

Timestamp ProbeTimer::compute_probe_time(const Path& path) const {
  if (start_time_ == kNever) return path.decision.probe_time;
  if (path.ramp.is_active(start_time_ + LimitRamp::kProbeDuration)) return start_time_ + LimitRamp::kProbeDuration;
  const bool is_limited = path.decision.capacity < path.estimator.get_capacity() || !path.decision.is_measured;
  if (is_limited && path.decision.capacity > capacity_ * kMinRampFactor) return path.report_time;
  const Timestamp answer_time = start_time_ + path.round_trip;
  const bool has_grown = path.is_growing && path.decision.capacity > capacity_ * kMinProbedGrowth;
  if (path.has_steady_slow_link && (has_grown || path.estimator.is_increase_pending())) {
    return std::max(answer_time + kMinRecoveryProbeInterval, has_grown ? path.report_time : budget_.get_ready_time());
  }
  const Timestamp renewal_time = std::max(path.limit_expiry_time - kRenewalLeadTime, answer_time + kMinProbeInterval);
  Timestamp time = path.estimator.is_measured() ? compute_regular_time(path) : path.estimator.get_measurement_time();
  if (unanswered_count_ > 0) time = answer_time + compute_probe_interval(unanswered_count_ - 1);
  // A saturated uplink spreads probes so that they prove nothing, and repeating them would saturate it further.
  const Timestamp budget_time = budget_.get_ready_time();
  return std::min(std::max(time, budget_time),
                  std::max(renewal_time, std::min(budget_time, reserve_.get_ready_time())));
}

Timestamp ProbeTimer::compute_regular_time(const Path& path) const {
  // A flow that leaves much of its link unused loses little by an estimate that only its own frames check.
  const bool has_headroom = path.delivery_rate < path.decision.capacity * kHeadroomUtilization;
  const Timestamp evidence_time = std::max(path.estimator.get_measurement_time(),
                                           has_headroom ? path.estimator.get_large_train_time() : Timestamp::min());
  const Timestamp time = evidence_time + compute_probe_interval(2 * path.estimator.get_agreement_count());
  const bool may_recover =
      path.has_steady_slow_link && path.decision.capacity < path.earlier_capacity * kRecoveredFraction;
  return may_recover ? std::min(time, start_time_ + path.round_trip + kMaxRecoveryProbeInterval) : time;
}

}  // namespace vuora::capacity_controller
