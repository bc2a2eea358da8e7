#include "core/session/gateway/desktop_control.h"

namespace vuora {
namespace {

/// Bounds the echoes that a desktop can cause.
constexpr Duration kMinUpdateInterval = 5ms;
/// The feedback of a more distant client cannot keep the replication window open, so checkpoints must do so alone.
constexpr Duration kMaxReplicatingRoundTrip = 45ms;
/// That of a nearer one does so with a margin.
constexpr Duration kMaxSteadyRoundTrip = 35ms;
/// A client at a round trip of 300 ms notices a reset and is activated again within this time, also in a tunnel.
constexpr Duration kClientReturnTimeout = 3s;
/// All of a client's connections follow a change of its address within this time, also on a lossy link.
constexpr Duration kRebindDuration = 1s;

LossReason get_loss_reason(CloseReason reason, Role closing_role, bool is_move_expected) {
  switch (reason) {
    case CloseReason::session_moved:
      // The ends also close with this reason after a failure, whose location this gateway does not know.
      return is_move_expected ? LossReason::session_moved : LossReason::connection_lost;
    case CloseReason::gateway_stopping:
      return LossReason::session_moved;
    case CloseReason::replaced:
      return closing_role == Role::client ? LossReason::client_restarted : LossReason::desktop_restarted;
    case CloseReason::session_closed:
    case CloseReason::session_ended:
    case CloseReason::session_revoked:
      return LossReason::session_closed;
    default:
      return LossReason::connection_lost;
  }
}

}  // namespace

void DesktopControl::handle_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  heartbeat_ = heartbeat;
  heartbeat_arrival_time_ = now;
  health_.record_heartbeat(
      heartbeat, endpoints_.get_desktop()->stream.get_desktop_channel()->get_channel().has_datagram_path(), now);
  if (connection != nullptr) connection->handle_desktop_heartbeat(heartbeat, now);
  request_update(std::max(now + heartbeat.max_echo_delay.to_duration(), last_update_time_ + kMinUpdateInterval));
}

void DesktopControl::reserve_slot(const ReservationRequest& request, Timestamp now) {
  EndpointStream& desktop = endpoints_.get_desktop()->stream;
  if (!desktop.admit_message(EndToEndChannel::control, sizeof(request), now)) return;
  if (flow_ && flow_->get_suspension()) end_suspended_flow(now);
  if (flow_) return;
  // The primary may not have validated the client's new address yet, which is no fault of it.
  ClientConnection* const connection = endpoints_.get_connection();
  const bool is_rebinding = request.move.cause == MoveCause::client_report && connection != nullptr &&
                            connection->get_path().get_status().route_change_time > now - kRebindDuration;
  desktop.send_message(!is_rebinding && account_.acquire_slot()
                           ? moves_.reserve_slot(request.move, desktop.get_weight(), now)
                           : ReservationAnswer{});
}

void DesktopControl::activate_flow(const Activate& request, Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  answered_epoch_ = request.epoch;
  flow_end_reason_.reset();
  if (flow_ && flow_->get_suspension()) end_suspended_flow(now);
  const bool is_valid = !flow_ && connection != nullptr && connection->is_attached() &&
                        connection->get_gateway_record().identity.connection_id == request.connection_id &&
                        request.epoch > std::max(connection->get_client_status().highest_epoch,
                                                 connection->get_gateway_record().identity.epoch);
  update_account(now);
  if (is_valid && !account_.acquire_slot()) {
    context_.count_rejection(Rejection::account_full);
  } else if (is_valid && moves_.acquire_slot(request, now)) {
    flow_ = std::make_unique<VideoFlow>(context_, endpoints_.get_desktop()->stream, *connection, account_, request,
                                        endpoints_.get_max_rate(), now);
    const ContinuationKind kind = request.continuation ? request.continuation->kind : ContinuationKind::failover;
    is_rerouted_ = kind == ContinuationKind::reroute;
    if (is_move(kind)) {
      record_move(request.cause);
    } else {
      ++(is_rerouted_ ? context_.counters.reroute_count : context_.counters.reroute_return_count);
    }
  } else if (is_valid) {
    context_.count_rejection(Rejection::gateway_full);
  }
  send_update(now);
}

void DesktopControl::record_move(MoveCause cause) {
  ++context_.counters.activation_counts[cause];
  endpoints_.get_client()->stream.report_event(
      {.kind = ConnectionEventKind::session_activated, .cause = cause, .epoch = answered_epoch_});
}

void DesktopControl::confirm_reroute(const ConfirmReroute& confirmation) {
  if (!flow_ || !is_rerouted_) return;
  flow_->get_encoder().get_inherited_picture()->confirm_reroute();
  if (!confirmation.move_cause) return;
  is_rerouted_ = false;
  endpoints_.get_connection()->record_move(*confirmation.move_cause);
  record_move(*confirmation.move_cause);
}

void DesktopControl::end_suspended_flow(Timestamp now) {
  // The desktop gives the next primary a notice for every frame without an outcome.
  std::ignore = flow_->close_flow(LossReason::session_moved, now);
  if (flow_->get_suspension()->may_return) {
    moves_.keep_slot(now + kMaxRerouteDuration);
  } else {
    context_.core.release_session_slot();
  }
  flow_.reset();
}

void DesktopControl::refuse_frame(FrameIndex index) {
  if (flow_end_reason_) endpoints_.get_desktop()->stream.send_common_message(LossNotice{index, 1, *flow_end_reason_});
}

void DesktopControl::request_move_if_needed(Timestamp now) {
  if (!flow_ || flow_->get_suspension()) return;
  SessionStatus status = endpoints_.get_status();
  flow_->collect_status(status);
  // The share covers the session's messages too.
  status.offered_rate = status.offered_rate + flow_->get_encoder().get_message_rate();
  if (const auto request = moves_.plan_move(status, flow_->get_max_rate(), now))
    endpoints_.get_desktop()->stream.send_message(*request);
}

void DesktopControl::update_account(Timestamp now) {
  if (endpoints_.get_desktop() == nullptr) return;
  const std::string& name = endpoints_.get_desktop()->stream.get_account();
  const SessionEndpoint* const client = endpoints_.get_client();
  account_.update_account(name.empty() && client != nullptr ? client->stream.get_account() : name, now);
}

Duration DesktopControl::choose_checkpoint_interval(ClientConnection& connection, Timestamp now) const {
  if (!flow_) return kCheckpointInterval;
  const Duration round_trip = connection.get_echoes().get_round_trip().to_duration();
  if (round_trip > kMaxReplicatingRoundTrip) {
    const SessionEndpoint* const desktop = endpoints_.get_desktop();
    const bool is_acknowledgment_prompt = saves_updates() && !has_batch_delay_ && desktop != nullptr &&
                                          desktop->stream.get_desktop_channel()->is_short_and_lossless();
    return is_acknowledgment_prompt ? kCheckpointInterval : kCheckpointInterval / 2;
  }
  const bool is_steady = round_trip <= kMaxSteadyRoundTrip && heartbeat_ &&
                         heartbeat_->max_echo_delay.to_duration() == kSteadyCheckpointInterval &&
                         connection.get_replication_window().get_unreplicated_age(now) < kCheckpointInterval &&
                         connection.get_gateway_record().transport.discarded == checkpoint_discards_;
  return is_steady ? kSteadyCheckpointInterval : kCheckpointInterval;
}

void DesktopControl::poll_update(Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  if (flow_ && flow_->has_finished(now)) end_suspended_flow(now);
  health_.poll_sample(endpoints_, now);
  moves_.expire_reservation(now);
  if (!flow_ && !moves_.has_reservation()) account_.release_slot();
  if (connection != nullptr && connection->has_changed_since_checkpoint() && connection->is_attached()) {
    request_update(last_update_time_ + choose_checkpoint_interval(*connection, now));
  }
  if (now >= update_time_ ||
      (flow_ && (flow_->has_urgent_update() || (has_standby() && flow_->has_new_feedback_timeout(now)))))
    send_update(now);
}

void DesktopControl::handle_desktop_detached() {
  if (moves_.has_kept_slot()) moves_.expire_reservation(kNever);
  heartbeat_.reset();
  answered_epoch_ = 0;
  flow_end_reason_.reset();
  update_time_ = kNever;
}

void DesktopControl::handle_client_detaching(CloseReason reason, Role closing_role, Timestamp now) {
  request_update(now);
  if (!flow_) return;
  flow_end_reason_ = get_loss_reason(reason, closing_role, flow_->get_suspension() || moves_.is_move_expected(now));
  for (const LossNotice& notice : flow_->close_flow(*flow_end_reason_, now)) {
    endpoints_.get_client()->stream.send_common_message(notice);
  }
  flow_.reset();
  if (closing_role == Role::client && (reason == CloseReason::peer_detached || reason == CloseReason::replaced)) {
    moves_.keep_slot(now + kClientReturnTimeout);
  } else {
    context_.core.release_session_slot();
  }
}

Availability DesktopControl::get_availability(Timestamp now) const {
  if (!account_.has_room()) return Availability::full;
  const Availability availability = context_.core.get_availability(now, endpoints_.get_desktop()->stream.get_weight());
  const bool is_refusal = availability == Availability::full || availability == Availability::draining;
  if (is_refusal && moves_.has_kept_slot()) return Availability::congested;
  // A lack of CPU time refuses only sessions that have not started.
  const ClientConnection* const connection = endpoints_.get_connection();
  const bool has_started = flow_ || (connection != nullptr && connection->get_client_status().highest_epoch > 0);
  if (is_refusal && has_started && context_.core.has_session_slot()) return Availability::congested;
  if (availability != Availability::degraded) return availability;
  if (!flow_) return context_.core.has_session_slot() || moves_.has_kept_slot() ? availability : Availability::full;
  // An active session has no reason to leave once the fault has ended.
  return context_.core.get_health().is_fault_current(now) ? availability : Availability::available;
}

void DesktopControl::send_update(Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  SessionUpdate update{.gateway_time = now, .availability = get_availability(now), .answered_epoch = answered_epoch_};
  update.health = health_.describe_health(now);
  if (heartbeat_) {
    update.echoed_desktop_time = heartbeat_->desktop_time;
    update.hold_time = now - heartbeat_arrival_time_;
  }
  if (connection != nullptr && connection->is_attached()) {
    update.client = connection->create_checkpoint(now);
    update.client_lateness = connection->get_client_status().lateness;
    checkpoint_discards_ = update.client->checkpoint.transport.discarded;
    update.client->instance_id = endpoints_.get_client()->stream.get_instance_id();
    update.client->instance_age = now - endpoints_.get_client()->stream.get_instance_start_time();
  }
  last_update_time_ = now;
  update_time_ = kNever;
  if (flow_) {
    flow_->send_desktop_notices();
    update.flow_control = flow_->take_flow_control(now);
    has_batch_delay_ = update.flow_control.batch_delays.frame.milliseconds > 0;
    update.frame_rate_target = flow_->get_frame_rate_target();
    if (has_standby()) update.progress = flow_->take_progress(now);
    if (update.flow_control.stall_budget.count > 0) update_time_ = now + kCheckpointInterval;
  }
  endpoints_.get_desktop()->stream.send_message(update);
}

}  // namespace vuora
