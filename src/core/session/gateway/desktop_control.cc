#include "core/session/gateway/desktop_control.h"

namespace vuora {
namespace {

/// Bounds the echoes that a desktop can cause.
constexpr Duration kMinStandbyUpdateInterval = 5ms;

LossReason get_loss_reason(CloseReason reason, Role closing_role, bool has_requested_move) {
  switch (reason) {
    case CloseReason::session_moved:
      return has_requested_move ? LossReason::session_moved : LossReason::gateway_failed;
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
  ClientConnection* const connection = peers_.get_connection();
  heartbeat_ = heartbeat;
  if (connection != nullptr) {
    connection->get_replication_window().acknowledge_checkpoint(heartbeat.checkpoint_version);
    connection->record_desktop_heartbeat(now);
  }
  if (!flow_) update_time_ = std::min(update_time_, std::max(now, last_update_time_ + kMinStandbyUpdateInterval));
}

void DesktopControl::activate_flow(const Activate& request, Timestamp now) {
  ClientConnection* const connection = peers_.get_connection();
  answered_epoch_ = request.epoch;
  const bool is_valid = !flow_ && connection != nullptr && connection->is_attached() &&
                        connection->get_gateway_record().identity.connection_id == request.connection_id &&
                        request.epoch > connection->get_client_status().highest_epoch;
  if (is_valid && context_.core.acquire_session_slot()) {
    flow_ = std::make_unique<VideoFlow>(context_, peers_.get_desktop()->stream, *connection, request, now);
    ++context_.counters.activation_counts[request.cause];
  } else if (is_valid) {
    context_.count_rejection(Rejection::gateway_full);
  }
  send_update(now);
}

void DesktopControl::request_move_if_needed(Timestamp now) {
  if (!flow_) return;
  // The sessions' calls have random phases, which spreads the moves and their keyframes over one second.
  const bool is_draining = context_.core.is_draining();
  if (!is_draining && !context_.core.acquire_overload_move(now)) return;
  peers_.get_desktop()->stream.send_message(MoveRequest{is_draining ? MoveCause::drain : MoveCause::overload});
  has_requested_move_ = true;
}

void DesktopControl::handle_desktop_detached() {
  heartbeat_.reset();
  answered_epoch_ = 0;
  update_time_ = kNever;
}

void DesktopControl::handle_client_detaching(CloseReason reason, Role closing_role, Timestamp now) {
  request_update(now);
  if (!flow_) return;
  for (const LossNotice& notice : flow_->close_flow(get_loss_reason(reason, closing_role, has_requested_move_), now)) {
    peers_.get_client()->stream.send_common_message(notice);
  }
  flow_.reset();
  context_.core.release_session_slot();
}

void DesktopControl::send_update(Timestamp now) {
  ClientConnection* const connection = peers_.get_connection();
  SessionUpdate update{
      .gateway_time = now, .availability = context_.core.get_availability(), .answered_epoch = answered_epoch_};
  if (heartbeat_) update.echoed_desktop_time = heartbeat_->desktop_time;
  if (connection != nullptr && connection->is_attached()) {
    update.client = connection->create_checkpoint(now);
    update.client->instance_id = peers_.get_client()->stream.get_instance_id();
    update.client->instance_age = now - peers_.get_client()->stream.get_instance_start_time();
  }
  last_update_time_ = now;
  update_time_ = kNever;
  if (flow_) {
    flow_->send_desktop_notices();
    update.rate_target = flow_->get_encoder().take_rate_target();
    update.stall_budget = flow_->get_stall_budget(now);
    // When the client's feedback is too slow to keep the replication window open, checkpoints must do so alone.
    const bool is_feedback_slow = connection->get_path().get_status().smoothed_round_trip > kCheckpointInterval * 3 / 5;
    update_time_ = now + (is_feedback_slow ? kCheckpointInterval / 2 : kCheckpointInterval);
  }
  peers_.get_desktop()->stream.send_message(update);
}

}  // namespace vuora
