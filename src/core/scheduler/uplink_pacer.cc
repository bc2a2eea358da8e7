#include "core/scheduler/uplink_pacer.h"

namespace vuora {

UplinkPacer::UplinkPacer(const SchedulerConfig& config, Duration max_burst, Timestamp now)
    : pacing_rate_(config.uplink_rate * kPacingFraction),
      max_lag_(config.debt_policy == DebtPolicy::forget ? kBucketDepth : kBucketDepth + kMaxDebt),
      max_extra_depth_(std::max(max_burst - kBucketDepth, 0ns)),
      schedule_time_(now - kBucketDepth),
      repayment_bucket_(pacing_rate_ * kRepaymentFactor,
                        config.debt_policy == DebtPolicy::dump ? max_lag_ : kBucketDepth, now) {}

WireBytes UplinkPacer::get_balance(Timestamp now) const {
  const Duration extra_depth = std::clamp(get_lag(now) - kCatchUpDebt, 0ns, max_extra_depth_);
  return std::min(pacing_rate_ * get_lag(now), repayment_bucket_.get_balance(now) + pacing_rate_ * extra_depth);
}

void UplinkPacer::charge_bytes(WireBytes size, Timestamp now) {
  const Timestamp capped_schedule_time = now - get_lag(now);
  forgiven_debt_ += pacing_rate_ * (capped_schedule_time - schedule_time_);
  schedule_time_ = capped_schedule_time + size / pacing_rate_;
  repayment_bucket_.charge_bytes(size, now);
}

void UplinkPacer::set_max_repayment_rate(WireRate rate) {
  repayment_bucket_.set_rate(std::min(pacing_rate_ * kRepaymentFactor, pacing_rate_ + rate));
}

void UplinkPacer::record_idle(Timestamp time) { schedule_time_ = std::max(schedule_time_, time - kBucketDepth); }

WireBytes UplinkPacer::get_debt(Timestamp now) const {
  return pacing_rate_ * std::max(get_lag(now) - kBucketDepth, 0ns);
}

}  // namespace vuora
