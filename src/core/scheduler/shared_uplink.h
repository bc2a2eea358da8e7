#pragma once

#include <mutex>

#include "core/base/double_buffer.h"
#include "core/scheduler/account_table.h"
#include "core/scheduler/grant_pacer.h"
#include "core/scheduler/pacing_rate_controller.h"
#include "core/scheduler/uplink_pacer.h"

namespace vuora {

struct ShardReport {
  WireBytes sent;                 // Since the previous report.
  VirtualTime head_tag = kNoTag;  // The smallest tag in the shard's bulk class.
  bool has_ready_flow = false;
  Timestamp scheduled_time;      // When the shard meant to run. Time after it was lost to a stall.
  VirtualTime max_tag = kNoTag;  // Service beyond it would pass the flows whose frames the shard has yet to read.
};

struct SendPermit : ServiceOrder {
  WireBytes balance;
  WireRate pacing_rate;
};

/// Shares one pacing rate, pacer and virtual time among the shards, which makes fairness and pacing gateway-wide.
/// Thread-safe.
class SharedUplink {
 public:
  /// The most that any traffic overdraws the pacer's balance.
  static constexpr Duration kUrgentOverdraft = 1ms;

  SharedUplink(const SchedulerConfig& config, std::size_t shard_count, Timestamp now);

  /// Publishes a shard's progress. A shard calls it before and after each batch.
  [[nodiscard]] SendPermit exchange_report(std::size_t shard_index, const ShardReport& report, Timestamp now);
  /// Replaces a shard's load. About twice in each kLoadInterval, whatever the shard count, the caller also computes the
  /// pacing rate, the shares and the pace of grants from all loads, and publishes them. No other shard waits for that.
  void set_load(std::size_t shard_index, const ShardLoad& load);

  [[nodiscard]] FairShares& get_shares() { return shares_; }
  [[nodiscard]] const FairShares& get_shares() const { return shares_; }
  [[nodiscard]] AccountTable& get_accounts() { return accounts_; }
  [[nodiscard]] GrantPacer& get_grant_pacer() { return grant_pacer_; }
  [[nodiscard]] CpuMeter& get_cpu_meter() { return cpu_meter_; }

  [[nodiscard]] SchedulerKind get_kind() const { return kind_; }
  [[nodiscard]] WireRate get_pacing_rate() const { return shares_.get_pacing_rate(); }
  [[nodiscard]] WireRate get_fair_share(std::uint32_t weight) const { return shares_.get_fair_share(weight); }
  [[nodiscard]] WireRate get_service_rate(std::uint32_t weight) const {
    return kind_ == SchedulerKind::fifo ? get_pacing_rate() : shares_.get_service_rate(weight);
  }
  [[nodiscard]] bool is_overloaded() const { return offered_rate_.load(std::memory_order_relaxed) > get_pacing_rate(); }
  [[nodiscard]] WireBytes get_max_turn_size() const;
  /// Returns the size limit of one turn of a flow whose share in a storm is `contended_share`. `is_adaptive` is
  /// whether its encoder obeys its rate target.
  [[nodiscard]] WireBytes get_turn_size(WireRate contended_share, bool is_adaptive) const;
  /// Returns how long the frames of a flow under its share wait while a stall's debt is repaid. If such flows caught up
  /// at once, the overloaded ones would bear the whole debt: 10% of their second if they use 40% of the uplink.
  [[nodiscard]] Duration get_debt_delay(const FairShares& shares, WireRate offered_rate) const;
  [[nodiscard]] FrameRateLimits get_frame_rate_limits() const {
    return frame_rate_limits_.load(std::memory_order_relaxed);
  }
  /// Returns whether the workers lack CPU time.
  [[nodiscard]] bool is_batching() const { return get_frame_rate_limits().is_limiting; }
  /// See SessionLimiter.
  [[nodiscard]] std::size_t get_session_limit() const { return session_limit_.load(std::memory_order_relaxed); }
  /// See CpuLimiter::get_session_start_time.
  [[nodiscard]] Timestamp get_session_start_time() const { return session_start_time_.load(std::memory_order_relaxed); }
  /// See UplinkEstimator::get_drain_count.
  [[nodiscard]] std::uint32_t get_drain_count() const { return drain_count_.load(std::memory_order_relaxed); }
  [[nodiscard]] UplinkHealth get_health() const { return status_.read_snapshot().value.health; }
  [[nodiscard]] UplinkStatus get_status() const;

 private:
  /// Passes a shard's load to the thread that computes the shares.
  struct alignas(kCacheLineSize) LoadSlot {
    std::mutex mutex;
    ShardLoad load;
    bool is_new = false;
  };

  [[nodiscard]] std::unique_lock<std::mutex> lock_pacer() const;
  /// These two need `load_mutex_`.
  void update_shares();
  void publish_status(WireRate deliverable_rate, const FlowCounts& flow_counts);

  SchedulerKind kind_;
  Duration turn_duration_;
  FairShares shares_;
  AccountTable accounts_;
  GrantPacer grant_pacer_;
  CpuMeter cpu_meter_;
  std::atomic<WireRate> uplink_limit_;
  std::atomic<WireRate> offered_rate_;
  std::atomic<Duration> recent_debt_;
  std::atomic<Timestamp> session_start_time_ = Timestamp::min();
  std::atomic<FrameRateLimits> frame_rate_limits_;
  std::atomic<std::size_t> session_limit_ = SessionLimiter::kNoLimit;
  std::atomic<std::uint32_t> drain_count_ = 0;
  DoubleBuffer<UplinkStatus> status_{};  // Without the pacer's fields.
  std::vector<LoadSlot> load_slots_;     // By shard.

  alignas(64) mutable std::mutex pacer_mutex_;  // Guards the members up to `sent_`.
  UplinkPacer pacer_;
  ServiceClock clock_;
  std::size_t load_count_ = 0;
  Timestamp share_time_;  // When the shares were last computed.
  Timestamp report_time_;
  WireBytes sent_;

  alignas(64) std::mutex load_mutex_;  // Guards the members below. It is locked before `pacer_mutex_`.
  std::vector<ShardLoad> loads_;       // By shard.
  std::vector<FlowDemand> demands_;
  PacingRateController rate_controller_;
};

}  // namespace vuora
