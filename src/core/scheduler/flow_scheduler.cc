#include "core/scheduler/flow_scheduler.h"

#include <utility>

namespace vuora {
namespace {

/// While the workers lack CPU time or the uplink is overloaded, virtual time advances at most these quanta from the
/// arrival of unread input. Otherwise a flow whose frame has been read would take the others' service.
constexpr double kMaxUnreadInputLead = 1;

/// How far the smallest frame may overdraw the uplink pacer. The overdraft gives priority across shards without waking
/// them, because the frame does not wait for a balance that backlogged flows keep at zero. A shard that leads in tag
/// order needs a balance of up to as much, so it uses only link time that the others leave. A briefly preempted shard
/// thus idles no link, and catches up afterwards.
constexpr Duration kMaxPriorityOverdraft = 500us;
/// An overdraft is a queue on the uplink, which a smaller frame cannot overtake. A backlog of these quanta gets half.
constexpr double kHalfOverdraftBacklog = 0.125;

}  // namespace

void FlowScheduler::synchronize_uplink(Timestamp scheduled_time, Timestamp now) {
  batch_time_ = now;
  ShardHead head = ranking_.get_head();
  if (!accounts_.is_empty()) {
    accounts_.synchronize_accounts(now);
    head.head_tag = std::min(head.head_tag, accounts_.get_bulk_key());
    head.has_ready_flow |= std::min(accounts_.get_priority_key(), accounts_.get_bulk_key()) != kNoTag;
  }
  if (input_delay_ > 0ns && (uplink_.is_batching() || uplink_.is_overloaded()) &&
      uplink_.get_kind() == SchedulerKind::fair) {
    head.max_tag = ranking_.get_past_time(input_delay_) + (kMaxUnreadInputLead * permit_.quantum);
  }
  const ShardReport report{.sent = std::exchange(batch_size_, {}),
                           .head_tag = head.head_tag,
                           .has_ready_flow = head.has_ready_flow,
                           .scheduled_time = scheduled_time,
                           .max_tag = head.max_tag};
  permit_ = uplink_.exchange_report(shard_index_, report, now);
  ranking_.start_batch(permit_, now);
}

void FlowScheduler::update_flow(FlowId flow_id, const FlowState& state) {
  if (state.has_urgent_traffic) urgent_queue_.lower_key(flow_id, 0);
  if (const Account* const account = accounts_.find_account(flow_id); account != state.account) {
    account != nullptr ? accounts_.remove_flow(flow_id) : ranking_.remove_flow(flow_id);
    if (state.account != nullptr) accounts_.add_flow(flow_id, *state.account, batch_time_);
  }
  state.account != nullptr ? accounts_.update_flow(flow_id, state) : ranking_.update_flow(flow_id, state);
}

void FlowScheduler::remove_flow(FlowId flow_id) {
  update_flow(flow_id, {});
  urgent_queue_.erase(flow_id);
  ranking_.remove_flow(flow_id);
}

std::pair<const FlowRanking&, FlowId> FlowScheduler::get_ranking(FlowId flow_id) const {
  if (accounts_.find_account(flow_id) != nullptr) return accounts_.get_ranking(flow_id);
  return {ranking_, flow_id};
}

std::optional<WireBytes> FlowScheduler::find_credit(FlowId flow_id, Timestamp deadline) const {
  const auto [ranking, local_id] = get_ranking(flow_id);
  return ranking.find_credit(local_id, deadline);
}

bool FlowScheduler::has_rejected_frame(FlowId flow_id, Timestamp deadline) const {
  const auto [ranking, local_id] = get_ranking(flow_id);
  return ranking.has_rejected_frame(local_id, deadline);
}

std::optional<FlowScheduler::Head> FlowScheduler::find_head() const {
  if (!urgent_queue_.empty()) return Head{};
  const VirtualTime backlog = std::min(ranking_.get_priority_key(), accounts_.get_priority_key());
  if (backlog != kNoTag) return Head{ServiceClass::priority, backlog, backlog < ranking_.get_priority_key()};
  const VirtualTime key = std::min(ranking_.get_bulk_key(), accounts_.get_bulk_key());
  if (key == kNoTag) return std::nullopt;
  return describe_bulk_head(key, key < ranking_.get_bulk_key());
}

FlowScheduler::Head FlowScheduler::describe_bulk_head(VirtualTime key, bool is_account) const {
  // An account can take the whole uplink, and the shards would then serve it in turns of one flow's quantum.
  const VirtualTime quantum =
      is_account ? std::max(permit_.quantum, permit_.virtual_time - ranking_.get_past_time(kQuantumDuration))
                 : permit_.quantum;
  double shard_lead = ranking_.compute_shard_lead(key) / quantum;
  double batch_lead = ranking_.compute_batch_lead(key) / quantum;
  if (is_account) {
    shard_lead = std::max(shard_lead, accounts_.compute_shard_lead());
    batch_lead = std::max(batch_lead, accounts_.compute_batch_lead());
  }
  const bool is_in_order = std::max(shard_lead, batch_lead) <= FlowRanking::kMaxLead && key <= permit_.max_tag;
  return {ServiceClass::bulk, key, is_account, shard_lead, is_in_order};
}

WireBytes FlowScheduler::get_balance(const Head& head) const {
  const WireBytes balance = permit_.balance - batch_size_;
  if (head.service_class == ServiceClass::urgent) return balance + permit_.pacing_rate * SharedUplink::kUrgentOverdraft;
  const double fraction = head.service_class == ServiceClass::priority
                              ? 1 / (1 + (head.key / (kHalfOverdraftBacklog * permit_.quantum)))
                              : -head.shard_lead;
  return balance + permit_.pacing_rate * fraction * kMaxPriorityOverdraft;
}

std::optional<Turn> FlowScheduler::take_turn() {
  const std::optional<Head> head = find_head();
  if (!head || batch_size_ > uplink_.get_max_turn_size() || get_balance(*head).count < 0 || !head->is_in_order) {
    return std::nullopt;
  }
  if (head->service_class != ServiceClass::urgent) {
    return head->is_account ? accounts_.take_turn(head->service_class) : ranking_.take_turn();
  }
  const FlowId flow_id = urgent_queue_.pop();
  accounts_.find_account(flow_id) != nullptr ? accounts_.dequeue_flow(flow_id) : ranking_.dequeue_flow(flow_id);
  return Turn{flow_id, ServiceClass::urgent};
}

void FlowScheduler::charge_turn(const Turn& turn, WireBytes size, bool is_backlogged) {
  batch_size_ += size;
  if (accounts_.find_account(turn.flow_id) != nullptr) {
    accounts_.charge_turn(turn, size, is_backlogged);
  } else {
    ranking_.charge_turn(turn, size, is_backlogged);
  }
}

Timestamp FlowScheduler::get_next_turn_time(Timestamp now) const {
  const Timestamp release_time = std::max(accounts_.get_release_time(), now);
  const std::optional<Head> head = find_head();
  if (!head) return release_time;
  if (!head->is_in_order) return std::min(now + AccountQueues::kPeerPollInterval, release_time);
  const WireBytes balance = get_balance(*head);
  return balance.count >= 0 ? now : std::min(now + WireBytes{-balance.count} / permit_.pacing_rate + 1us, release_time);
}

}  // namespace vuora
