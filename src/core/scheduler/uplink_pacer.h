#pragma once

#include "core/base/token_bucket.h"
#include "core/scheduler/scheduler_config.h"

namespace vuora {

/// Decides whether the gateway may send, and carries the link time that it missed while backlogged as debt.
/// Not thread-safe.
class UplinkPacer {
 public:
  /// The rest of the uplink is the headroom in which debt is repaid.
  static constexpr double kPacingFraction = 0.96;
  /// With the bucket's 1 ms on top, repayment stays within 1.04 times the pacing rate over any 200 ms.
  static constexpr double kRepaymentFactor = 1.035;
  /// Lateness up to this is timer jitter, and is sent at once.
  static constexpr Duration kBucketDepth = 1ms;
  static constexpr Duration kMaxDebt = 50ms;
  /// A host that often wakes the gateway a few milliseconds late adds debt faster than the headroom repays it, and the
  /// fair shares then fail. So debt beyond this deepens the bucket. Less debt does not, because the extra depth becomes
  /// a queue on the uplink.
  static constexpr Duration kCatchUpDebt = 45ms;

  /// `max_burst` is the part of the burst ceiling that the caller's overdrafts leave for the bucket.
  UplinkPacer(const SchedulerConfig& config, Duration max_burst, Timestamp now);

  /// Returns the bytes that may be sent at `now`, which is negative after an overdraft.
  [[nodiscard]] WireBytes get_balance(Timestamp now) const;
  /// `now` is when the send call returned.
  void charge_bytes(WireBytes size, Timestamp now);
  /// Limits what is sent above the pacing rate to `rate`, if that is less than kRepaymentFactor permits.
  void set_max_repayment_rate(WireRate rate);
  /// Records that no flow could send at `time`, so nothing is owed for the time before it.
  void record_idle(Timestamp time);

  [[nodiscard]] WireRate get_pacing_rate() const { return pacing_rate_; }
  [[nodiscard]] WireBytes get_debt(Timestamp now) const;
  [[nodiscard]] WireBytes get_forgiven_debt() const { return forgiven_debt_; }

 private:
  [[nodiscard]] Duration get_lag(Timestamp now) const { return std::min(now - schedule_time_, max_lag_); }

  WireRate pacing_rate_;
  Duration max_lag_;
  Duration max_extra_depth_;
  Timestamp schedule_time_;  // When the bytes charged so far are due at the pacing rate.
  TokenBucket repayment_bucket_;
  WireBytes forgiven_debt_;
};

}  // namespace vuora
