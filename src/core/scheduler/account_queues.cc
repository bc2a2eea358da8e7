#include "core/scheduler/account_queues.h"

#include <utility>

namespace vuora {
namespace {

/// How far a light frame may overdraw its account's `max_rate`. It exceeds a bulk turn, so the frame waits for none.
constexpr Duration kMaxRateLimitOverdraft = 20ms;
/// A shard that leads by one quantum waits this much longer for `max_rate`, so that the others go first.
constexpr Duration kRateLimitDelayPerLead = 5ms;

}  // namespace

double AccountQueues::Queue::compute_shard_lead() const {
  if (ranking.get_priority_key() != kNoTag) return 0;
  return ranking.compute_shard_lead(ranking.get_bulk_key()) / permit.order.quantum;
}

double AccountQueues::compute_batch_lead() const {
  const Queue& queue = *queues_[bulk_queue_.top().id];
  if (queue.ranking.get_priority_key() != kNoTag) return 0;
  return queue.ranking.compute_batch_lead(queue.ranking.get_bulk_key()) / queue.permit.order.quantum;
}

void AccountQueues::synchronize_accounts(Timestamp now) {
  now_ = now;
  ++batch_index_;
  while (get_release_time() <= now) mark_changed(*queues_[held_queue_.pop()]);
  if (now >= step_time_) {
    step_time_ = ShareWindow::get_next_step_time(now);
    for (const std::unique_ptr<Queue>& queue : queues_) {
      if (queue && queue->ranking.is_step_due(now)) mark_changed(*queue);
    }
  }
  for (const std::size_t index : changed_indexes_) {
    if (queues_[index] && std::exchange(queues_[index]->is_changed, false)) exchange_head(*queues_[index]);
  }
  changed_indexes_.clear();
  // The other shards' turns only raise an account's key, so it suffices that the first one's is current.
  for (const IndexedQueue<VirtualTime>* accounts : {&priority_queue_, &bulk_queue_}) {
    while (!accounts->empty() && queues_[accounts->top().id]->batch_index != batch_index_) {
      exchange_head(*queues_[accounts->top().id]);
    }
  }
}

void AccountQueues::exchange_head(Queue& queue) {
  queue.batch_index = batch_index_;
  const ShardHead head = queue.ranking.get_head();
  queue.permit = queue.account->exchange_head(shard_index_, head, std::exchange(queue.sent, {}),
                                              uplink_ranking_.get_order(), uplink_.is_batching(), now_);
  queue.ranking.start_batch(queue.permit.order, now_);
  enqueue_account(queue);
}

void AccountQueues::mark_changed(Queue& queue) {
  if (!std::exchange(queue.is_changed, true)) changed_indexes_.push_back(queue.index);
}

void AccountQueues::modify_queue(Queue& queue) {
  if (queue.batch_index != batch_index_) exchange_head(queue);
  mark_changed(queue);
}

void AccountQueues::add_flow(FlowId flow_id, Account& account, Timestamp now) {
  now_ = now;
  const auto [position, is_new] = queue_indexes_.try_emplace(&account, queues_.size());
  if (is_new) {
    if (free_indexes_.empty()) {
      queues_.emplace_back();
    } else {
      position->second = free_indexes_.back();
      free_indexes_.pop_back();
    }
    queues_[position->second] = std::make_unique<Queue>(Queue{
        .index = position->second, .account = account.shared_from_this(), .ranking{uplink_, account.get_shares()}});
  }
  Queue& queue = *queues_[position->second];
  if (queue.free_local_ids.empty()) {
    queue.free_local_ids.push_back(queue.flow_ids.size());
    queue.flow_ids.emplace_back();
  }
  if (flow_id >= members_.size()) members_.resize(flow_id + 1);
  members_[flow_id] = {&queue, queue.free_local_ids.back()};
  queue.flow_ids[queue.free_local_ids.back()] = flow_id;
  queue.free_local_ids.pop_back();
}

void AccountQueues::update_flow(FlowId flow_id, const FlowState& state) {
  const auto [queue, local_id] = members_[flow_id];
  if (state.activity == FlowActivity::ready) modify_queue(*queue);
  const bool had_ready_flow = queue->ranking.get_head().has_ready_flow;
  queue->ranking.update_flow(local_id, state);
  if (!had_ready_flow && state.activity != FlowActivity::ready) return;
  mark_changed(*queue);
  enqueue_account(*queue);
}

void AccountQueues::remove_flow(FlowId flow_id) {
  const auto [queue, local_id] = std::exchange(members_[flow_id], {});
  queue->ranking.remove_flow(local_id);
  queue->free_local_ids.push_back(local_id);
  exchange_head(*queue);
  if (queue->free_local_ids.size() < queue->flow_ids.size()) return;
  queue_indexes_.erase(queue->account.get());
  queues_[free_indexes_.emplace_back(queue->index)].reset();
}

void AccountQueues::dequeue_account(const Queue& queue) {
  priority_queue_.erase(queue.index);
  bulk_queue_.erase(queue.index);
  held_queue_.erase(queue.index);
}

void AccountQueues::enqueue_account(const Queue& queue) {
  dequeue_account(queue);
  if (!queue.ranking.get_head().has_ready_flow) return;
  const AccountPermit& permit = queue.permit;
  const VirtualTime backlog = queue.ranking.get_priority_key();
  if (permit.rate_limit) {
    const double lead = queue.compute_shard_lead();
    Timestamp release_time = permit.rate_limit->get_ready_time();
    release_time += backlog != kNoTag ? -kMaxRateLimitOverdraft
                                      : from_seconds(to_seconds(kRateLimitDelayPerLead) * std::min(lead, 1.0));
    if (lead > FlowRanking::kMaxLead) release_time = std::max(release_time, now_ + kPeerPollInterval);
    if (release_time > now_) {
      held_queue_.lower_key(queue.index, release_time);
      return;
    }
  }
  const VirtualTime key = permit.tag - (backlog != kNoTag ? Account::kMaxPriorityLead * permit.quantum : 0);
  if (backlog != kNoTag && key <= uplink_ranking_.get_order().virtual_time) {
    priority_queue_.lower_key(queue.index, backlog);
  } else {
    bulk_queue_.lower_key(queue.index, key);
  }
}

Turn AccountQueues::take_turn(ServiceClass service_class) {
  Queue& queue = *queues_[(service_class == ServiceClass::priority ? priority_queue_ : bulk_queue_).top().id];
  modify_queue(queue);
  Turn turn = queue.ranking.take_turn();
  turn.flow_id = queue.flow_ids[turn.flow_id];
  enqueue_account(queue);
  return turn;
}

void AccountQueues::dequeue_flow(FlowId flow_id) {
  const auto [queue, local_id] = members_[flow_id];
  queue->ranking.dequeue_flow(local_id);
  mark_changed(*queue);
  enqueue_account(*queue);
}

void AccountQueues::charge_turn(const Turn& turn, WireBytes size, bool is_backlogged) {
  const auto [queue, local_id] = members_[turn.flow_id];
  queue->ranking.charge_turn({local_id, turn.service_class, turn.key}, size, is_backlogged);
  queue->sent += size;
  AccountPermit& permit = queue->permit;
  permit.tag += static_cast<double>(size.count) / permit.weight;
  if (permit.rate_limit) permit.rate_limit->charge_bytes(size, now_);
  // An account at its `max_rate` does not return by its tag.
  if (is_backlogged && turn.service_class == ServiceClass::bulk &&
      (!permit.rate_limit || permit.rate_limit->get_ready_time() <= now_)) {
    uplink_ranking_.expect_key(permit.tag);
  }
  enqueue_account(*queue);
}

}  // namespace vuora
