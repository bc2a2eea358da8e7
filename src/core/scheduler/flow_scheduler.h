#pragma once

#include <memory>

#include "core/base/indexed_queue.h"
#include "core/scheduler/baseline_order.h"
#include "core/scheduler/lead_planner.h"
#include "core/scheduler/shared_uplink.h"

namespace vuora {

/// In the order of service.
enum class ServiceClass : std::uint8_t { urgent, priority, bulk };

struct Turn {
  FlowId flow_id = 0;
  ServiceClass service_class = ServiceClass::bulk;
  VirtualTime key = 0;  // By which a bulk turn was ranked.
};

/// Chooses which of one shard's flows sends next. Urgent messages go first. Then come the flows whose backlog fits
/// their token bucket, smallest backlog first, and then the others, smallest tag first. A flow's tag is the service
/// that it has had, and its bucket fills with the service that it left unused; see journal/simpler-scheduler.md.
/// A flow with a large backlog ranks by its tag less the lead that its LeadPlanner chooses.
/// Turns are taken in batches, with at most one turn per flow in each. Sans-I/O and not thread-safe.
class FlowScheduler {
 public:
  FlowScheduler(SharedUplink& uplink, std::size_t shard_index) : uplink_(uplink), shard_index_(shard_index) {}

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
  struct Flow {
    VirtualTime tag = 0;
    /// Also counts background traffic, which `tag` does not, so that a transfer never delays its own session's frames.
    VirtualTime total_tag = 0;
    VirtualTime tokens = std::numeric_limits<VirtualTime>::max();
    VirtualTime refill_time = 0;  // The virtual time at the last refill_tokens.
    std::uint32_t weight = 1;
    bool is_background = false;
    bool is_light = false;                              // It was light when its backlog began.
    FlowClass flow_class = FlowClass::normal;           // When it was last ready.
    FlowActivity lowest_activity = FlowActivity::idle;  // Since it was last ready.
    std::unique_ptr<LeadPlanner> planner;               // From a large backlog until the flow is idle and has no loan.
  };

  /// Returns the service since the last refill_tokens by which the tag trails virtual time beyond `credit`.
  [[nodiscard]] VirtualTime compute_unused_service(const Flow& flow, VirtualTime credit) const;
  void refill_tokens(Flow& flow, const FlowState& state) const;
  void enqueue_flow(FlowId flow_id, const FlowState& state);
  /// Returns the tag that refill_tokens would now give a planned flow, less the part of its loan that this would repay.
  [[nodiscard]] VirtualTime compute_current_tag(const Flow& flow) const;
  void update_planner(FlowId flow_id, const FlowState& state);
  void remove_planner(FlowId flow_id);
  /// Records the lead of each flow that has a planner, and ranks it again.
  void step_planners();
  [[nodiscard]] VirtualTime compute_bulk_key(Flow& flow) const;
  /// Returns the first class that has a flow.
  [[nodiscard]] std::optional<ServiceClass> find_next_class() const;
  /// Returns what the head of the class may send.
  [[nodiscard]] WireBytes get_balance(ServiceClass service_class) const;
  /// Returns how far the head of `bulk_queue_` is beyond `tag`, in quanta.
  [[nodiscard]] double get_head_lead(VirtualTime tag) const;
  [[nodiscard]] bool is_head_in_order(ServiceClass service_class) const;

  SharedUplink& uplink_;
  std::size_t shard_index_;
  std::vector<Flow> flows_;
  IndexedQueue<int> urgent_queue_;
  IndexedQueue<VirtualTime> priority_queue_;  // By backlog per weight.
  IndexedQueue<VirtualTime> bulk_queue_;      // By tag.
  SendPermit permit_;
  LeadReference reference_;
  VirtualTime max_keyframe_tokens_ = 0;
  std::vector<FlowId> planned_flow_ids_;
  Timestamp step_time_;                // Of the next step_planners.
  std::int64_t published_weight_ = 0;  // The total of `planned_flow_ids_` that FairShares has.
  WireBytes batch_size_;
  VirtualTime batch_tag_ = kNoTag;  // The smallest tag with which a flow of this batch returns to `bulk_queue_`.
  VirtualTimeHistory history_;
  Duration input_delay_{};
  BaselineOrder baseline_order_;
};

}  // namespace vuora
