#include "core/scheduler/flow_scheduler.h"

#include <utility>

namespace vuora {
namespace {

/// How far traffic may overdraw the uplink pacer. The overdraft gives priority across shards without waking them: an
/// earlier finish tag may overdraw more, so it does not wait for a balance that backlogged flows keep at zero.
constexpr Duration kMaxBulkOverdraft = 500us;

/// How far the tag of the smallest frame precedes that of a backlog, in lookaheads. A full turn can put a flow more
/// than one lookahead ahead, and its next small frame must still overtake the backlogs.
constexpr double kMaxTagAdvance = 2;

/// A light flow's burst of this many credit units leaves at the rate of its path; see journal/light-flows.md. The cap
/// holds a full-screen change with its parity.
constexpr double kLightBurstSize = 5;
constexpr VirtualTime kMaxLightBurstSize = 144'000;
/// A backlog over this multiple of that burst would gain little, and it may be the start of a storm.
constexpr double kMaxLightBacklogRatio = 1.5;

/// A frame that will probably expire waits this many credit units, which the flow then spends on its next frame.
constexpr double kSpeculativeDelay = 1.5;

/// How far service may leave finish tag order, in lookaheads. A shard that leads needs a higher balance, so it uses
/// only link time that the others leave. A briefly preempted shard thus idles no link, and catches up afterwards.
constexpr double kMaxBatchLead = 0.125;
constexpr double kMaxShardLead = 1;

/// What an overloaded flow bears beyond its part of a debt, in lookaheads, so that the light flows catch up at once.
constexpr double kDebtLoan = 0.5;

/// How much guaranteed service may overtake a light flow before it gets a turn, in lookaheads. The guarantees follow
/// the last measured demands, so they can add up to the whole uplink just after sessions arrive.
constexpr double kMaxLightWait = 1;

/// How far guaranteed service may put a flow ahead, in lookaheads. The flow sends nothing while backlogged flows make
/// up that lead, so an unbounded one would freeze it when the debt split ends.
constexpr double kMaxGuaranteedLead = 2;

/// How often a shard that is ahead of another one looks again.
constexpr Duration kPeerPollInterval = 100us;

/// Returns how much unused service a flow keeps, in credit units.
double get_max_credit(FlowActivity activity) {
  switch (activity) {
    case FlowActivity::idle:
    case FlowActivity::path_held:
      return 1;  // A frame of up to two lookaheads then leaves at the rate of its path.
    case FlowActivity::shedding:
      return 2;  // Covers an encoder's answer to a grant, within the tolerance of a one-second share.
    case FlowActivity::ready:
      break;
  }
  return 4;
}

/// Returns how far a light flow with `backlog` may run ahead of its share, beyond the two units that any flow has.
VirtualTime compute_burst_allowance(const FairQueuingClock& clock, VirtualTime backlog) {
  const VirtualTime burst_size = std::min(kLightBurstSize * clock.credit_unit, kMaxLightBurstSize);
  if (clock.is_debt_split || backlog > burst_size * kMaxLightBacklogRatio) return 0;
  return burst_size - (2 * clock.credit_unit);
}

}  // namespace

void FlowScheduler::synchronize_uplink(Timestamp scheduled_time, Timestamp now) {
  const ShardReport report{.sent = batch_size_,
                           .head_tag = bulk_queue_.empty() ? kNoFinishTag : bulk_queue_.top().key,
                           .served_tag = served_tag_,
                           .scheduled_time = scheduled_time};
  permit_ = uplink_.exchange_report(shard_index_, report, now);
  batch_size_ = {};
  batch_tag_ = kNoFinishTag;
  const FairQueuingClock& clock = permit_.clock;
  while (clock.is_debt_split && !guarantee_queue_.empty() && guarantee_queue_.top().key < clock.guaranteed_time) {
    const FlowId flow_id = guarantee_queue_.pop();
    VirtualTime& start_tag = flows_[flow_id].start_tag;
    start_tag = std::min(start_tag, clock.time + (kMaxGuaranteedLead * clock.lookahead));
    bulk_queue_.lower_key(flow_id, clock.time - clock.lookahead);
  }
}

void FlowScheduler::update_flow(FlowId flow_id, const FlowState& state) {
  if (flow_id >= flows_.size()) flows_.resize(flow_id + 1);
  Flow& flow = flows_[flow_id];
  flow.weight = state.weight;
  if (state.has_urgent_traffic) urgent_queue_.lower_key(flow_id, 0);
  if (state.activity != FlowActivity::ready) {
    // Between the bursts of other flows, a backlog is served faster than its path may be. It makes that up later.
    const bool keeps_credit = state.activity == FlowActivity::path_held && flow.exceeds_share;
    if (!keeps_credit) flow.max_credit = std::min(flow.max_credit, get_max_credit(state.activity));
    flow.was_idle = flow.was_idle || state.activity == FlowActivity::idle;
    dequeue_bulk_flow(flow_id);
    return;
  }
  flow.exceeds_share = state.exceeds_share;
  switch (uplink_.get_kind()) {
    case SchedulerKind::fair:
      bulk_queue_.lower_key(flow_id, compute_finish_tag(flow, state));
      update_guarantee(flow_id, state.exceeds_share);
      break;
    case SchedulerKind::fifo:
      bulk_queue_.lower_key(flow_id, to_seconds(state.enqueue_time.time_since_epoch()));
      break;
    case SchedulerKind::drr:
      bulk_queue_.lower_key(flow_id, compute_round_robin_tag(flow));
      break;
  }
  flow.max_credit = get_max_credit(FlowActivity::ready);
}

void FlowScheduler::remove_flow(FlowId flow_id) {
  urgent_queue_.erase(flow_id);
  dequeue_bulk_flow(flow_id);
  if (flow_id < flows_.size()) flows_[flow_id] = {};
}

void FlowScheduler::update_guarantee(FlowId flow_id, bool exceeds_share) {
  const FairQueuingClock& clock = permit_.clock;
  VirtualTime& tag = flows_[flow_id].guarantee_tag;
  tag = exceeds_share && clock.is_debt_split ? std::max(tag, clock.guaranteed_time - clock.lookahead)
                                             : clock.guaranteed_time + (kDebtLoan * clock.lookahead);
  guarantee_queue_.lower_key(flow_id, exceeds_share ? tag : clock.guaranteed_time + (kMaxLightWait * clock.lookahead));
}

FlowId FlowScheduler::dequeue_bulk_flow(FlowId flow_id) {
  bulk_queue_.erase(flow_id);
  guarantee_queue_.erase(flow_id);
  return flow_id;
}

/// The tag is offset by one lookahead, so that a change of the lookahead does not reorder the backlogged flows.
VirtualTime FlowScheduler::compute_finish_tag(Flow& flow, const FlowState& state) const {
  // Credit orders a flow among the backlogged ones, but is scaled down so that it does not overtake small frames.
  constexpr double kCreditScale = 1.0 / 64;
  const FairQueuingClock& clock = permit_.clock;
  const VirtualTime backlog = static_cast<double>(state.backlog.count) / flow.weight;
  // Half of the allowance is credit and half is repaid, which halves the share error if the flow stays backlogged.
  const VirtualTime half_allowance = state.is_light ? compute_burst_allowance(clock, backlog) / 2 : 0;
  flow.start_tag = std::max(flow.start_tag, clock.time - (flow.max_credit * clock.credit_unit) - half_allowance);
  if (state.is_speculative) return std::max(flow.start_tag + (kSpeculativeDelay * clock.credit_unit), clock.time);
  const VirtualTime start_tag = flow.start_tag - half_allowance;
  const VirtualTime credit = std::max(clock.time - start_tag, 0.0);
  return start_tag + (credit * (1 - kCreditScale)) - (kMaxTagAdvance * std::max(clock.lookahead - backlog, 0.0));
}

/// Here `start_tag` is the part of its quantum that the flow has used.
VirtualTime FlowScheduler::compute_round_robin_tag(Flow& flow) {
  const auto quantum = static_cast<VirtualTime>(uplink_.get_max_turn_size().count);
  if (std::exchange(flow.was_idle, false)) {
    flow.start_tag = 0;
    flow.round_robin_tag = 0;
  } else if (flow.start_tag >= quantum) {
    flow.start_tag -= quantum;
    flow.round_robin_tag = ++round_robin_position_;
  }
  return flow.round_robin_tag;
}

WireBytes FlowScheduler::get_urgent_balance() const {
  return permit_.balance - batch_size_ + uplink_.get_pacing_rate() * SharedUplink::kUrgentOverdraft;
}

WireBytes FlowScheduler::get_bulk_balance() const {
  const FairQueuingClock& clock = permit_.clock;
  const double advance =
      std::clamp((clock.time - bulk_queue_.top().key) / (kMaxTagAdvance * clock.lookahead), 0.0, 1.0);
  // An overdraft is a queue on the uplink, which a smaller frame cannot overtake. The square keeps it for small frames.
  const double priority = (advance * advance) - get_head_lead(permit_.peer_tag);
  return permit_.balance - batch_size_ + uplink_.get_pacing_rate() * priority * kMaxBulkOverdraft;
}

double FlowScheduler::get_head_lead(VirtualTime tag) const {
  if (uplink_.get_kind() != SchedulerKind::fair) return 0;
  return std::max(bulk_queue_.top().key - std::max(tag, permit_.clock.time), 0.0) / permit_.clock.lookahead;
}

bool FlowScheduler::is_head_in_order() const {
  return get_head_lead(batch_tag_) <= kMaxBatchLead && get_head_lead(permit_.peer_tag) <= kMaxShardLead;
}

std::optional<Turn> FlowScheduler::take_turn() {
  if (batch_size_ > uplink_.get_max_turn_size()) return std::nullopt;
  if (!urgent_queue_.empty()) {
    if (get_urgent_balance().count < 0) return std::nullopt;
    dequeue_bulk_flow(urgent_queue_.top().id);
    return Turn{.flow_id = urgent_queue_.pop(), .is_urgent = true};
  }
  if (bulk_queue_.empty() || get_bulk_balance().count < 0 || !is_head_in_order()) return std::nullopt;
  return Turn{.flow_id = dequeue_bulk_flow(bulk_queue_.top().id)};
}

void FlowScheduler::charge_turn(const Turn& turn, WireBytes size, bool is_backlogged) {
  Flow& flow = flows_[turn.flow_id];
  const VirtualTime service = static_cast<double>(size.count) / flow.weight;
  flow.start_tag += service;
  flow.guarantee_tag += service;
  served_tag_ = std::max(served_tag_, flow.start_tag);
  batch_size_ += size;
  if (is_backlogged) batch_tag_ = std::min(batch_tag_, flow.start_tag + permit_.clock.lookahead);
}

Timestamp FlowScheduler::get_next_turn_time(Timestamp now) const {
  if (urgent_queue_.empty() && bulk_queue_.empty()) return kNever;
  if (urgent_queue_.empty() && !is_head_in_order()) return now + kPeerPollInterval;
  const WireBytes balance = urgent_queue_.empty() ? get_bulk_balance() : get_urgent_balance();
  return balance.count >= 0 ? now : now + WireBytes{-balance.count} / uplink_.get_pacing_rate() + 1us;
}

}  // namespace vuora
