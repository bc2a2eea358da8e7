// GatewaySession's timers and turns.

#include "core/session/gateway/gateway_session.h"

namespace vuora {
namespace {

constexpr Duration kTunnelPollInterval = 1ms;

}  // namespace

SessionSchedule GatewaySession::advance_session(Timestamp now) {
  if (now >= maintenance_time_) maintain_peers(now);
  if (connection_ != nullptr) {
    connection_->handle_timeout(now);
    if (connection_->poll_client_checkpoint(now)) client_->stream.send_checkpoint(connection_->get_gateway_record());
  }
  if (flow_) flow_->advance_flow(now);
  if (now >= update_time_ || (flow_ && flow_->get_encoder().has_urgent_rate_target())) send_session_update(now);
  return compute_schedule(now);
}

SessionSchedule GatewaySession::compute_schedule(Timestamp now) {
  SessionSchedule schedule{.wake_time = std::min(maintenance_time_, update_time_)};
  const auto wake_at = [&](Timestamp time) { schedule.wake_time = std::min(schedule.wake_time, time); };
  backlog_ = {};
  if (connection_ == nullptr) return schedule;

  const PathDemand demand = connection_->get_path().get_demand(get_turn_size());
  wake_at(connection_->get_next_timeout());
  const bool is_window_open = connection_->get_replication_window().is_open(now);
  const Timestamp urgent_time = is_window_open ? std::max(demand.urgent_time, urgent_limit_.get_ready_time()) : kNever;
  schedule.flow.has_urgent_traffic = urgent_time <= now;
  if (!schedule.flow.has_urgent_traffic) wake_at(urgent_time);
  if (!flow_) return schedule;

  wake_at(flow_->get_next_timeout());
  schedule.flow.weight = desktop_->stream.get_weight();
  if (demand.bulk_time == kNever && demand.bulk_size.count == 0) {
    schedule.flow.activity = flow_->is_shedding(now) ? FlowActivity::shedding : FlowActivity::idle;
  } else if (!connection_->is_epoch_confirmed() || !is_window_open) {
    schedule.flow.activity = FlowActivity::path_held;  // Until a message from one of the ends arrives.
  } else if (demand.bulk_time > now) {
    schedule.flow.activity = FlowActivity::path_held;
    wake_at(demand.bulk_time);
  } else if (connection_->get_path().get_status().route.is_tunnelled &&
             !context_.io.is_stream_writable(client_->stream.get_id())) {
    schedule.flow.activity = FlowActivity::path_held;
    wake_at(now + kTunnelPollInterval);
  } else {
    schedule.flow.activity = FlowActivity::ready;
    schedule.flow.enqueue_time = flow_->get_current_enqueue_time();
    backlog_ = demand.bulk_size + flow_->get_queued_size();
    flow_->rank_flow(schedule.flow, demand.bulk_size, now);
  }
  return schedule;
}

WireBytes GatewaySession::get_turn_size() const {
  return context_.core.get_uplink().get_turn_size(flow_ ? desktop_->stream.get_weight() : 1);
}

OutgoingBurst GatewaySession::write_burst(bool is_urgent, MutableByteView output, Timestamp now) {
  if (connection_ == nullptr || !connection_->get_replication_window().is_open(now)) return {};
  const Burst burst = connection_->get_path().write_burst(is_urgent ? TrafficClass::urgent : TrafficClass::bulk,
                                                          get_turn_size(), output, now);
  if (!burst.bytes.empty()) connection_->write_intent(burst.traffic);
  if (is_urgent) urgent_limit_.charge_bytes(burst.traffic.wire_bytes, now);
  return {.burst = burst, .stream_id = client_->stream.get_id()};
}

void GatewaySession::list_hot_memory(PrefetchList& list, PrefetchList& feedback_list) const {
  list.add_object(*this);
  if (desktop_ != nullptr) list.add_object(*desktop_);
  if (flow_) flow_->list_hot_memory(list);
  if (client_ == nullptr) return;
  list.add_object(client_->stream);
  connection_->list_hot_memory(list, feedback_list);
}

void GatewaySession::commit_burst(std::size_t accepted_count, Timestamp return_time) {
  connection_->commit_burst(accepted_count, return_time);
  // A standby's heartbeats are too far apart to copy its record off this host within promise 4's 100 ms.
  if (!flow_ && desktop_ != nullptr) update_time_ = std::min(update_time_, return_time + kCheckpointInterval);
}

}  // namespace vuora
