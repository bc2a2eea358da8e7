#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "core/scheduler/fair_queuing_clock.h"
#include "core/scheduler/grant_pacer.h"
#include "core/scheduler/max_min.h"
#include "core/scheduler/service_meter.h"
#include "core/scheduler/uplink_pacer.h"
#include "core/scheduler/uplink_status.h"

namespace vuora {

struct ShardReport {
  WireBytes sent;                       // Since the previous report.
  VirtualTime head_tag = kNoFinishTag;  // The smallest finish tag among the shard's flows that may send.
  VirtualTime served_tag = 0;           // The highest start tag that service has reached in the shard.
  Timestamp scheduled_time;             // When the shard meant to run. Time after it was lost to a stall.
};

struct ShardLoad {
  WireRate offered_rate;
  std::size_t delayed_flow_count = 0;  // Flows whose frames wait outside the gateway's queue.
};

struct SendPermit {
  WireBytes balance;
  FairQueuingClock clock;
  VirtualTime peer_tag = kNoFinishTag;  // The smallest head tag of the other shards.
};

/// The scheduling state that all shards share, which makes fairness and pacing gateway-wide. Thread-safe.
class SharedUplink {
 public:
  /// The most that any traffic overdraws the pacer's balance.
  static constexpr Duration kUrgentOverdraft = 1ms;

  SharedUplink(const SchedulerConfig& config, std::size_t shard_count, Timestamp now);

  /// Publishes a shard's progress. A shard calls it before and after each batch.
  [[nodiscard]] SendPermit exchange_report(std::size_t shard_index, const ShardReport& report, Timestamp now);
  /// Replaces a shard's demands, recomputes the max-min level, and adapts the pace of grants.
  void set_demands(std::size_t shard_index, std::span<const FlowDemand> demands, const ShardLoad& load);
  void add_backlogged_weight(std::int64_t weight) { backlogged_weight_.fetch_add(weight, std::memory_order_relaxed); }

  /// Returns the long-run share of a flow that would take all that it can get.
  [[nodiscard]] WireRate get_fair_share(std::uint32_t weight) const;
  /// Returns the share that a storm would leave. Service ahead of the share is sized by it, because a storm starts
  /// faster than any mean shows.
  [[nodiscard]] WireRate get_storm_share(std::uint32_t weight) const;
  [[nodiscard]] bool is_overloaded() const { return offered_rate_.load(std::memory_order_relaxed) > get_pacing_rate(); }
  /// Returns the rate at which a backlog drains now. It reacts at once when many flows get a large frame together.
  [[nodiscard]] WireRate get_service_rate(std::uint32_t weight) const;
  /// Returns the size limit of one turn of a flow with `weight`.
  [[nodiscard]] WireBytes get_turn_size(std::uint32_t weight) const;
  /// Returns the part of the debt that is owed to a flow with `backlogged_weight`.
  [[nodiscard]] WireBytes get_flow_debt(std::uint32_t backlogged_weight) const;

  [[nodiscard]] GrantPacer& get_grant_pacer() { return grant_pacer_; }
  [[nodiscard]] GrantTicket reserve_grant(WireBytes size, Timestamp now) {
    return grant_pacer_.reserve_grant(size, now);
  }
  [[nodiscard]] Timestamp get_grant_time(GrantTicket ticket, Timestamp now) {
    return grant_pacer_.get_grant_time(ticket, now);
  }
  [[nodiscard]] WireRate get_grant_rate() const { return grant_pacer_.get_grant_rate(); }

  [[nodiscard]] SchedulerKind get_kind() const { return kind_; }
  [[nodiscard]] WireRate get_pacing_rate() const { return pacer_.get_pacing_rate(); }
  [[nodiscard]] WireBytes get_max_turn_size() const { return max_turn_size_; }
  [[nodiscard]] UplinkStatus get_status() const;

 private:
  struct ShardDemands {
    std::vector<FlowDemand> flows;
    ShardLoad load;
  };

  /// Returns FairQueuingClock::is_debt_split.
  [[nodiscard]] bool update_debt_split();
  [[nodiscard]] WireRate limit_to_measured_service(WireRate level);

  SchedulerKind kind_;
  WireBytes max_turn_size_;
  std::atomic<WireRate> share_per_weight_;
  std::atomic<WireRate> offered_share_per_weight_;
  std::atomic<WireRate> storm_share_per_weight_;
  std::atomic<WireRate> offered_rate_;
  std::atomic<WireRate> max_repayment_rate_;
  alignas(64) std::atomic<std::int64_t> backlogged_weight_ = 0;

  alignas(64) mutable std::mutex pacer_mutex_;  // Guards the members up to `sent_`.
  UplinkPacer pacer_;
  ServiceMeter service_meter_;
  std::vector<VirtualTime> head_tags_;
  VirtualTime virtual_time_ = 0;
  VirtualTime guaranteed_time_ = 0;
  bool is_idle_ = true;
  Timestamp report_time_;
  Timestamp debt_start_time_;
  Timestamp ingest_end_time_ = Timestamp::min();
  WireBytes sent_;

  std::mutex demand_mutex_;  // Guards the members below.
  std::vector<ShardDemands> shard_demands_;
  std::vector<FlowDemand> merged_demands_;

  GrantPacer grant_pacer_;
};

}  // namespace vuora
