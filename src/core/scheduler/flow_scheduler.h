#pragma once

#include "core/scheduler/account_queues.h"

namespace vuora {

/// Chooses which of one shard's flows sends next, and when. Urgent messages go first. The other traffic goes in the
/// order of FlowRanking, in which each configured account counts as one flow. Turns are taken in batches, with at most
/// one turn per flow in each. Sans-I/O and not thread-safe.
class FlowScheduler {
 public:
  FlowScheduler(SharedUplink& uplink, std::size_t shard_index)
      : uplink_(uplink),
        shard_index_(shard_index),
        ranking_(uplink, uplink.get_shares()),
        accounts_(uplink, shard_index, ranking_) {}
  FlowScheduler(const FlowScheduler&) = delete;
  FlowScheduler& operator=(const FlowScheduler&) = delete;

  /// Ends the batch, publishes it to the other shards and starts the next one. See ShardReport for `scheduled_time`.
  void synchronize_uplink(Timestamp scheduled_time, Timestamp now);

  /// Sets how long the shard's oldest unread input has waited. Bulk service on all shards slows until it is read.
  void set_input_delay(Duration delay) { input_delay_ = delay; }

  /// Must be called after each turn, and whenever the state changes.
  void update_flow(FlowId flow_id, const FlowState& state);
  void remove_flow(FlowId flow_id);

  /// Returns the batch's next turn, or nothing if the batch is full or the uplink does not permit one.
  [[nodiscard]] std::optional<Turn> take_turn();
  /// Charges the bytes written for a turn. `is_backlogged` is whether the flow has more to send.
  void charge_turn(const Turn& turn, WireBytes size, bool is_backlogged);

  /// Returns when take_turn can next succeed, given that synchronize_uplink was called at `now`.
  [[nodiscard]] Timestamp get_next_turn_time(Timestamp now) const;
  [[nodiscard]] bool has_balance_left() const { return permit_.balance > batch_size_; }

  /// Returns the bytes beyond its share that a flow may send by `deadline`, or nothing if it has had no large backlog.
  [[nodiscard]] std::optional<WireBytes> find_credit(FlowId flow_id, Timestamp deadline) const;
  /// Returns whether a flow's started frame, which has `deadline`, is expected to expire.
  [[nodiscard]] bool has_rejected_frame(FlowId flow_id, Timestamp deadline) const;

 private:
  /// The first flow or account of the first class that has any.
  struct Head {
    ServiceClass service_class = ServiceClass::urgent;
    VirtualTime key = 0;
    bool is_account = false;
    double shard_lead = 0;  // Of a bulk head over the other shards, in quanta.
    bool is_in_order = true;
  };

  [[nodiscard]] std::optional<Head> find_head() const;
  [[nodiscard]] Head describe_bulk_head(VirtualTime key, bool is_account) const;
  /// Returns what `head` may send.
  [[nodiscard]] WireBytes get_balance(const Head& head) const;
  /// Returns the ranking that has a flow, and the flow's id there.
  [[nodiscard]] std::pair<const FlowRanking&, FlowId> get_ranking(FlowId flow_id) const;

  SharedUplink& uplink_;
  std::size_t shard_index_;
  IndexedQueue<int> urgent_queue_;
  SendPermit permit_;
  WireBytes batch_size_;
  Duration input_delay_{};
  Timestamp batch_time_;
  FlowRanking ranking_;  // The flows that have no configured account.
  AccountQueues accounts_;
};

}  // namespace vuora
