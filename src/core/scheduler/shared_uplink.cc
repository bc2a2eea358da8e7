#include "core/scheduler/shared_uplink.h"

#include <utility>

namespace vuora {
namespace {

/// The uplink time that a light frame may wait for one turn of another flow.
constexpr Duration kMaxTurnDuration = 250us;
/// Shards can spend the same balance at once, each up to two turns. This keeps their sum within the burst ceiling.
constexpr Duration kMaxConcurrentTurnDuration = 1250us;
/// A backlogged flow's one-second share is off by up to one turn, so a turn is at most this long at that share.
constexpr Duration kMaxTurnDurationAtShare = 13ms;
/// The same while the workers lack CPU time. A frame of the mean size then takes one send, not two.
constexpr Duration kMaxBatchedTurnDuration = 28ms;
/// An encoder that obeys its target is then not backlogged, and its frame at 15 fps takes one send.
constexpr Duration kMaxAdaptiveTurnDuration = 70ms;

/// Returns the 5 ms burst ceiling, less the urgent overdraft and two turns of at least a datagram for each shard.
Duration compute_max_burst(WireRate uplink_rate, Duration turn_duration, std::size_t shard_count) {
  turn_duration = std::max(turn_duration, kMinQuantum / uplink_rate);
  return 5ms - SharedUplink::kUrgentOverdraft - (2 * static_cast<int>(shard_count) * turn_duration);
}

FlowCounts count_flows(std::span<const FlowDemand> demands, WireRate share_per_weight, std::size_t total_count) {
  FlowCounts counts{.total_count = total_count};
  for (const FlowDemand& demand : demands) {
    if (demand.rate > share_per_weight) {
      counts.heavy_weight += demand.weight;
    } else {
      ++counts.light_count;
    }
  }
  return counts;
}

}  // namespace

SharedUplink::SharedUplink(const SchedulerConfig& config, std::size_t shard_count, Timestamp now)
    : kind_(config.kind),
      turn_duration_(std::min(kMaxTurnDuration, kMaxConcurrentTurnDuration / static_cast<int>(shard_count))),
      shares_(config.uplink_rate * UplinkPacer::kPacingFraction),
      accounts_(shares_, shard_count),
      grant_pacer_(get_pacing_rate(), shard_count, now),
      cpu_meter_(shard_count),
      uplink_limit_(get_pacing_rate()),
      load_slots_(shard_count),
      pacer_(config, compute_max_burst(config.uplink_rate, turn_duration_, shard_count), now),
      clock_(shares_, shard_count, now),
      share_time_(now),
      report_time_(now),
      loads_(shard_count),
      rate_controller_(get_pacing_rate(), now) {
  publish_status({}, {});
}

std::unique_lock<std::mutex> SharedUplink::lock_pacer() const {
  // The lock is held for about 100 ns, and a sleep in the kernel costs a hundred times that.
  constexpr int kMaxSpinCount = 100;
  std::unique_lock lock(pacer_mutex_, std::try_to_lock);
  for (int spin_count = 0; !lock && spin_count < kMaxSpinCount; ++spin_count) static_cast<void>(lock.try_lock());
  if (!lock) lock.lock();
  return lock;
}

SendPermit SharedUplink::exchange_report(std::size_t shard_index, const ShardReport& report, Timestamp now) {
  const std::unique_lock lock = lock_pacer();
  report_time_ = std::max(report_time_, now);
  sent_ += report.sent;
  const ServiceOrder order =
      clock_.exchange_head(shard_index, {report.head_tag, report.max_tag, report.has_ready_flow}, is_batching(), now);
  pacer_.record_cycle(report.scheduled_time, now);
  if (report.sent.count > 0) pacer_.charge_bytes(report.sent, report_time_);
  pacer_.set_backlogged(clock_.has_ready_flow(), report_time_);
  // Every flow reads it, so an unchanged value must not invalidate its cache line.
  const Duration recent_debt = pacer_.get_recent_debt(report_time_);
  if (recent_debt != recent_debt_.load(std::memory_order_relaxed)) recent_debt_ = recent_debt;
  return {order, pacer_.get_balance(report_time_), pacer_.get_pacing_rate()};
}

void SharedUplink::set_load(std::size_t shard_index, const ShardLoad& load) {
  {
    LoadSlot& slot = load_slots_[shard_index];
    const std::scoped_lock slot_lock(slot.mutex);
    slot.load = load;
    slot.is_new = true;
  }
  // A shard without flows may publish no further load.
  if (load.demands.empty()) {
    const std::scoped_lock load_lock(load_mutex_);
    update_shares();
    return;
  }
  std::unique_lock pacer_lock = lock_pacer();
  const bool is_due = ++load_count_ % std::max<std::size_t>(load_slots_.size() / 2, 1) == 0 ||
                      report_time_ >= share_time_ + (kLoadInterval * 3 / 4);
  pacer_lock.unlock();
  if (!is_due) return;
  if (const std::unique_lock load_lock(load_mutex_, std::try_to_lock); load_lock) update_shares();
}

void SharedUplink::update_shares() {
  std::size_t new_load_count = 0;
  for (std::size_t index = 0; index < loads_.size(); ++index) {
    LoadSlot& slot = load_slots_[index];
    const std::scoped_lock slot_lock(slot.mutex);
    if (!std::exchange(slot.is_new, false)) continue;
    std::swap(slot.load, loads_[index]);
    ++new_load_count;
  }
  demands_.clear();
  WireRate offered_rate;
  WireRate deliverable_rate;
  std::size_t delayed_flow_count = 0;
  for (const ShardLoad& shard : loads_) {
    demands_.insert(demands_.end(), shard.demands.begin(), shard.demands.end());
    offered_rate = offered_rate + shard.offered_rate;
    deliverable_rate = deliverable_rate + shard.deliverable_rate;
    delayed_flow_count += shard.delayed_flow_count;
  }
  std::unique_lock pacer_lock = lock_pacer();
  const Timestamp now = report_time_;
  const WireBytes sent = sent_;
  share_time_ = now;
  pacer_lock.unlock();

  rate_controller_.update_rate(loads_, sent, cpu_meter_, now);
  const WireRate pacing_rate = rate_controller_.get_rate();
  const std::size_t flow_count = demands_.size();
  const AccountDemands accounts(demands_);
  const WireRate level = kind_ == SchedulerKind::fifo ? pacing_rate : compute_share_per_weight(demands_, pacing_rate);
  shares_.update_shares(demands_, pacing_rate, level);
  accounts.update_shares(shares_);
  drain_count_ = rate_controller_.get_drain_count();
  offered_rate_ = offered_rate;
  uplink_limit_ = rate_controller_.get_uplink_limit();
  session_limit_ = rate_controller_.get_session_limit();
  session_start_time_ = rate_controller_.get_cpu_limiter().get_session_start_time();
  frame_rate_limits_ = rate_controller_.get_cpu_limiter().get_frame_rate_limits();
  grant_pacer_.adapt_grant_rate(
      pacing_rate, delayed_flow_count * 4 > flow_count || rate_controller_.get_cpu_limiter().is_congested(now),
      new_load_count);
  publish_status(deliverable_rate - accounts.get_excess_rate(), count_flows(demands_, level, flow_count));
  pacer_lock = lock_pacer();
  pacer_.set_pacing_rate(pacing_rate, rate_controller_.get_uplink_limit(), report_time_);
}

WireBytes SharedUplink::get_max_turn_size() const {
  // A rate that is lowered for lack of CPU time leaves the link as fast, and smaller turns would take more CPU time.
  return uplink_limit_.load(std::memory_order_relaxed) / UplinkPacer::kPacingFraction * turn_duration_;
}

WireBytes SharedUplink::get_turn_size(WireRate contended_share, bool is_adaptive) const {
  const Duration batched_duration = is_adaptive ? kMaxAdaptiveTurnDuration : kMaxBatchedTurnDuration;
  const Duration duration = is_batching() ? batched_duration : kMaxTurnDurationAtShare;
  return std::min(get_max_turn_size(), contended_share * duration);
}

Duration SharedUplink::get_debt_delay(const FairShares& shares, WireRate offered_rate) const {
  const Duration debt = recent_debt_.load(std::memory_order_relaxed);
  if (debt == 0ns || is_batching()) return 0ns;  // While batching, the debt stems from a lack of CPU time.
  const WireBytes catch_up_size = shares.get_catch_up_size();
  return offered_rate * debt > catch_up_size ? debt - catch_up_size / offered_rate : 0ns;
}

void SharedUplink::publish_status(WireRate deliverable_rate, const FlowCounts& flow_counts) {
  status_.write_value({.pacing_rate = get_pacing_rate(),
                       .share_per_weight = get_fair_share(1),
                       .offered_rate = offered_rate_,
                       .deliverable_rate = deliverable_rate,
                       .configured_pacing_rate = rate_controller_.get_configured_rate(),
                       .constraint = rate_controller_.get_constraint(),
                       .health = rate_controller_.get_health(),
                       .min_weight = shares_.get_min_weight(),
                       .flows = flow_counts});
}

UplinkStatus SharedUplink::get_status() const {
  UplinkStatus status = status_.read_snapshot().value;
  const std::unique_lock lock = lock_pacer();
  status.debt = pacer_.get_debt(report_time_);
  status.forgiven_debt = pacer_.get_forgiven_debt();
  status.sent = sent_;
  return status;
}

}  // namespace vuora
