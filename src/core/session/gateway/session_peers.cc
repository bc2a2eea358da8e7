#include "core/session/gateway/session_peers.h"

#include "core/session/endpoint/peer_messages.h"
#include "core/session/gateway/policy_version.h"
#include "core/session/gateway/video_flow.h"

namespace vuora {
namespace {

/// How long a closing desktop's frames may take to get their outcomes.
constexpr Duration kQueueDrainTimeout = kFrameDeadline + 50ms;
constexpr Duration kQueueDrainPollInterval = 10ms;
/// How long a replaced client's new connection accepts its records. It covers a long round trip and a retransmission.
constexpr Duration kReplacedHandoverTimeout = 5s;

}  // namespace

SessionPeer& SessionPeers::get_peer(StreamId stream_id) {
  if (desktop_ != nullptr && desktop_->stream.get_id() == stream_id) return *desktop_;
  return **std::ranges::find(peers_, stream_id, [](const auto& peer) { return peer->stream.get_id(); });
}

void SessionPeers::handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const Secret& key_secret,
                                        const ChannelSecrets& secrets, Timestamp now) {
  maintenance_time_ = now;
  // Refused connections stay open for their handovers, and must not lock out the next session with this id.
  const auto refused = std::ranges::find_if(
      peers_, [](const auto& peer) { return peer->state == PeerState::closing && !peer->connection; });
  if (peers_.size() == peers_.capacity() && refused != peers_.end()) {
    (*refused)->stream.close_stream();
    peers_.erase(refused);
  }
  if (peers_.size() == peers_.capacity()) {
    context_.count_rejection(Rejection::connection_limit);
    context_.io.close_stream(stream_id);
    return;
  }
  SessionPeer& peer = *peers_.emplace_back(
      new SessionPeer{.stream = {context_, stream_id, flow_id_, claims, key_secret, secrets, now}, .secrets = secrets});
  peer.stream.report_event({.kind = ConnectionEventKind::connection_opened});
  if (const std::optional<CloseReason> refusal = peer.stream.check_access(now)) close_peer(peer, *refusal, now);
  close_ended_peers(now);
}

void SessionPeers::close_ended_peers(Timestamp now) {
  for (const auto& later : peers_) {
    if (later->state == PeerState::closing) continue;
    for (const auto& peer : peers_) {
      if (is_ended_before(peer->stream.get_claims(), later->stream.get_claims()))
        close_peer(*peer, CloseReason::session_ended, now);
    }
  }
}

bool SessionPeers::is_client_ended() const {
  const TokenClaims& claims = client_->stream.get_claims();
  return get_policy_version(claims).end_time_ns <= get_policy_version(desktop_->stream.get_claims()).end_time_ns ||
         context_.core.get_policy().check_claims(claims).refusal == CloseReason::session_ended;
}

void SessionPeers::handle_stream_closed(StreamId stream_id, Timestamp now) {
  SessionPeer& peer = get_peer(stream_id);
  peer.stream.mark_closed_by_peer();
  close_peer(peer, CloseReason::peer_detached, now);
}

void SessionPeers::attach_peer(SessionPeer& peer, const Hello& hello, Timestamp now) {
  peer.stream.handle_hello(hello, now);
  const bool is_desktop = peer.stream.get_claims().role == Role::desktop;
  if (!is_desktop && hello.is_replaced) {
    send_deferred_message(peer);
    close_peer(peer, CloseReason::replaced, now);
    peer.close_time = now + kReplacedHandoverTimeout;
    return;
  }
  if (SessionPeer* const other = is_desktop ? client_ : desktop_) {
    if (!peer.stream.may_join_peer(other->stream)) {
      close_peer(peer, CloseReason::gateway_not_ready, now);
      return;
    }
    if (!other->stream.may_join_peer(peer.stream)) close_peer(*other, CloseReason::gateway_not_ready, now);
  }
  SessionPeer* const current = is_desktop ? desktop_ : client_;
  if (current != nullptr && !replace_peer(*current, peer, now)) return;
  if (!is_desktop && !open_connection(peer, now)) return;
  (is_desktop ? desktop_ : client_) = &peer;
  peer.state = PeerState::attached;
  peer.stream.send_common_message(
      Welcome{.gateway_id = context_.core.get_config().gateway_id,
              .connection_id = is_desktop ? 0 : connection_->get_gateway_record().identity.connection_id,
              .key_fingerprints = peer.stream.list_key_fingerprints()});
  peer.stream.send_membership();
  if (connection_ != nullptr) connection_->set_desktop_attached(desktop_ != nullptr, now);
  if (connection_ != nullptr && desktop_ != nullptr) connection_->adopt_account(desktop_->stream.get_account());
  if (desktop_ == nullptr) send_deferred_message(peer);
  if (!is_desktop) return;
  // The previous desktop's exit closed its client's connection, whose final record may have reached neither end.
  for (const auto& other : peers_) {
    if (other->connection && other.get() != client_ &&
        is_same_session(peer.stream.get_claims(), other->stream.get_claims()))
      peer.stream.send_message(FinalCheckpoint{other->connection->get_gateway_record()});
  }
  observer_.handle_desktop_attached(now);
}

bool SessionPeers::replace_peer(SessionPeer& current, SessionPeer& peer, Timestamp now) {
  // `replaced` is final, so only an instance that has proven to be running can cause it.
  CloseReason reason = CloseReason::peer_detached;
  if (current.stream.get_instance_id() != peer.stream.get_instance_id()) {
    if (!peer.stream.has_answered()) {
      peer.stream.send_common_message(HelloRequest{});
      return false;
    }
    if (current.stream.get_instance_start_time() <= peer.stream.get_instance_start_time()) {
      reason = CloseReason::replaced;
    } else if (current.stream.has_answered()) {
      send_deferred_message(peer);
      close_peer(peer, CloseReason::replaced, now);
      return false;
    }
  } else if (peer.stream.get_hello_age() < current.stream.get_hello_age()) {
    close_peer(peer, reason, now);  // TCP has retransmitted the Hello of a stream that the instance abandoned.
    return false;
  }
  close_peer(current, reason, now);
  return true;
}

bool SessionPeers::open_connection(SessionPeer& peer, Timestamp now) {
  const ConnectionIdentity identity{.connection_id = context_.random(),
                                    .session_id = session_id_,
                                    .gateway_id = context_.core.get_config().gateway_id};
  std::unique_ptr<LedgerSlot> slot = context_.core.get_ledger().open_slot(identity, peer.stream.get_account());
  if (!slot) {
    context_.count_rejection(Rejection::connection_limit);
    peer.stream.close_stream();
    return false;
  }
  peer.connection = std::make_unique<ClientConnection>(context_, identity, peer.stream.get_account(), std::move(slot),
                                                       peer.secrets, now);
  connection_ = peer.connection.get();
  if (peer.stream.get_claims().observer) connection_->mark_as_observer();
  return true;
}

void SessionPeers::handle_close_request(SessionPeer& peer, CloseReason reason, Timestamp now) {
  if (&peer == desktop_ && observer_.is_active() && reason == CloseReason::session_closed) {
    peer.close_time = std::min(peer.close_time, now + kQueueDrainTimeout);
  } else {
    close_peer(peer, reason, now);
  }
}

void SessionPeers::close_peers(CloseReason reason, Timestamp now) {
  // The client goes first, so that the desktop gets the final checkpoint.
  if (client_ != nullptr) close_peer(*client_, reason, now);
  for (const auto& peer : peers_) close_peer(*peer, reason, now);
}

void SessionPeers::close_peer(SessionPeer& peer, CloseReason reason, Timestamp now) {
  maintenance_time_ = now;
  if (std::exchange(peer.state, PeerState::closing) == PeerState::closing) return;
  peer.stream.report_event({.kind = ConnectionEventKind::connection_closed, .close_reason = reason});
  if (&peer == client_ || &peer == desktop_ || reason == CloseReason::replaced) {
    peer.accepts_handovers = is_orderly_close(reason);
  } else if (is_access_refusal(reason)) {
    peer.accepts_handovers = context_.core.get_policy().check_claims(peer.stream.get_claims()).accepts_handovers;
  }
  if (&peer == client_) {
    peer.has_left_session = reason == CloseReason::session_closed || reason == CloseReason::replaced;
    if (reason == CloseReason::replaced) send_deferred_message(peer);
    if (reason == CloseReason::replaced && desktop_ != nullptr) {
      const ClientToDesktop notice = ClientReplaced{peer.stream.get_instance_id()};
      desktop_->stream.send_common_message(PeerMessage{PeerChannel::reliable, Encoder().encode_message(notice)});
    }
    detach_client(reason, Role::client, now);
    return;
  }
  if (&peer == desktop_) detach_desktop(reason, now);
  peer.stream.send_common_message(Close{.reason = reason});
  peer.close_time = now + get_final_record_timeout(reason);
  if (!peer.accepts_handovers) peer.stream.close_stream();
}

bool SessionPeers::may_report_end(const SessionPeer& peer) const {
  return peer.has_left_session && desktop_ != nullptr && peer.stream.may_join_peer(desktop_->stream) &&
         desktop_->stream.may_join_peer(peer.stream) &&
         !context_.core.get_policy().check_claims(peer.stream.get_claims()).refusal;
}

void SessionPeers::detach_desktop(CloseReason reason, Timestamp now) {
  const bool ends_session = reason == CloseReason::session_closed || reason == CloseReason::session_revoked ||
                            (reason == CloseReason::session_ended && client_ != nullptr && is_client_ended());
  if (client_ != nullptr && (observer_.is_active() || ends_session || reason == CloseReason::session_moved)) {
    client_->state = PeerState::closing;
    client_->accepts_handovers = is_orderly_close(reason);
    const CloseReason client_reason =
        ends_session || reason == CloseReason::session_moved ? reason : CloseReason::peer_detached;
    client_->stream.report_event({.kind = ConnectionEventKind::connection_closed, .close_reason = client_reason});
    detach_client(client_reason, Role::desktop, now);
  }
  if (connection_ != nullptr) connection_->set_desktop_attached(false, now);
  desktop_ = nullptr;
  observer_.handle_desktop_detached();
}

void SessionPeers::detach_client(CloseReason reason, Role closing_role, Timestamp now) {
  observer_.handle_client_detaching(reason, closing_role, now);
  connection_->close_record(reason);
  const GatewayRecord& record = connection_->get_gateway_record();
  client_->stream.send_checkpoint(record);
  client_->stream.send_common_message(Close{.reason = reason, .sent = record.transport.sent});
  client_->close_time = now + get_final_record_timeout(reason);
  client_ = nullptr;
  connection_ = nullptr;
  if (desktop_ != nullptr) desktop_->stream.send_message(FinalCheckpoint{record});
}

void SessionPeers::maintain_peers(Timestamp now) {
  if (desktop_ != nullptr && desktop_->close_time != kNever &&
      (now >= desktop_->close_time || observer_.is_settled())) {
    close_peer(*desktop_, CloseReason::session_closed, now);
  }
  maintenance_time_ = kNever;
  for (const auto& peer : peers_) {
    peer->stream.poll_receipt(now);
    if (now >= peer->close_time) peer->stream.close_stream();
    if (!peer->stream.is_open()) continue;
    const bool is_draining = peer.get() == desktop_ && peer->close_time != kNever;
    maintenance_time_ = std::min({maintenance_time_, peer->stream.get_receipt_poll_time(),
                                  is_draining ? now + kQueueDrainPollInterval : peer->close_time});
  }
  peers_.erase(std::ranges::remove(peers_, false, [](const auto& peer) { return peer->stream.is_open(); }).begin(),
               peers_.end());
}

void SessionPeers::check_access(Timestamp now) {
  // Closing the desktop also closes its client, whose resumption token only its own check withdraws.
  std::vector<std::pair<SessionPeer*, CloseReason>> refusals;
  for (const auto& peer : peers_) {
    if (peer->state == PeerState::closing) continue;
    if (const auto refusal = peer->stream.check_access(now)) refusals.emplace_back(peer.get(), *refusal);
  }
  for (const auto& [peer, reason] : refusals) {
    if (peer->state != PeerState::closing) close_peer(*peer, reason, now);
  }
  close_ended_peers(now);
}

void SessionPeers::defer_message(const DeferredMessage& message, Timestamp now) {
  if (!desktop_->stream.admit_message(PeerChannel::control, message.payload.size(), now)) return;
  context_.deferred_messages.store_message(desktop_->stream.get_claims(), message);
  for (const auto& peer : peers_) {
    if (peer->has_left_session || peer.get() == client_) send_deferred_message(*peer);
  }
}

void SessionPeers::send_deferred_message(SessionPeer& peer) {
  if (peer.stream.get_claims().role != Role::client || !peer.stream.is_open()) return;
  const auto payload = context_.deferred_messages.find_payload(peer.stream.get_claims(), peer.stream.get_instance_id());
  if (payload) peer.stream.send_common_message(PeerMessage{PeerChannel::reliable, *payload});
}

void SessionPeers::send_membership() {
  for (const auto& peer : peers_) {
    if (peer->state == PeerState::attached) peer->stream.send_membership();
  }
}

SessionStatus SessionPeers::get_status() const {
  const PeerStream& stream = (desktop_ != nullptr ? desktop_ : peers_.front().get())->stream;
  SessionStatus status{.session_id = session_id_,
                       .account = stream.get_account(),
                       .weight = stream.get_weight(),
                       .is_desktop_attached = desktop_ != nullptr,
                       .observer = stream.get_claims().observer};
  if (connection_ != nullptr) {
    if (status.account.empty()) status.account = client_->stream.get_account();
    status.client_address = client_->stream.get_peer_address();
    status.is_client_attached = connection_->is_attached();
    status.path = connection_->get_path().get_status();
    status.gateway_record = connection_->get_gateway_record();
    status.client_record = connection_->get_client_record();
    status.epoch = connection_->is_primary() ? status.gateway_record.identity.epoch : 0;
  }
  return status;
}

WireRate SessionPeers::get_max_rate() const {
  return std::min(desktop_->stream.get_claims().max_rate.value_or(kUnlimitedRate),
                  client_->stream.get_claims().max_rate.value_or(kUnlimitedRate));
}

}  // namespace vuora
