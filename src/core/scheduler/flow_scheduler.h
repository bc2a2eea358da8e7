#pragma once

#include "core/base/indexed_queue.h"
#include "core/scheduler/shared_uplink.h"

namespace vuora {

/// A small integer that the caller assigns, and may reuse after remove_flow.
using FlowId = std::size_t;

enum class FlowActivity : std::uint8_t {
  idle,       // It has nothing to send.
  path_held,  // It has a backlog, but its own path does not permit a burst yet.
  shedding,   // Its encoder offers more than its share, and its queue is empty only because frames were shed.
  ready,
};

struct FlowState {
  FlowActivity activity = FlowActivity::idle;
  bool has_urgent_traffic = false;
  bool is_speculative = false;  // Its current frame will probably miss its deadline.
  bool exceeds_share = false;   // Its encoder offers more than its max-min share.
  bool is_light = false;        // The uplink is overloaded, and its encoder offers a small part of that share.
  std::uint32_t weight = 1;
  WireBytes backlog;       // Repairs, the rest of the current frame and the queued frames.
  Timestamp enqueue_time;  // Of the current frame.
};

struct Turn {
  FlowId flow_id = 0;
  bool is_urgent = false;
};

/// Chooses which of one shard's flows sends next: urgent traffic first, then the smallest frame finish tag.
/// Turns are taken in batches, with at most one turn per flow in each. Sans-I/O and not thread-safe.
class FlowScheduler {
 public:
  FlowScheduler(SharedUplink& uplink, std::size_t shard_index) : uplink_(uplink), shard_index_(shard_index) {}

  /// Ends the batch, publishes it to the other shards and starts the next one. See ShardReport for `scheduled_time`.
  void synchronize_uplink(Timestamp scheduled_time, Timestamp now);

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

 private:
  struct Flow {
    VirtualTime start_tag = 0;
    VirtualTime guarantee_tag = 0;  // Compares with FairQueuingClock::guaranteed_time.
    double max_credit = 0;          // How far `start_tag` may trail virtual time, in credit units.
    std::uint32_t weight = 1;
    bool was_idle = true;
    bool exceeds_share = false;  // When it was last ready.
    VirtualTime round_robin_tag = 0;
  };

  void update_guarantee(FlowId flow_id, bool exceeds_share);
  /// Returns `flow_id`.
  FlowId dequeue_bulk_flow(FlowId flow_id);
  [[nodiscard]] VirtualTime compute_finish_tag(Flow& flow, const FlowState& state) const;
  [[nodiscard]] VirtualTime compute_round_robin_tag(Flow& flow);
  [[nodiscard]] WireBytes get_urgent_balance() const;
  [[nodiscard]] WireBytes get_bulk_balance() const;
  /// Returns how far the head of `bulk_queue_` is beyond `tag`, in lookaheads.
  [[nodiscard]] double get_head_lead(VirtualTime tag) const;
  [[nodiscard]] bool is_head_in_order() const;

  SharedUplink& uplink_;
  std::size_t shard_index_;
  std::vector<Flow> flows_;
  IndexedQueue<int> urgent_queue_;
  IndexedQueue<VirtualTime> bulk_queue_;
  IndexedQueue<VirtualTime> guarantee_queue_;  // The same flows, by the `guaranteed_time` at which a turn is due.
  SendPermit permit_;
  WireBytes batch_size_;
  VirtualTime batch_tag_ = kNoFinishTag;  // The smallest tag with which a flow of this batch returns to `bulk_queue_`.
  VirtualTime served_tag_ = 0;
  VirtualTime round_robin_position_ = 0;
};

}  // namespace vuora
