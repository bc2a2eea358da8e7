#include "core/scheduler/uplink_pacer.h"

#include "core/base/invariant.h"
#include "core/scheduler/worker_meter.h"

namespace vuora {
namespace {

/// After a stall, the queues are empty until the shards have read their sockets. That must not cancel the debt.
constexpr Duration kStallIngestDuration = 10ms;
/// A smaller debt fits the tolerance of the one-second shares, whichever flows bear it.
constexpr Duration kMinRecentDebt = 8ms;
/// With kMaxDebt, frames that are this late still keep the picture smooth.
constexpr Duration kMaxRecentForgivenDuration = 100ms;
/// A 40 ms stall is repaid by then.
constexpr Duration kMaxRecentDebtAge = 1s;

}  // namespace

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
  recent_forgiven_duration_ += capped_schedule_time - schedule_time_;
  schedule_time_ = capped_schedule_time + size / pacing_rate_;
  repayment_bucket_.charge_bytes(size, now);
  VUORA_CHECK_INVARIANT(size.count >= 0 && get_debt_duration(now) <= kMaxDebt);
}

void UplinkPacer::set_pacing_rate(WireRate rate, WireRate uplink_limit, Timestamp now) {
  if (uplink_limit < pacing_rate_) {
    forgiven_debt_ += get_debt(now);
    schedule_time_ = std::max(schedule_time_, now - kBucketDepth);
  }
  pacing_rate_ = rate;
  repayment_bucket_.set_rate(std::max(rate * kRepaymentFactor, uplink_limit));
}

void UplinkPacer::record_cycle(Timestamp scheduled_time, Timestamp now) {
  if (!is_backlogged_ && now >= ingest_end_time_) {
    schedule_time_ = std::max(schedule_time_, std::min(scheduled_time, now) - kBucketDepth);
  }
  if (scheduled_time < now - kMinStallDuration) ingest_end_time_ = now + kStallIngestDuration;
}

void UplinkPacer::set_backlogged(bool is_backlogged, Timestamp now) {
  is_backlogged_ = is_backlogged;
  debt_start_time_ = get_debt_duration(now) < kMinRecentDebt ? kNever : std::min(debt_start_time_, now);
  if (debt_start_time_ == kNever) recent_forgiven_duration_ = {};
}

Duration UplinkPacer::get_debt_duration(Timestamp now) const {
  return is_backlogged_ || now < ingest_end_time_ ? std::max(get_lag(now) - kBucketDepth, 0ns) : 0ns;
}

WireBytes UplinkPacer::get_debt(Timestamp now) const { return pacing_rate_ * get_debt_duration(now); }

Duration UplinkPacer::get_recent_debt(Timestamp now) const {
  if (now < debt_start_time_ || now > debt_start_time_ + kMaxRecentDebtAge) return 0ns;
  // The frames of the forgiven time are still queued, and they catch up as the debt is repaid.
  const Duration forgiven_duration = std::min(recent_forgiven_duration_, kMaxRecentForgivenDuration);
  return from_seconds(to_seconds(get_debt_duration(now)) *
                      (1 + (to_seconds(forgiven_duration) / to_seconds(kMaxDebt))));
}

}  // namespace vuora
