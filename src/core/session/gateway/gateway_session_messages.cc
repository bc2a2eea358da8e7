// GatewaySession's handling of the messages from both ends.

#include "core/base/overloaded.h"
#include "core/session/gateway/gateway_session.h"

namespace vuora {
namespace {

/// Bounds the echoes that a desktop can cause.
constexpr Duration kMinStandbyUpdateInterval = 5ms;
/// How long a closing desktop's frames may take to get their outcomes.
constexpr Duration kQueueDrainTimeout = kFrameDeadline + 50ms;

/// An update or echo that is due this soon goes with the frame that has just arrived, which saves a wake-up.
constexpr Duration kTimerSlack = 20ms;
/// An echo that goes with a cursor update also shares its datagram.
constexpr Duration kCursorEchoSlack = 2 * kTimerSlack;

/// Excludes a frame's body. It holds the largest LedgerHandover, whose decoded lists are ten times their encoding.
constexpr std::size_t kMaxDecodedSize = 16'384;

}  // namespace

void GatewaySession::handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now) {
  Peer& peer = get_peer(stream_id);
  if (!peer.stream.is_open()) return;
  peer.stream.record_activity(now);
  const bool is_valid = peer.stream.get_claims().role == Role::desktop
                            ? handle_desktop_message(peer, std::move(message), now)
                            : handle_client_message(peer, message.get_bytes(), now);
  if (!is_valid) {
    context_.count_rejection(Rejection::invalid_stream_message);
    close_peer(peer, CloseReason::protocol_error, now);
  }
}

template <typename Variant>
bool GatewaySession::handle_common_message(Peer& peer, const Variant& message, std::size_t size, Timestamp now) {
  if (peer.state == PeerState::closing &&
      !(peer.accepts_handovers && std::holds_alternative<LedgerHandover>(message))) {
    return true;
  }
  if (std::holds_alternative<Hello>(message) != (peer.state == PeerState::awaiting_hello)) return false;
  if (const auto* peer_message = std::get_if<PeerMessage>(&message)) return forward_message(peer, *peer_message, now);
  maintenance_time_ = now;
  const auto handle_close = [&](const Close& request) {
    if (&peer == desktop_ && flow_ && request.reason == CloseReason::session_closed) {
      peer.close_time = std::min(peer.close_time, now + kQueueDrainTimeout);
    } else {
      close_peer(peer, request.reason, now);
    }
  };
  const auto is_admitted = [&] { return peer.stream.admit_message(PeerChannel::control, size, now); };
  std::visit(Overloaded{[&](const Hello& hello) { attach_peer(peer, hello, now); }, handle_close,
                        [&](const TokenRenewal& renewal) {
                          if (is_admitted()) peer.stream.handle_renewal(renewal);
                        },
                        [&](const LedgerHandover& handover) {
                          if (is_admitted()) peer.stream.handle_handover(handover, now);
                        },
                        [](const auto&) {}},
             message);
  return true;
}

bool GatewaySession::handle_desktop_message(Peer& peer, PooledBuffer record, Timestamp now) {
  const std::size_t size = record.get_bytes().size();
  const std::size_t head_size = std::min(size, kMaxDecodedSize);
  Decoder decoder(record.get_bytes().first(head_size));
  const std::optional<DesktopToGateway> message = decoder.decode_value<DesktopToGateway>();
  if (!message) return false;
  if (&peer != desktop_) return handle_common_message(peer, *message, size, now);
  const ByteView body = record.get_bytes().subspan(head_size - decoder.get_remaining_bytes().size());
  bool is_valid = true;
  // Without a flow, the desktop has not yet learned that its client left. It reports those frames itself.
  std::visit(Overloaded{[&](const FrameHeader& header) {
                          handle_heartbeat(header.heartbeat, now);
                          coalesce_timers(kTimerSlack, now);
                          is_valid = !flow_ || flow_->handle_frame(std::move(record), body, now);
                        },
                        [&](const CursorUpdate& update) {
                          is_valid = update.payload.size() <= kMaxMessagePayloadSize;
                          if (is_valid && flow_) flow_->handle_cursor(update, now);
                          coalesce_timers(kCursorEchoSlack, now);
                        },
                        [&](const LossNotice& notice) {
                          if (flow_) flow_->handle_desktop_loss(notice, now);
                        },
                        [&](const DesktopHeartbeat& heartbeat) { handle_heartbeat(heartbeat, now); },
                        [&](const Activate& request) { activate_flow(request, now); },
                        [&](const DetachClient& request) {
                          if (connection_ != nullptr &&
                              connection_->get_gateway_record().identity.connection_id == request.connection_id) {
                            close_peer(*client_, request.reason, now);
                          }
                        },
                        [&](const auto&) { is_valid = handle_common_message(peer, *message, size, now); }},
             *message);
  return is_valid;
}

bool GatewaySession::handle_client_message(Peer& peer, ByteView record, Timestamp now) {
  const std::optional<ClientToGateway> message = Decoder(record).decode_value<ClientToGateway>();
  if (!message) return false;
  if (const auto* receipt = std::get_if<CheckpointReceipt>(&*message); receipt != nullptr && peer.connection) {
    peer.connection->get_replication_window().acknowledge_count(receipt->sent_count);
    return true;
  }
  const auto* client_record = std::get_if<ClientRecord>(&*message);
  if (client_record == nullptr || !peer.connection) return handle_common_message(peer, *message, record.size(), now);
  peer.connection->handle_client_record(*client_record);
  return true;
}

void GatewaySession::handle_datagram(const DatagramArrival& arrival, Timestamp now) {
  if (connection_ == nullptr) {
    context_.count_rejection(Rejection::unknown_session);
    return;
  }
  const bool was_attached = connection_->is_attached();
  const std::optional<ByteView> messages = connection_->get_path().handle_datagram(arrival, now);
  if (!messages) {
    context_.count_rejection(Rejection::invalid_datagram);
    return;
  }
  client_->stream.record_activity(now);
  bool is_valid = true;
  for (Decoder decoder(*messages); is_valid && !decoder.get_remaining_bytes().empty();) {
    const std::optional<ClientDatagramMessage> message = decoder.decode_value<ClientDatagramMessage>();
    is_valid = message.has_value();
    if (!message) break;
    std::visit(
        Overloaded{[&](const ClientStatus& status) { connection_->handle_status(status, arrival.arrival_time, now); },
                   [&](const PeerMessage& peer_message) { is_valid = forward_message(*client_, peer_message, now); },
                   [&](const ClientRecord& record) { connection_->handle_client_record(record); }},
        *message);
  }
  if (!is_valid) context_.count_rejection(Rejection::invalid_datagram);
  if (flow_) flow_->handle_client_status(now);
  if (desktop_ != nullptr && !was_attached && connection_->is_attached()) update_time_ = now;
}

void GatewaySession::handle_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now) {
  heartbeat_ = heartbeat;
  if (connection_ != nullptr) {
    connection_->get_replication_window().acknowledge_checkpoint(heartbeat.checkpoint_version);
    connection_->record_desktop_heartbeat(now);
  }
  if (!flow_) update_time_ = std::min(update_time_, std::max(now, last_update_time_ + kMinStandbyUpdateInterval));
}

void GatewaySession::coalesce_timers(Duration echo_slack, Timestamp now) {
  if (!flow_) return;
  if (update_time_ <= now + kTimerSlack) update_time_ = now;
  connection_->advance_echo(echo_slack, now);
}

void GatewaySession::activate_flow(const Activate& request, Timestamp now) {
  answered_epoch_ = request.epoch;
  const bool is_valid = !flow_ && connection_ != nullptr && connection_->is_attached() &&
                        connection_->get_gateway_record().identity.connection_id == request.connection_id &&
                        request.epoch > connection_->get_client_status().highest_epoch;
  if (is_valid && context_.core.acquire_session_slot()) {
    flow_ = std::make_unique<VideoFlow>(context_, desktop_->stream, *connection_, request, now);
    ++context_.counters.activation_counts[request.cause];
  } else if (is_valid) {
    context_.count_rejection(Rejection::gateway_full);
  }
  send_session_update(now);
}

/// Returns false for an oversized message, or a reliable one over the rate limit, which cannot be dropped silently.
bool GatewaySession::forward_message(Peer& sender, const PeerMessage& message, Timestamp now) {
  if (message.payload.size() > kMaxMessagePayloadSize) return false;
  if (desktop_ == nullptr || client_ == nullptr) return true;
  const bool uses_datagram = &sender == desktop_ && message.channel != PeerChannel::reliable;
  const bool is_admitted = sender.stream.admit_message(message.channel, message.payload.size(), now);
  if (!uses_datagram) {
    if (is_admitted) (&sender == desktop_ ? client_ : desktop_)->stream.send_common_message(message);
    return is_admitted || message.channel != PeerChannel::reliable;
  }
  // A control message waits for the replication window. Audio would be stale by then.
  if (is_admitted && (message.channel == PeerChannel::control || connection_->get_replication_window().is_open(now))) {
    connection_->send_message(message);
  } else {
    connection_->record_discard(is_admitted ? DiscardCause::deadline_expired : DiscardCause::message_rate_limit,
                                connection_->get_path().compute_message_traffic(message.payload.size()));
  }
  return true;
}

void GatewaySession::send_session_update(Timestamp now) {
  SessionUpdate update{
      .gateway_time = now, .availability = context_.core.get_availability(), .answered_epoch = answered_epoch_};
  if (heartbeat_) update.echoed_desktop_time = heartbeat_->desktop_time;
  if (connection_ != nullptr && connection_->is_attached()) {
    update.client = connection_->create_checkpoint(now);
    update.client->instance_id = client_->stream.get_instance_id();
    update.client->instance_age = now - client_->stream.get_instance_start_time();
  }
  last_update_time_ = now;
  update_time_ = kNever;
  if (flow_) {
    flow_->send_desktop_notices();
    update.rate_target = flow_->get_encoder().take_rate_target();
    update.stall_budget = flow_->get_stall_budget(now);
    // When the client's feedback is too slow to keep the replication window open, checkpoints must do so alone.
    const bool is_feedback_slow =
        connection_->get_path().get_status().smoothed_round_trip > kCheckpointInterval * 3 / 5;
    update_time_ = now + (is_feedback_slow ? kCheckpointInterval / 2 : kCheckpointInterval);
  }
  desktop_->stream.send_message(update);
}

}  // namespace vuora
