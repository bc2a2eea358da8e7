#include "core/session/gateway/gateway_shard.h"

#include "core/protocol/datagram_prefix.h"
#include "core/session/gateway/gateway_limits.h"
#include "core/session/gateway/gateway_session.h"

namespace vuora {
namespace {

/// A batch stays in the L2 cache between sealing and the kernel's copy.
constexpr std::size_t kBatchBufferSize = 3 * kMaxBurstSize;
constexpr Duration kPrefetchListLifetime = 500ms;
constexpr Duration kTraceInterval = 10ms;
/// Covers the pause between two bursts of a frame.
constexpr Duration kPacingHoldDuration = 5ms;

/// For one session. Each client connection costs a ledger slot and a stored record. Redialling ends stay well below it.
constexpr int kMaxConnectionsPerSecond = 32;
/// Timers fire this much later at the earliest, so that time advances even when one is always due.
constexpr Duration kMinTimerDelay = 20us;

void add_counters(const GatewayCounters& part, GatewayCounters& total) {
  total.received_frame_count += part.received_frame_count;
  total.discarded_frame_counts += part.discarded_frame_counts;
  total.keyframe_grant_count += part.keyframe_grant_count;
  total.activation_counts += part.activation_counts;
  total.reroute_count += part.reroute_count;
  total.reroute_return_count += part.reroute_return_count;
  total.slow_resume_count += part.slow_resume_count;
  total.rejection_counts += part.rejection_counts;
  std::ranges::transform(total.queue_delay_counts, part.queue_delay_counts, total.queue_delay_counts.begin(),
                         std::plus{});
  total.queue_delay_sum += part.queue_delay_sum;
}

bool is_impaired(const UplinkStatus& uplink) {
  return uplink.constraint != PacingConstraint::configuration || uplink.debt.count > 0 ||
         uplink.health.stall_fraction > 0 || uplink.health.uplink_loss_fraction > 0;
}

}  // namespace

GatewayShard::GatewayShard(GatewayCore& core, std::size_t shard_index, GatewayIo& io, BufferPool& pool,
                           GatewayTracer* tracer, std::uint64_t seed, Timestamp now)
    : context_{.core = core,
               .io = io,
               .pool = pool,
               .scheduler = scheduler_,
               .tracer = tracer,
               .random = std::mt19937_64(seed)},
      shard_index_(shard_index),
      scheduler_(core.get_uplink(), shard_index),
      batch_buffer_(kBatchBufferSize),
      load_time_(now),
      trace_time_(tracer != nullptr && shard_index == 0 ? now : kNever),
      scheduled_time_(now) {}

GatewayShard::~GatewayShard() = default;

FlowId GatewayShard::find_or_create_session(SessionId session_id, Timestamp now) {
  const auto [position, is_new] = session_flow_ids_.try_emplace(session_id, slots_.size());
  if (!is_new) return position->second;
  if (free_flow_ids_.empty()) {
    slots_.emplace_back();
  } else {
    position->second = free_flow_ids_.back();
    free_flow_ids_.pop_back();
  }
  slots_[position->second].session = std::make_unique<GatewaySession>(context_, session_id, position->second, now);
  return position->second;
}

GatewaySession& GatewayShard::modify_session(FlowId flow_id) {
  SessionSlot& slot = slots_[flow_id];
  if (!std::exchange(slot.is_changed, true)) {
    if (std::exchange(slot.visit_cycle_index, cycle_index_) != cycle_index_) slot.memory.visit.prefetch_ranges();
    changed_flow_ids_.push_back(flow_id);
  }
  return *slot.session;
}

GatewaySession& GatewayShard::modify_sending_session(FlowId flow_id) {
  GatewaySession& session = modify_session(flow_id);
  SessionSlot& slot = slots_[flow_id];
  if (std::exchange(slot.send_cycle_index, cycle_index_) != cycle_index_) slot.memory.send.prefetch_ranges();
  return session;
}

void GatewayShard::handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const Secret& key_secret,
                                        const ChannelSecrets& datagram_secrets, Timestamp now) {
  context_.time = now;
  worker_meter_.record_opened_stream();
  if (now >= connection_count_reset_time_) {
    connection_counts_.clear();
    connection_count_reset_time_ = now + 1s;
  }
  // A refused token must not use up the allowance of the session's valid ones.
  const bool is_over_rate = !context_.core.get_policy().check_claims(claims).refusal &&
                            ++connection_counts_[claims.session_id] > kMaxConnectionsPerSecond;
  if (is_over_rate || context_.stream_flow_ids.size() >= 2 * context_.core.get_config().get_max_connections()) {
    context_.count_rejection(Rejection::connection_limit);
    context_.io.close_stream(stream_id);
    return;
  }
  modify_session(find_or_create_session(claims.session_id, now))
      .get_endpoints()
      .handle_stream_opened(stream_id, claims, key_secret, datagram_secrets, now);
}

void GatewayShard::prefetch_stream_slot(StreamId stream_id) const {
  const auto position = context_.stream_flow_ids.find(stream_id);
  if (position == context_.stream_flow_ids.end()) return;
  prefetch_bytes(&slots_[position->second], sizeof(SessionSlot) - sizeof(SessionMemory::feedback));
}

void GatewayShard::prepare_stream_input(StreamId stream_id) {
  const auto position = context_.stream_flow_ids.find(stream_id);
  if (position != context_.stream_flow_ids.end()) modify_sending_session(position->second);
}

void GatewayShard::handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now) {
  context_.time = now;
  const auto position = context_.stream_flow_ids.find(stream_id);
  if (position == context_.stream_flow_ids.end()) return;
  modify_session(position->second).handle_stream_message(stream_id, std::move(message), now);
}

void GatewayShard::handle_stream_closed(StreamId stream_id, Timestamp now) {
  context_.time = now;
  const auto position = context_.stream_flow_ids.find(stream_id);
  if (position != context_.stream_flow_ids.end())
    modify_session(position->second).get_endpoints().handle_stream_closed(stream_id, now);
}

std::optional<FlowId> GatewayShard::find_flow_id(ByteView datagram) const {
  const std::optional<SessionId> session_id = read_session_id(datagram);
  const auto position = session_id ? session_flow_ids_.find(*session_id) : session_flow_ids_.end();
  return position == session_flow_ids_.end() ? std::nullopt : std::optional(position->second);
}

void GatewayShard::prepare_datagram_input(ByteView datagram) {
  if (const std::optional<FlowId> flow_id = find_flow_id(datagram)) {
    modify_session(*flow_id);
    slots_[*flow_id].memory.feedback.prefetch_ranges();
  }
}

void GatewayShard::handle_datagram(const DatagramArrival& arrival, Timestamp now) {
  context_.time = now;
  if (const std::optional<FlowId> flow_id = find_flow_id(arrival.bytes)) {
    modify_session(*flow_id).handle_datagram(arrival, now);
  } else {
    reject_unknown_datagram(arrival.bytes);
  }
}

void GatewayShard::prepare_ingest_input(ByteView datagram) {
  if (const std::optional<FlowId> flow_id = find_flow_id(datagram)) {
    slots_[*flow_id].memory.ingest.prefetch_ranges();
    modify_sending_session(*flow_id);
  }
}

std::optional<StreamId> GatewayShard::handle_ingest_datagram(const DatagramArrival& arrival, Timestamp now) {
  context_.time = now;
  if (std::exchange(ingest_drop_count_, arrival.socket_drop_count) != arrival.socket_drop_count)
    context_.ingest_overflow_time = now;
  if (const std::optional<FlowId> flow_id = find_flow_id(arrival.bytes))
    return modify_session(*flow_id).handle_ingest_datagram(arrival, now);
  reject_unknown_datagram(arrival.bytes);
  return std::nullopt;
}

void GatewayShard::reject_unknown_datagram(ByteView datagram) {
  context_.count_rejection(read_session_id(datagram) ? Rejection::unknown_session : Rejection::invalid_datagram);
}

void GatewayShard::deliver_observer_notices(Timestamp now) {
  for (const ObserverNotice& notice : context_.core.get_observer_mailbox(shard_index_).take_notices(now)) {
    const auto position = session_flow_ids_.find(notice.get_receiver_id());
    if (position != session_flow_ids_.end()) modify_session(position->second).get_relay().handle_notice(notice, now);
  }
}

Timestamp GatewayShard::run_cycle(Timestamp now) {
  context_.time = now;
  worker_meter_.record_cycle(scheduled_time_, now);
  scheduler_.synchronize_uplink(scheduled_time_, now);
  timers_.visit_expired_timers(now, [this](FlowId flow_id) { modify_session(flow_id); });
  if (context_.core.get_observer_mailbox(shard_index_).has_notices()) deliver_observer_notices(now);
  refresh_changed_sessions(now);
  context_.time = now = send_batch(now);
  refresh_changed_sessions(now);
  scheduler_.synchronize_uplink(scheduled_time_, now);
  ++cycle_index_;

  const Timestamp turn_time = scheduler_.get_next_turn_time(now);
  has_ready_turn_ = has_ready_turn_ && turn_time == now;
  if (turn_time != kNever && turn_time > now) pacing_end_time_ = now + kPacingHoldDuration;

  const bool is_load_due = now >= load_time_ + kLoadInterval;
  if (is_empty() ? has_published_load_ || (is_uplink_recovering_ && is_load_due) : is_load_due) publish_load(now);
  if (now >= trace_time_) {
    context_.tracer->record_uplink(context_.core.get_uplink().get_status(), now);
    trace_time_ = now + kTraceInterval;
  }
  // The ticks keep the load current. They are aligned, so that one wake-up serves all shards of a thread.
  const Duration tick_interval = worker_meter_.get_tick_interval();
  const Timestamp tick_time{(now.time_since_epoch() / tick_interval + 1) * tick_interval};
  scheduled_time_ = is_empty() ? kNever : std::min({turn_time, timers_.find_earliest_time(), trace_time_, tick_time});
  return is_empty() && is_uplink_recovering_ ? load_time_ + kLoadInterval : scheduled_time_;
}

void GatewayShard::refresh_changed_sessions(Timestamp now) {
  for (const FlowId flow_id : changed_flow_ids_) {
    SessionSlot& slot = slots_[flow_id];
    slot.is_changed = false;
    const SessionSchedule schedule = slot.session->advance_session(now);
    if (slot.session->is_empty()) {
      session_flow_ids_.erase(slot.session->get_id());
      slot.session.reset();
      scheduler_.remove_flow(flow_id);
      timers_.set_time(flow_id, kNever);
      free_flow_ids_.push_back(flow_id);
    } else {
      if (now >= slot.memory_expiry_time) {
        slot.memory_expiry_time = now + kPrefetchListLifetime;
        slot.session->list_hot_memory(slot.memory = {});
      }
      if (schedule.flow.activity == FlowActivity::blocked) pacing_end_time_ = now + kPacingHoldDuration;
      scheduler_.update_flow(flow_id, schedule.flow);
      timers_.set_time(flow_id, std::max(schedule.wake_time, now + kMinTimerDelay));
    }
  }
  changed_flow_ids_.clear();
}

Timestamp GatewayShard::send_batch(Timestamp now) {
  batch_.clear();
  batch_sessions_.clear();
  MutableByteView free_space = batch_buffer_;
  while (free_space.size() >= kMaxBurstSize && batch_.size() < kMaxBatchBurstCount) {
    const std::optional<Turn> turn = scheduler_.take_turn();
    if (!turn) break;
    GatewaySession& session = modify_sending_session(turn->flow_id);
    const OutgoingBurst outgoing =
        session.write_burst(turn->service_class == ServiceClass::urgent, free_space.first(kMaxBurstSize), now);
    if (outgoing.burst.bytes.empty()) continue;
    const WireBytes size = outgoing.burst.traffic.wire_bytes;
    scheduler_.charge_turn(*turn, size, session.get_backlog() > size);
    free_space = free_space.subspan(outgoing.burst.bytes.size());
    batch_.push_back(outgoing);
    batch_sessions_.push_back(&session);
  }
  // The balance that accrues during the send does not count, or a backlogged shard would never sleep.
  has_ready_turn_ = scheduler_.has_balance_left() || scheduler_.get_next_turn_time(now) == now;
  if (batch_.empty()) return now;
  const Timestamp return_time = context_.io.send_bursts(batch_);
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    batch_sessions_[index]->commit_burst(batch_[index].accepted_count, batch_[index].has_send_error, return_time);
  }
  return return_time;
}

void GatewayShard::publish_load(Timestamp now) {
  const Duration interval = now - std::exchange(load_time_, now);
  load_.demands.clear();
  load_.paths.clear();
  load_ = {.demands = std::move(load_.demands), .paths = std::move(load_.paths)};
  constexpr std::size_t kPrefetchDistance = 2;
  const auto find_session = [&](FlowId flow_id) {
    return flow_id < slots_.size() ? slots_[flow_id].session.get() : nullptr;
  };
  for (FlowId flow_id = 0; flow_id < slots_.size(); ++flow_id) {
    prefetch_bytes(find_session(flow_id + (2 * kPrefetchDistance)), sizeof(GatewaySession));
    if (const GatewaySession* const later = find_session(flow_id + kPrefetchDistance)) later->prefetch_load_state();
    const SessionSlot& slot = slots_[flow_id];
    if (VideoFlow* const flow = slot.session ? slot.session->get_flow() : nullptr) flow->collect_load(load_, interval);
  }
  // An empty shard has no timer, so its last load must be zero.
  has_published_load_ = !is_empty();
  if (has_published_load_) load_.worker = worker_meter_.take_load(interval, now);
  context_.core.get_uplink().set_load(shard_index_, load_);
  // Only loads update the uplink's limits and health, so those of a gateway without sessions would never recover.
  is_uplink_recovering_ = is_empty() && context_.core.get_health().get_session_count() == 0 &&
                          is_impaired(context_.core.get_uplink().get_status());
}

void GatewayShard::check_access(std::optional<SessionId> session_id, Timestamp now) {
  context_.time = now;
  for (const auto& [id, flow_id] : session_flow_ids_) {
    if (session_id.value_or(id) == id) modify_session(flow_id).get_endpoints().check_access(now);
  }
}

void GatewayShard::close_sessions(Timestamp now) {
  context_.time = now;
  for (FlowId flow_id = 0; flow_id < slots_.size(); ++flow_id) {
    if (slots_[flow_id].session)
      modify_session(flow_id).get_endpoints().close_endpoints(CloseReason::gateway_stopping, now);
  }
}

bool GatewayShard::is_empty() const { return session_flow_ids_.empty(); }

void GatewayShard::collect_status(GatewayStatus& status, Timestamp now) const {
  status.availability = context_.core.get_availability(now);
  status.degradation_cause = context_.core.get_health().find_degradation(now);
  status.uplink = context_.core.get_uplink_status(now);
  if (shard_index_ == 0) status.accounts = context_.core.get_uplink().get_accounts().list_statuses();
  add_counters(context_.counters, status.counters);
  for (const SessionSlot& slot : slots_) {
    if (!slot.session || slot.session->is_empty()) continue;
    const SessionStatus& session = status.sessions.emplace_back(slot.session->get_status());
    ++(session.epoch != 0 ? status.active_session_count : status.standby_session_count);
    if (session.epoch != 0 && !session.has_standby) ++status.missing_standby_count;
    if (session.epoch != 0 && session.observer) ++status.observer_count;
  }
}

}  // namespace vuora
