#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/scheduler/account.h"
#include "core/scheduler/flow_ranking.h"

namespace vuora {

/// One shard's flows of configured accounts. Each account ranks its own flows, and competes for the uplink's turns as
/// one flow. An account that has nothing to do costs no time; see journal/accounts.md.
class AccountQueues {
 public:
  /// How often a shard that is ahead of another one looks again.
  static constexpr Duration kPeerPollInterval = 100us;

  /// `uplink_ranking` has the shard's other flows.
  AccountQueues(const SharedUplink& uplink, std::size_t shard_index, FlowRanking& uplink_ranking)
      : uplink_(uplink), shard_index_(shard_index), uplink_ranking_(uplink_ranking) {}

  [[nodiscard]] bool is_empty() const { return queue_indexes_.empty(); }
  /// Ends the batch, and publishes it to the other shards.
  void synchronize_accounts(Timestamp now);

  /// Returns the account of a flow, or null if it is not here. The functions that take a flow need one that is.
  [[nodiscard]] const Account* find_account(FlowId flow_id) const {
    return flow_id < members_.size() && members_[flow_id].queue != nullptr ? members_[flow_id].queue->account.get()
                                                                           : nullptr;
  }
  void add_flow(FlowId flow_id, Account& account, Timestamp now);
  void update_flow(FlowId flow_id, const FlowState& state);
  void remove_flow(FlowId flow_id);
  /// Returns the ranking of a flow's account, and the flow's id there.
  [[nodiscard]] std::pair<const FlowRanking&, FlowId> get_ranking(FlowId flow_id) const {
    return {members_[flow_id].queue->ranking, members_[flow_id].local_id};
  }

  /// These return the key of the first account of a class, or kNoTag. They compare with those of `uplink_ranking`.
  [[nodiscard]] VirtualTime get_priority_key() const {
    return priority_queue_.empty() ? kNoTag : priority_queue_.top().key;
  }
  [[nodiscard]] VirtualTime get_bulk_key() const { return bulk_queue_.empty() ? kNoTag : bulk_queue_.top().key; }
  /// These return how far the next flow of the first bulk account is beyond that account's flows on the other shards,
  /// and those that the batch has served, in quanta.
  [[nodiscard]] double compute_shard_lead() const { return queues_[bulk_queue_.top().id]->compute_shard_lead(); }
  [[nodiscard]] double compute_batch_lead() const;
  /// Returns when the first account that waits for its `max_rate` may send.
  [[nodiscard]] Timestamp get_release_time() const { return held_queue_.empty() ? kNever : held_queue_.top().key; }

  /// Returns a turn of the first account of `service_class`. The turn has the class of its flow within the account.
  [[nodiscard]] Turn take_turn(ServiceClass service_class);
  void dequeue_flow(FlowId flow_id);
  void charge_turn(const Turn& turn, WireBytes size, bool is_backlogged);

 private:
  struct Queue {
    [[nodiscard]] double compute_shard_lead() const;

    std::size_t index;
    std::shared_ptr<Account> account;
    FlowRanking ranking;
    std::vector<FlowId> flow_ids;  // By their id in `ranking`.
    std::vector<FlowId> free_local_ids;
    AccountPermit permit;  // With the turns since the last exchange.
    WireBytes sent;        // In those turns.
    std::uint64_t batch_index = 0;
    bool is_changed = false;
  };

  struct Member {
    Queue* queue = nullptr;
    FlowId local_id = 0;
  };

  void exchange_head(Queue& queue);
  /// Makes sure that the account's permit is that of this batch, and that the batch's end publishes its head.
  void modify_queue(Queue& queue);
  void mark_changed(Queue& queue);
  void enqueue_account(const Queue& queue);
  void dequeue_account(const Queue& queue);

  const SharedUplink& uplink_;
  std::size_t shard_index_;
  FlowRanking& uplink_ranking_;
  std::vector<std::unique_ptr<Queue>> queues_;  // Null at each of `free_indexes_`.
  std::vector<std::size_t> free_indexes_;
  boost::unordered_flat_map<const Account*, std::size_t> queue_indexes_;
  std::vector<Member> members_;  // By FlowId.
  std::vector<std::size_t> changed_indexes_;
  IndexedQueue<VirtualTime> priority_queue_;
  IndexedQueue<VirtualTime> bulk_queue_;
  IndexedQueue<Timestamp> held_queue_;
  Timestamp now_;
  Timestamp step_time_;
  std::uint64_t batch_index_ = 1;
};

}  // namespace vuora
