#include "core/scheduler/flow_scheduler.h"

#include <utility>

#include "core/base/invariant.h"

namespace vuora {
namespace {

// Amounts of service are in quanta. A quantum is at most 2% of a flow's share of one second.

/// The depth of a flow's bucket. A light flow's holds a full-screen change; see journal/light-flows.md.
constexpr double kBucketSize = 2;
constexpr double kLightBucketSize = 5;
/// A backlog of this many buckets may be the start of a storm, in which tokens would be service beyond the share.
constexpr double kMaxBacklogPerBucket = 1.5;

/// How far a tag may trail virtual time after the flow could not send. Between the bursts of other flows, an overloaded
/// one is served faster than its path permits, so it keeps more while it is blocked.
constexpr double kMaxCredit = 1;
constexpr double kMaxBlockedCredit = 4;
constexpr double kMaxIngestCredit = 2;
/// While the workers lack CPU time, frames arrive in batches, and a requested one waits for its read.
constexpr double kMaxBatchedCredit = 3;
/// How far virtual time may then advance from the arrival of input that is still unread.
constexpr double kMaxUnreadInputLead = 1;

/// A frame that will probably expire ranks this much later, which leaves the service to the flow's next frame.
constexpr double kSpeculativeTagOffset = 1.5;

/// How far bulk service may leave tag order. A shard that leads needs a higher balance, so it uses only link time that
/// the others leave. A briefly preempted shard thus idles no link, and catches up afterwards.
constexpr double kMaxBatchLead = 1;
constexpr double kMaxShardLead = 1;
/// How often a shard that is ahead of another one looks again.
constexpr Duration kPeerPollInterval = 100us;

/// How far the smallest frame may overdraw the uplink pacer. The overdraft gives priority across shards without waking
/// them, because the frame does not wait for a balance that backlogged flows keep at zero.
constexpr Duration kMaxPriorityOverdraft = 500us;
/// An overdraft is a queue on the uplink, which a smaller frame cannot overtake. A backlog of this size gets half.
constexpr double kHalfOverdraftBacklog = 0.125;

double get_max_credit(FlowActivity activity, FlowClass flow_class) {
  if (flow_class == FlowClass::path_limited) return 0;
  if (activity == FlowActivity::idle) return kMaxIngestCredit;
  return flow_class == FlowClass::overloaded && activity != FlowActivity::starved ? kMaxBlockedCredit : kMaxCredit;
}

}  // namespace

void FlowScheduler::synchronize_uplink(Timestamp scheduled_time, Timestamp now) {
  const bool has_unread_input =
      input_delay_ > 0ns && uplink_.is_batching() && uplink_.get_kind() == SchedulerKind::fair;
  const VirtualTime max_tag =
      has_unread_input ? history_.get_value(input_delay_) + (kMaxUnreadInputLead * permit_.quantum) : kNoTag;
  const ShardReport report{.sent = std::exchange(batch_size_, {}),
                           .head_tag = bulk_queue_.empty() ? kNoTag : bulk_queue_.top().key,
                           .has_ready_flow = !bulk_queue_.empty() || !priority_queue_.empty(),
                           .scheduled_time = scheduled_time,
                           .max_tag = max_tag};
  const SendPermit previous = std::exchange(permit_, uplink_.exchange_report(shard_index_, report, now));
  VUORA_CHECK_INVARIANT(previous.virtual_time <= permit_.virtual_time && permit_.virtual_time < kNoTag);
  history_.record_value(permit_.virtual_time, now);
  batch_tag_ = kNoTag;
}

void FlowScheduler::update_flow(FlowId flow_id, const FlowState& state) {
  VUORA_CHECK_INVARIANT(state.weight > 0 && state.backlog.count >= 0);
  if (flow_id >= flows_.size()) flows_.resize(flow_id + 1);
  Flow& flow = flows_[flow_id];
  flow.weight = state.weight;
  if (state.has_urgent_traffic) urgent_queue_.lower_key(flow_id, 0);
  if (state.activity != FlowActivity::ready) {
    flow.is_background = false;
    flow.lowest_activity = std::min(flow.lowest_activity, state.activity);
    priority_queue_.erase(flow_id);
    bulk_queue_.erase(flow_id);
    return;
  }
  if (uplink_.get_kind() == SchedulerKind::fair) {
    refill_tokens(flow, state);
    enqueue_flow(flow_id, state);
  } else {
    const bool was_idle = flow.lowest_activity == FlowActivity::idle;
    bulk_queue_.lower_key(flow_id, baseline_order_.compute_key(uplink_.get_kind(), flow_id, state, was_idle, flow.tag,
                                                               uplink_.get_max_turn_size()));
  }
  flow.lowest_activity = FlowActivity::ready;
}

void FlowScheduler::remove_flow(FlowId flow_id) {
  update_flow(flow_id, {});
  urgent_queue_.erase(flow_id);
  flows_[flow_id] = {};
}

/// Service that the flow has not used stays in its tag as credit if the flow was kept from using it. The rest moves
/// from the tag to the bucket, so the two together never give a flow more than its share.
void FlowScheduler::refill_tokens(Flow& flow, const FlowState& state) const {
  const VirtualTime now = permit_.virtual_time;
  VirtualTime credit = get_max_credit(flow.lowest_activity, state.flow_class) * permit_.quantum;
  if (flow.lowest_activity <= FlowActivity::starved && credit > 0 && uplink_.is_batching()) {
    credit = std::max(credit, kMaxBatchedCredit * permit_.quantum);
  }
  // A frame that waited for a worker or a stall ranks as if it had arrived in time.
  if (flow.lowest_activity == FlowActivity::idle)
    credit = std::min(credit, now - history_.get_value(state.ingest_delay - state.batch_delay));
  const VirtualTime unused = std::clamp(now - credit - flow.tag, 0.0, now - std::exchange(flow.refill_time, now));
  flow.tag += unused;
  flow.tokens += unused;
}

void FlowScheduler::enqueue_flow(FlowId flow_id, const FlowState& state) {
  Flow& flow = flows_[flow_id];
  const WireBytes size =
      state.flow_class == FlowClass::path_limited ? std::min(state.backlog, state.path_burst_size) : state.backlog;
  const VirtualTime backlog = static_cast<double>(size.count) / flow.weight;
  const VirtualTime depth =
      state.flow_class == FlowClass::light
          ? permit_.light_quantum * kLightBucketSize
          : (permit_.quantum * kBucketSize) + (permit_.share.bytes_per_second * to_seconds(state.batch_delay));
  const bool is_heavy = state.flow_class == FlowClass::overloaded || backlog > depth * kMaxBacklogPerBucket;
  flow.tokens = state.is_path_under_share ? depth : std::min(flow.tokens, is_heavy ? 0 : depth);
  if (state.batch_delay > 0ns && state.flow_class != FlowClass::light) {
    // Tokens beyond this batch would be taken from the backlogged flows when the capacity falls.
    flow.tokens = std::min(flow.tokens, backlog + permit_.quantum);
  }
  flow.total_tag = std::max(flow.total_tag, permit_.virtual_time - (kMaxCredit * permit_.quantum));
  flow.is_background = state.flow_class == FlowClass::background;
  if (flow.is_background) {
    priority_queue_.erase(flow_id);
    bulk_queue_.lower_key(flow_id, flow.total_tag);
  } else if (backlog < flow.tokens) {
    bulk_queue_.erase(flow_id);
    priority_queue_.lower_key(flow_id, backlog);
  } else {
    priority_queue_.erase(flow_id);
    bulk_queue_.lower_key(flow_id, flow.tag + (state.is_speculative ? kSpeculativeTagOffset * permit_.quantum : 0));
  }
}

std::optional<ServiceClass> FlowScheduler::find_next_class() const {
  if (!urgent_queue_.empty()) return ServiceClass::urgent;
  if (!priority_queue_.empty()) return ServiceClass::priority;
  if (!bulk_queue_.empty()) return ServiceClass::bulk;
  return std::nullopt;
}

WireBytes FlowScheduler::get_balance(ServiceClass service_class) const {
  const WireBytes balance = permit_.balance - batch_size_;
  if (service_class == ServiceClass::urgent) return balance + permit_.pacing_rate * SharedUplink::kUrgentOverdraft;
  const double fraction = service_class == ServiceClass::priority
                              ? 1 / (1 + (priority_queue_.top().key / (kHalfOverdraftBacklog * permit_.quantum)))
                              : -get_head_lead(permit_.peer_tag);
  return balance + permit_.pacing_rate * fraction * kMaxPriorityOverdraft;
}

double FlowScheduler::get_head_lead(VirtualTime tag) const {
  if (uplink_.get_kind() != SchedulerKind::fair) return 0;
  return std::max(bulk_queue_.top().key - std::max(tag, permit_.virtual_time), 0.0) / permit_.quantum;
}

bool FlowScheduler::is_head_in_order(ServiceClass service_class) const {
  return service_class != ServiceClass::bulk ||
         (get_head_lead(batch_tag_) <= kMaxBatchLead && get_head_lead(permit_.peer_tag) <= kMaxShardLead &&
          bulk_queue_.top().key <= permit_.max_tag);
}

std::optional<Turn> FlowScheduler::take_turn() {
  const std::optional<ServiceClass> next = find_next_class();
  if (!next || batch_size_ > uplink_.get_max_turn_size() || get_balance(*next).count < 0 || !is_head_in_order(*next)) {
    return std::nullopt;
  }
  auto& frame_queue = next == ServiceClass::priority ? priority_queue_ : bulk_queue_;
  const FlowId flow_id = next == ServiceClass::urgent ? urgent_queue_.pop() : frame_queue.top().id;
  priority_queue_.erase(flow_id);
  bulk_queue_.erase(flow_id);
  return Turn{flow_id, *next};
}

void FlowScheduler::charge_turn(const Turn& turn, WireBytes size, bool is_backlogged) {
  Flow& flow = flows_[turn.flow_id];
  const VirtualTime service = static_cast<double>(size.count) / flow.weight;
  const VirtualTime spent_tokens = turn.service_class == ServiceClass::priority ? std::min(service, flow.tokens) : 0;
  flow.tokens -= spent_tokens;
  if (!flow.is_background) flow.tag += service - spent_tokens;
  flow.total_tag += service;
  VUORA_CHECK_INVARIANT(service >= 0 && flow.tokens >= 0);
  batch_size_ += size;
  if (is_backlogged && turn.service_class == ServiceClass::bulk) {
    batch_tag_ = std::min(batch_tag_, flow.is_background ? flow.total_tag : flow.tag);
  }
}

Timestamp FlowScheduler::get_next_turn_time(Timestamp now) const {
  const std::optional<ServiceClass> next = find_next_class();
  if (!next) return kNever;
  if (!is_head_in_order(*next)) return now + kPeerPollInterval;
  const WireBytes balance = get_balance(*next);
  return balance.count >= 0 ? now : now + WireBytes{-balance.count} / permit_.pacing_rate + 1us;
}

}  // namespace vuora
