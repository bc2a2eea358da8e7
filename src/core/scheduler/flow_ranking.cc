#include "core/scheduler/flow_ranking.h"

#include <utility>

#include "core/base/invariant.h"

namespace vuora {
namespace {

// Amounts of service are in quanta. A quantum is at most 2% of a flow's share of one second.

/// The depth of a flow's bucket. A light flow's holds a full-screen change; see journal/light-flows.md.
constexpr double kBucketSize = 2;
constexpr double kLightBucketSize = 5;
/// It also holds one keyframe, if that is at most this much of the share. The flow's ShareWindow takes the loan back if
/// a storm follows; see journal/whole-frames.md.
constexpr WireBytes kKeyframeBucketSize{360'000};
constexpr Duration kMaxKeyframeBucketDuration = 250ms;
/// A backlog of this many buckets may be the start of a storm, in which tokens would be service beyond the share.
constexpr double kMaxBacklogPerBucket = 1.5;

/// How far a tag may trail virtual time after the flow could not send. Between the bursts of other flows, an overloaded
/// one is served faster than its path permits, so it keeps more while it is blocked.
constexpr double kMaxCredit = 1;
constexpr double kMaxBlockedCredit = 4;
constexpr double kMaxIngestCredit = 2;
/// The lag at which a rejected frame is sent, and the credit in which the flow keeps that lag for its next frame.
constexpr double kRejectedLag = 1.65;
constexpr double kMaxRejectedCredit = 2;
/// While the workers lack CPU time, frames arrive in batches, and a requested one waits for its read.
constexpr double kMaxBatchedCredit = 3;

double get_max_credit(FlowActivity activity, FlowClass flow_class, const LeadPlanner* planner) {
  if (flow_class == FlowClass::path_limited) return 0;
  if (activity == FlowActivity::idle) return kMaxIngestCredit;
  if (flow_class == FlowClass::overloaded && activity != FlowActivity::starved) return kMaxBlockedCredit;
  const bool may_lag = planner != nullptr && (flow_class == FlowClass::overloaded || planner->has_rejected_frame());
  return may_lag ? kMaxRejectedCredit : kMaxCredit;
}

}  // namespace

void FlowRanking::start_batch(const ServiceOrder& order, Timestamp now) {
  VUORA_CHECK_INVARIANT(order_.virtual_time <= order.virtual_time && order.virtual_time < kNoTag);
  order_ = order;
  history_.record_value(order_.virtual_time, now);
  batch_tag_ = kNoTag;
  reference_.now = now;
  reference_.virtual_time = order_.virtual_time;
  reference_.max_lag = kRejectedLag * order_.quantum;
  if (now >= step_time_) step_planners();
}

void FlowRanking::update_flow(FlowId flow_id, const FlowState& state) {
  VUORA_CHECK_INVARIANT(state.weight > 0 && state.backlog.count >= 0);
  if (flow_id >= flows_.size()) flows_.resize(flow_id + 1);
  Flow& flow = flows_[flow_id];
  flow.weight = state.weight;
  if (state.activity != FlowActivity::ready) {
    flow.is_background = false;
    flow.lowest_activity = std::min(flow.lowest_activity, state.activity);
    dequeue_flow(flow_id);
    return;
  }
  if (uplink_.get_kind() == SchedulerKind::fair) {
    refill_tokens(flow, state);
    update_planner(flow_id, state);
    enqueue_flow(flow_id, state);
  } else {
    const bool was_idle = flow.lowest_activity == FlowActivity::idle;
    bulk_queue_.lower_key(flow_id, baseline_order_.compute_key(uplink_.get_kind(), flow_id, state, was_idle, flow.tag,
                                                               uplink_.get_max_turn_size()));
  }
  flow.lowest_activity = FlowActivity::ready;
}

void FlowRanking::remove_flow(FlowId flow_id) {
  update_flow(flow_id, {});
  remove_planner(flow_id);
  // A shard without flows takes no further step, which would withdraw their weight.
  if (planned_flow_ids_.empty()) shares_.add_lead_change(-std::exchange(published_weight_, 0), 0);
  flows_[flow_id] = {};
}

VirtualTime FlowRanking::compute_unused_service(const Flow& flow, VirtualTime credit) const {
  return std::clamp(order_.virtual_time - credit - flow.tag, 0.0, order_.virtual_time - flow.refill_time);
}

/// Service that the flow has not used stays in its tag as credit if the flow was kept from using it. The rest moves
/// from the tag to the bucket, so the two together never give a flow more than its share.
void FlowRanking::refill_tokens(Flow& flow, const FlowState& state) const {
  const VirtualTime now = order_.virtual_time;
  VirtualTime credit = get_max_credit(flow.lowest_activity, state.flow_class, flow.planner.get()) * order_.quantum;
  if (flow.lowest_activity <= FlowActivity::starved && credit > 0 && uplink_.is_batching()) {
    credit = std::max(credit, kMaxBatchedCredit * order_.quantum);
  }
  // A frame that waited for a worker or a stall ranks as if it had arrived in time.
  if (flow.lowest_activity == FlowActivity::idle)
    credit = std::min(credit, now - history_.get_value(state.ingest_delay - state.batch_delay));
  const VirtualTime unused = compute_unused_service(flow, credit);
  flow.refill_time = now;
  flow.tag += unused;
  flow.tokens += unused;
  if (flow.planner) flow.planner->repay_loan(unused);
}

void FlowRanking::enqueue_flow(FlowId flow_id, const FlowState& state) {
  Flow& flow = flows_[flow_id];
  const WireBytes size =
      state.flow_class == FlowClass::path_limited ? std::min(state.backlog, state.path_burst_size) : state.backlog;
  const VirtualTime backlog = static_cast<double>(size.count) / flow.weight;
  // One keyframe raises the flow's mean rate before it has left, and background traffic says nothing of its frames.
  const bool keeps_class = state.flow_class == FlowClass::background ||
                           (flow.lowest_activity != FlowActivity::idle && backlog < flow.tokens * kMaxBacklogPerBucket);
  flow.is_light = state.flow_class == FlowClass::light || (flow.is_light && keeps_class);
  const VirtualTime depth =
      flow.is_light
          ? std::max(order_.light_quantum * kLightBucketSize,
                     std::min(static_cast<double>(kKeyframeBucketSize.count) / flow.weight, max_keyframe_tokens_))
          : (order_.quantum * kBucketSize) + (order_.share.bytes_per_second * to_seconds(state.batch_delay));
  const bool is_heavy =
      (state.flow_class == FlowClass::overloaded && !flow.is_light) || backlog > depth * kMaxBacklogPerBucket;
  flow.tokens = state.is_path_under_share ? depth : std::min(flow.tokens, is_heavy ? 0 : depth);
  if (state.batch_delay > 0ns && state.flow_class != FlowClass::light) {
    // Tokens beyond this batch would be taken from the backlogged flows when the capacity falls.
    flow.tokens = std::min(flow.tokens, backlog + order_.quantum);
  }
  flow.total_tag = std::max(flow.total_tag, order_.virtual_time - (kMaxCredit * order_.quantum));
  flow.is_background = state.flow_class == FlowClass::background;
  if (flow.is_background) {
    priority_queue_.erase(flow_id);
    bulk_queue_.lower_key(flow_id, flow.total_tag);
  } else if (backlog < flow.tokens) {
    bulk_queue_.erase(flow_id);
    // Keyframes leave in order of arrival, so that none waits for a whole wave of later ones of the same size.
    const VirtualTime large_backlog = order_.light_quantum * kLightBucketSize;
    const double arrival_rank = to_seconds(state.enqueue_time.time_since_epoch()) / 1e6;
    priority_queue_.lower_key(flow_id, backlog < large_backlog ? backlog : large_backlog + arrival_rank);
  } else {
    priority_queue_.erase(flow_id);
    bulk_queue_.lower_key(flow_id, compute_bulk_key(flow));
  }
}

VirtualTime FlowRanking::compute_bulk_key(Flow& flow) const {
  return flow.planner ? flow.tag - flow.planner->plan_lead(flow.tag, reference_) : flow.tag;
}

void FlowRanking::update_planner(FlowId flow_id, const FlowState& state) {
  Flow& flow = flows_[flow_id];
  if (!flow.planner) {
    if (static_cast<double>(state.backlog.count) < kBucketSize * order_.quantum * flow.weight ||
        state.flow_class == FlowClass::background || state.flow_class == FlowClass::path_limited) {
      return;
    }
    // An account can be overloaded while the uplink is not.
    const bool is_onset = state.account == nullptr && !uplink_.is_overloaded();
    flow.planner = std::make_unique<LeadPlanner>(flow.tag, reference_, is_onset);
    planned_flow_ids_.push_back(flow_id);
  }
  flow.flow_class = state.flow_class;
  flow.planner->set_frame(state.frame, flow.weight);
  if (state.flow_class == FlowClass::path_limited) remove_planner(flow_id);
}

void FlowRanking::remove_planner(FlowId flow_id) {
  if (std::exchange(flows_[flow_id].planner, nullptr)) std::erase(planned_flow_ids_, flow_id);
}

VirtualTime FlowRanking::compute_current_tag(const Flow& flow) const {
  const double credit = flow.lowest_activity == FlowActivity::idle
                            ? 0
                            : get_max_credit(flow.lowest_activity, flow.flow_class, flow.planner.get());
  return flow.tag + std::max(compute_unused_service(flow, credit * order_.quantum) - flow.planner->get_loan(), 0.0);
}

void FlowRanking::step_planners() {
  step_time_ = ShareWindow::get_next_step_time(reference_.now);
  std::erase_if(planned_flow_ids_, [&](FlowId flow_id) {
    Flow& flow = flows_[flow_id];
    const bool has_frames = flow.lowest_activity != FlowActivity::idle && !flow.is_background;
    if (!has_frames && flow.tag + flow.planner->get_loan() <= order_.virtual_time) flow.planner.reset();
    return flow.planner == nullptr;
  });
  std::int64_t weight = 0;
  VirtualTime lead_change = 0;
  for (const FlowId flow_id : planned_flow_ids_) {
    Flow& flow = flows_[flow_id];
    weight += flow.weight;
    lead_change += flow.planner->take_lead_change(compute_current_tag(flow), reference_) * flow.weight;
  }
  if (weight != 0 || published_weight_ != 0) {
    shares_.add_lead_change(weight - std::exchange(published_weight_, weight), lead_change);
  }
  reference_.mean_lead = shares_.get_mean_lead();
  reference_.share = shares_.get_service_rate(1);
  max_keyframe_tokens_ = compute_service(shares_.get_contended_share(1), kMaxKeyframeBucketDuration);
  for (const FlowId flow_id : planned_flow_ids_) {
    Flow& flow = flows_[flow_id];
    flow.planner->record_step(compute_current_tag(flow), reference_);
    if (!flow.is_background && flow.lowest_activity == FlowActivity::ready) {
      bulk_queue_.change_key(flow_id, compute_bulk_key(flow));
    }
  }
}

std::optional<WireBytes> FlowRanking::find_credit(FlowId flow_id, Timestamp deadline) const {
  if (flow_id >= flows_.size() || !flows_[flow_id].planner) return std::nullopt;
  const Flow& flow = flows_[flow_id];
  const VirtualTime tag = std::max(flow.tag, order_.virtual_time - (kMaxRejectedCredit * order_.quantum));
  return WireBytes{static_cast<std::int64_t>(flow.planner->compute_credit(tag, reference_, deadline) * flow.weight)};
}

bool FlowRanking::has_rejected_frame(FlowId flow_id, Timestamp deadline) const {
  return flow_id < flows_.size() && flows_[flow_id].planner && flows_[flow_id].planner->has_rejected_frame(deadline);
}

VirtualTime FlowRanking::compute_lead(VirtualTime key, VirtualTime tag) const {
  return uplink_.get_kind() == SchedulerKind::fair ? std::max(key - std::max(tag, order_.virtual_time), 0.0) : 0;
}

Turn FlowRanking::take_turn() {
  const Turn turn = priority_queue_.empty() ? Turn{bulk_queue_.top().id, ServiceClass::bulk, bulk_queue_.top().key}
                                            : Turn{priority_queue_.top().id, ServiceClass::priority};
  dequeue_flow(turn.flow_id);
  return turn;
}

void FlowRanking::dequeue_flow(FlowId flow_id) {
  priority_queue_.erase(flow_id);
  bulk_queue_.erase(flow_id);
}

void FlowRanking::charge_turn(const Turn& turn, WireBytes size, bool is_backlogged) {
  Flow& flow = flows_[turn.flow_id];
  const VirtualTime service = static_cast<double>(size.count) / flow.weight;
  const VirtualTime spent_tokens = turn.service_class == ServiceClass::priority ? std::min(service, flow.tokens) : 0;
  flow.tokens -= spent_tokens;
  if (!flow.is_background) flow.tag += service - spent_tokens;
  flow.total_tag += service;
  if (flow.planner) flow.planner->add_loan(spent_tokens);
  VUORA_CHECK_INVARIANT(service >= 0 && flow.tokens >= 0);
  if (is_backlogged && turn.service_class == ServiceClass::bulk) {
    expect_key(flow.is_background ? flow.total_tag : turn.key + service);
  }
}

}  // namespace vuora
