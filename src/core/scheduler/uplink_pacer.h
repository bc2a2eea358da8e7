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
  /// `uplink_limit` is what the real uplink carries. A lower one forgives the debt, because the gateway could not have
  /// sent it. A `rate` under it is that of workers that lack CPU time and send unevenly, so they catch up at the limit.
  void set_pacing_rate(WireRate rate, WireRate uplink_limit, Timestamp now);
  /// Records that a shard that was due at `scheduled_time` runs. Nothing is owed for idle time before it was due.
  void record_cycle(Timestamp scheduled_time, Timestamp now);
  /// Records whether any flow is ready to send.
  void set_backlogged(bool is_backlogged, Timestamp now);

  [[nodiscard]] WireRate get_pacing_rate() const { return pacing_rate_; }
  [[nodiscard]] WireBytes get_debt(Timestamp now) const;
  /// Returns the link time owed for a recent stall. A debt that is small, or older than a share's window, counts as 0.
  [[nodiscard]] Duration get_recent_debt(Timestamp now) const;
  [[nodiscard]] WireBytes get_forgiven_debt() const { return forgiven_debt_; }

 private:
  [[nodiscard]] Duration get_lag(Timestamp now) const { return std::min(now - schedule_time_, max_lag_); }
  [[nodiscard]] Duration get_debt_duration(Timestamp now) const;

  WireRate pacing_rate_;
  Duration max_lag_;
  Duration max_extra_depth_;
  Timestamp schedule_time_;  // When the bytes charged so far are due at the pacing rate.
  TokenBucket repayment_bucket_;
  WireBytes forgiven_debt_;
  Duration recent_forgiven_duration_{};  // Since `debt_start_time_`.
  bool is_backlogged_ = false;
  Timestamp debt_start_time_ = kNever;
  Timestamp ingest_end_time_ = Timestamp::min();
};

}  // namespace vuora
