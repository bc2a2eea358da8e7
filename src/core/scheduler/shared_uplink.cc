#include "core/scheduler/shared_uplink.h"

#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// A longer lookahead speeds up large frames but breaks the one-second shares; see journal/scheduler.md.
constexpr WireBytes kMaxLookahead{48'000};
constexpr Duration kMaxLookaheadDuration = 20ms;
constexpr WireBytes kMinLookahead{1'600};
/// The long-run share follows a steep fall of the service rate late. Meanwhile the light flows would use a lookahead
/// of several times kMaxLookaheadDuration, during which the backlogged ones send nothing.
constexpr double kMaxLookaheadRateRatio = 2;

/// The uplink time that a light frame may wait for one turn of another flow.
constexpr Duration kMaxTurnDuration = 250us;
/// Shards can spend the same balance at once, each up to two turns. This keeps their sum within the burst ceiling.
constexpr Duration kMaxConcurrentTurnDuration = 1250us;
/// A backlogged flow's one-second share is off by up to one turn, so a turn is at most this long at that share.
constexpr Duration kMaxTurnDurationAtShare = 25ms;

/// After a stall, the queues are empty until the shards have read their sockets. That must not cancel the debt.
constexpr Duration kMinStallDuration = 10ms;
constexpr Duration kStallIngestDuration = 10ms;

/// A smaller debt fits the tolerance of the one-second shares, whichever flows bear it.
constexpr Duration kMinSplitDebt = 12ms;
/// A 40 ms stall is repaid by then. A debt that lasts longer keeps growing, and would fill the light flows' queues.
constexpr Duration kMaxSplitDuration = 1s;
/// The max-min share counts no messages, so it is slightly high.
constexpr double kGuaranteedFraction = 0.97;

/// Debt is repaid to the backlogged flows. If they hold a small part of an overloaded uplink, all of its headroom would
/// put them over the tolerance of their shares.
constexpr double kMaxRepaidShareFraction = 0.04;

/// Returns the 5 ms burst ceiling, less the urgent overdraft and two turns of at least a datagram for each shard.
Duration compute_max_burst(WireRate uplink_rate, WireBytes max_turn_size, std::size_t shard_count) {
  const Duration turn_duration = std::max(max_turn_size, kMinLookahead) / uplink_rate;
  return 5ms - SharedUplink::kUrgentOverdraft - (2 * static_cast<int>(shard_count) * turn_duration);
}

VirtualTime compute_lookahead(WireRate rate) {
  return static_cast<VirtualTime>(std::clamp(rate * kMaxLookaheadDuration, kMinLookahead, kMaxLookahead).count);
}

WireRate sum_backlogged_shares(std::span<const FlowDemand> demands, WireRate share_per_weight) {
  WireRate sum;
  for (const FlowDemand& demand : demands) {
    const WireRate share = share_per_weight * demand.weight;
    if (demand.has_queued_frame || demand.rate > share) sum = sum + std::min(demand.rate, share);
  }
  return sum;
}

}  // namespace

SharedUplink::SharedUplink(const SchedulerConfig& config, std::size_t shard_count, Timestamp now)
    : kind_(config.kind),
      max_turn_size_(config.uplink_rate *
                     std::min(kMaxTurnDuration, kMaxConcurrentTurnDuration / static_cast<int>(shard_count))),
      pacer_(config, compute_max_burst(config.uplink_rate, max_turn_size_, shard_count), now),
      service_meter_(get_pacing_rate(), now),
      head_tags_(shard_count, kNoFinishTag),
      report_time_(now),
      debt_start_time_(now),
      shard_demands_(shard_count),
      grant_pacer_(get_pacing_rate(), shard_count, now) {
  share_per_weight_ = storm_share_per_weight_ = max_repayment_rate_ = get_pacing_rate();
}

SendPermit SharedUplink::exchange_report(std::size_t shard_index, const ShardReport& report, Timestamp now) {
  const WireRate storm_share = get_storm_share(1);
  const WireRate service_rate = get_service_rate(1);
  const VirtualTime lookahead = compute_lookahead(std::min(storm_share, service_rate * kMaxLookaheadRateRatio));
  const VirtualTime credit_unit = compute_lookahead(std::min(storm_share, service_rate));
  const std::scoped_lock lock(pacer_mutex_);
  report_time_ = std::max(report_time_, now);
  pacer_.set_max_repayment_rate(max_repayment_rate_);
  if (is_idle_ && now >= ingest_end_time_) pacer_.record_idle(std::min(report.scheduled_time, now));
  if (report.scheduled_time < now - kMinStallDuration) ingest_end_time_ = now + kStallIngestDuration;
  if (report.sent.count > 0) pacer_.charge_bytes(report.sent, report_time_);
  sent_ += report.sent;
  guaranteed_time_ += static_cast<double>(report.sent.count) * kGuaranteedFraction *
                      (offered_share_per_weight_.load() / get_pacing_rate());
  const WireBytes balance = pacer_.get_balance(report_time_);

  head_tags_[shard_index] = kNoFinishTag;
  const VirtualTime peer_tag = std::ranges::min(head_tags_);
  head_tags_[shard_index] = report.head_tag;
  const VirtualTime smallest_tag = std::min(peer_tag, report.head_tag);
  is_idle_ = smallest_tag == kNoFinishTag;
  if (!is_idle_) {
    virtual_time_ = std::max(virtual_time_, smallest_tag);
  } else if (balance.count > 0) {
    // Service that no other flow competed for is not held against a flow.
    virtual_time_ = std::max(virtual_time_, report.served_tag);
  }
  return {.balance = balance,
          .clock = {virtual_time_, lookahead, credit_unit, guaranteed_time_, update_debt_split()},
          .peer_tag = peer_tag};
}

bool SharedUplink::update_debt_split() {
  if (is_idle_ || pacer_.get_debt(report_time_) < get_pacing_rate() * kMinSplitDebt) debt_start_time_ = report_time_;
  return report_time_ > debt_start_time_ && report_time_ <= debt_start_time_ + kMaxSplitDuration;
}

void SharedUplink::set_demands(std::size_t shard_index, std::span<const FlowDemand> demands, const ShardLoad& load) {
  const std::scoped_lock lock(demand_mutex_);
  shard_demands_[shard_index].flows.assign(demands.begin(), demands.end());
  shard_demands_[shard_index].load = load;
  merged_demands_.clear();
  ShardLoad total;
  for (const ShardDemands& shard : shard_demands_) {
    merged_demands_.insert(merged_demands_.end(), shard.flows.begin(), shard.flows.end());
    total.offered_rate = total.offered_rate + shard.load.offered_rate;
    total.delayed_flow_count += shard.load.delayed_flow_count;
  }
  share_per_weight_ = limit_to_measured_service(compute_share_per_weight(merged_demands_, get_pacing_rate()));
  for (FlowDemand& demand : merged_demands_) demand.rate = demand.offered_rate;
  storm_share_per_weight_ = estimate_storm_share_per_weight(merged_demands_, get_pacing_rate());
  offered_share_per_weight_ = compute_share_per_weight(merged_demands_, get_pacing_rate());
  max_repayment_rate_ =
      total.offered_rate < get_pacing_rate()
          ? get_pacing_rate()
          : sum_backlogged_shares(merged_demands_, offered_share_per_weight_) * kMaxRepaidShareFraction;
  offered_rate_ = total.offered_rate;
  grant_pacer_.adapt_grant_rate(get_pacing_rate(), total.delayed_flow_count * 4 > merged_demands_.size());
}

WireRate SharedUplink::limit_to_measured_service(WireRate level) {
  if (kind_ != SchedulerKind::fair) return level;  // The baselines' tags are not amounts of service.
  const std::scoped_lock lock(pacer_mutex_);
  return service_meter_.limit_level(level, virtual_time_, sent_, report_time_);
}

WireRate SharedUplink::get_fair_share(std::uint32_t weight) const {
  if (kind_ == SchedulerKind::fifo) return get_pacing_rate();
  return std::min(share_per_weight_.load(std::memory_order_relaxed) * weight, get_pacing_rate());
}

WireRate SharedUplink::get_storm_share(std::uint32_t weight) const {
  return std::min(storm_share_per_weight_.load(std::memory_order_relaxed) * weight, get_fair_share(weight));
}

WireRate SharedUplink::get_service_rate(std::uint32_t weight) const {
  if (kind_ == SchedulerKind::fifo) return get_pacing_rate();
  const auto total_weight = std::max<std::int64_t>(backlogged_weight_.load(std::memory_order_relaxed), weight);
  return std::min(get_fair_share(weight), get_pacing_rate() * weight / static_cast<double>(total_weight));
}

WireBytes SharedUplink::get_turn_size(std::uint32_t weight) const {
  return std::min(max_turn_size_, get_storm_share(weight) * kMaxTurnDurationAtShare);
}

WireBytes SharedUplink::get_flow_debt(std::uint32_t backlogged_weight) const {
  if (backlogged_weight == 0) return {};
  return get_status().debt * backlogged_weight / std::max<std::int64_t>(backlogged_weight_, backlogged_weight);
}

UplinkStatus SharedUplink::get_status() const {
  const std::scoped_lock lock(pacer_mutex_);
  return {.pacing_rate = get_pacing_rate(),
          .share_per_weight = share_per_weight_,
          .offered_rate = offered_rate_,
          .debt = is_idle_ ? WireBytes{} : pacer_.get_debt(report_time_),
          .forgiven_debt = pacer_.get_forgiven_debt(),
          .sent = sent_};
}

}  // namespace vuora
