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

/// Ranks one shard's flows that divide one rate, which is the uplink's or an account's. First come the flows whose
/// backlog fits their token bucket, smallest backlog first, and then the others, smallest tag first. A flow's tag is
/// the service that it has had, and its bucket fills with the service that it left unused; see
/// journal/simpler-scheduler.md. A flow with a large backlog ranks by its tag less the lead that its LeadPlanner
/// chooses.
class FlowRanking {
 public:
  /// How far bulk service may leave tag order, in quanta.
  static constexpr double kMaxLead = 1;

  FlowRanking(const SharedUplink& uplink, FairShares& shares) : uplink_(uplink), shares_(shares) {}

  [[nodiscard]] ShardHead get_head() const {
    return {.head_tag = get_bulk_key(), .has_ready_flow = !bulk_queue_.empty() || !priority_queue_.empty()};
  }
  /// Starts a batch, in which each flow takes at most one turn.
  void start_batch(const ServiceOrder& order, Timestamp now);
  [[nodiscard]] const ServiceOrder& get_order() const { return order_; }
  /// Returns the virtual time of `age` ago.
  [[nodiscard]] VirtualTime get_past_time(Duration age) const { return history_.get_value(age); }
  /// Returns whether a planner needs start_batch.
  [[nodiscard]] bool is_step_due(Timestamp now) const { return !planned_flow_ids_.empty() && now >= step_time_; }

  void update_flow(FlowId flow_id, const FlowState& state);
  void remove_flow(FlowId flow_id);

  /// These return the key of the first flow of a class, or kNoTag: its backlog per weight, and its tag less its lead.
  [[nodiscard]] VirtualTime get_priority_key() const {
    return priority_queue_.empty() ? kNoTag : priority_queue_.top().key;
  }
  [[nodiscard]] VirtualTime get_bulk_key() const { return bulk_queue_.empty() ? kNoTag : bulk_queue_.top().key; }
  /// These return how far a bulk `key` is beyond the flows of the other shards, and those that the batch has served.
  [[nodiscard]] VirtualTime compute_shard_lead(VirtualTime key) const { return compute_lead(key, order_.peer_tag); }
  [[nodiscard]] VirtualTime compute_batch_lead(VirtualTime key) const { return compute_lead(key, batch_tag_); }

  /// Returns the turn of the first flow. There must be one.
  [[nodiscard]] Turn take_turn();
  /// Ends a flow's part in the batch.
  void dequeue_flow(FlowId flow_id);
  void charge_turn(const Turn& turn, WireBytes size, bool is_backlogged);
  /// Records that a flow of this batch will return with `key`.
  void expect_key(VirtualTime key) { batch_tag_ = std::min(batch_tag_, key); }

  /// See FlowScheduler for both.
  [[nodiscard]] std::optional<WireBytes> find_credit(FlowId flow_id, Timestamp deadline) const;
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
  [[nodiscard]] VirtualTime compute_lead(VirtualTime key, VirtualTime tag) const;

  const SharedUplink& uplink_;
  FairShares& shares_;
  std::vector<Flow> flows_;
  IndexedQueue<VirtualTime> priority_queue_;
  IndexedQueue<VirtualTime> bulk_queue_;
  ServiceOrder order_;
  LeadReference reference_;
  VirtualTime max_keyframe_tokens_ = 0;
  std::vector<FlowId> planned_flow_ids_;
  Timestamp step_time_;                // Of the next step_planners.
  std::int64_t published_weight_ = 0;  // The total of `planned_flow_ids_` that FairShares has.
  VirtualTime batch_tag_ = kNoTag;     // The smallest tag with which a flow of this batch returns to `bulk_queue_`.
  VirtualTimeHistory history_;
  BaselineOrder baseline_order_;
};

}  // namespace vuora
