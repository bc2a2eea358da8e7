#include "core/session/gateway/session_endpoints.h"

#include "core/session/endpoint/common/end_to_end_messages.h"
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

SessionEndpoint& SessionEndpoints::get_endpoint(StreamId stream_id) {
  if (desktop_ != nullptr && desktop_->stream.get_id() == stream_id) return *desktop_;
  return **std::ranges::find(endpoints_, stream_id, [](const auto& endpoint) { return endpoint->stream.get_id(); });
}

void SessionEndpoints::handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const Secret& key_secret,
                                            const ChannelSecrets& secrets, Timestamp now) {
  maintenance_time_ = now;
  // Refused connections stay open for their handovers, and must not lock out the next session with this id.
  const auto refused = std::ranges::find_if(endpoints_, [](const auto& endpoint) {
    return endpoint->state == AttachmentState::closing && !endpoint->connection;
  });
  if (endpoints_.size() == endpoints_.capacity() && refused != endpoints_.end()) {
    (*refused)->stream.close_stream();
    endpoints_.erase(refused);
  }
  if (endpoints_.size() == endpoints_.capacity()) {
    context_.count_rejection(Rejection::connection_limit);
    context_.io.close_stream(stream_id);
    return;
  }
  SessionEndpoint& endpoint = *endpoints_.emplace_back(new SessionEndpoint{
      .stream = {context_, stream_id, flow_id_, claims, key_secret, secrets, now}, .secrets = secrets});
  endpoint.stream.report_event({.kind = ConnectionEventKind::connection_opened});
  if (const std::optional<CloseReason> refusal = endpoint.stream.check_access(now))
    close_endpoint(endpoint, *refusal, now);
  close_ended_endpoints(now);
}

void SessionEndpoints::close_ended_endpoints(Timestamp now) {
  for (const auto& later : endpoints_) {
    if (later->state == AttachmentState::closing) continue;
    for (const auto& endpoint : endpoints_) {
      if (is_ended_before(endpoint->stream.get_claims(), later->stream.get_claims()))
        close_endpoint(*endpoint, CloseReason::session_ended, now);
    }
  }
}

bool SessionEndpoints::is_client_ended() const {
  const TokenClaims& claims = client_->stream.get_claims();
  return get_policy_version(claims).end_time_ns <= get_policy_version(desktop_->stream.get_claims()).end_time_ns ||
         context_.core.get_policy().check_claims(claims).refusal == CloseReason::session_ended;
}

void SessionEndpoints::handle_stream_closed(StreamId stream_id, Timestamp now) {
  SessionEndpoint& endpoint = get_endpoint(stream_id);
  endpoint.stream.mark_closed_by_endpoint();
  close_endpoint(endpoint, CloseReason::peer_detached, now);
}

void SessionEndpoints::attach_endpoint(SessionEndpoint& endpoint, const Hello& hello, Timestamp now) {
  endpoint.stream.handle_hello(hello, now);
  const bool is_desktop = endpoint.stream.get_claims().role == Role::desktop;
  if (!is_desktop && hello.is_replaced) {
    send_deferred_message(endpoint);
    close_endpoint(endpoint, CloseReason::replaced, now);
    endpoint.close_time = now + kReplacedHandoverTimeout;
    return;
  }
  if (SessionEndpoint* const other = is_desktop ? client_ : desktop_) {
    if (!endpoint.stream.may_join_endpoint(other->stream)) {
      close_endpoint(endpoint, CloseReason::gateway_not_ready, now);
      return;
    }
    if (!other->stream.may_join_endpoint(endpoint.stream)) close_endpoint(*other, CloseReason::gateway_not_ready, now);
  }
  SessionEndpoint* const current = is_desktop ? desktop_ : client_;
  if (current != nullptr && !replace_endpoint(*current, endpoint, now)) return;
  if (!is_desktop && !open_connection(endpoint, now)) return;
  (is_desktop ? desktop_ : client_) = &endpoint;
  endpoint.state = AttachmentState::attached;
  endpoint.stream.send_common_message(
      Welcome{.gateway_id = context_.core.get_config().gateway_id,
              .connection_id = is_desktop ? 0 : connection_->get_gateway_record().identity.connection_id,
              .key_fingerprints = endpoint.stream.list_key_fingerprints()});
  endpoint.stream.send_membership();
  if (connection_ != nullptr) connection_->set_desktop_attached(desktop_ != nullptr, now);
  if (connection_ != nullptr && desktop_ != nullptr) connection_->adopt_account(desktop_->stream.get_account());
  if (desktop_ == nullptr) send_deferred_message(endpoint);
  if (!is_desktop) return;
  // The previous desktop's exit closed its client's connection, whose final record may have reached neither end.
  for (const auto& other : endpoints_) {
    if (other->connection && other.get() != client_ &&
        is_same_session(endpoint.stream.get_claims(), other->stream.get_claims()))
      endpoint.stream.send_message(FinalCheckpoint{other->connection->get_gateway_record()});
  }
  observer_.handle_desktop_attached(now);
}

bool SessionEndpoints::replace_endpoint(SessionEndpoint& current, SessionEndpoint& endpoint, Timestamp now) {
  // `replaced` is final, so only an instance that has proven to be running can cause it.
  CloseReason reason = CloseReason::peer_detached;
  if (current.stream.get_instance_id() != endpoint.stream.get_instance_id()) {
    if (!endpoint.stream.has_answered()) {
      endpoint.stream.send_common_message(HelloRequest{});
      return false;
    }
    if (current.stream.get_instance_start_time() <= endpoint.stream.get_instance_start_time()) {
      reason = CloseReason::replaced;
    } else if (current.stream.has_answered()) {
      send_deferred_message(endpoint);
      close_endpoint(endpoint, CloseReason::replaced, now);
      return false;
    }
  } else if (endpoint.stream.get_hello_age() < current.stream.get_hello_age()) {
    close_endpoint(endpoint, reason, now);  // TCP has retransmitted the Hello of a stream that the instance abandoned.
    return false;
  }
  close_endpoint(current, reason, now);
  return true;
}

bool SessionEndpoints::open_connection(SessionEndpoint& endpoint, Timestamp now) {
  const ConnectionIdentity identity{.connection_id = context_.random(),
                                    .session_id = session_id_,
                                    .gateway_id = context_.core.get_config().gateway_id};
  std::unique_ptr<LedgerSlot> slot = context_.core.get_ledger().open_slot(identity, endpoint.stream.get_account());
  if (!slot) {
    context_.count_rejection(Rejection::connection_limit);
    endpoint.stream.close_stream();
    return false;
  }
  endpoint.connection = std::make_unique<ClientConnection>(context_, identity, endpoint.stream.get_account(),
                                                           std::move(slot), endpoint.secrets, now);
  connection_ = endpoint.connection.get();
  if (endpoint.stream.get_claims().observer) connection_->mark_as_observer();
  return true;
}

void SessionEndpoints::handle_close_request(SessionEndpoint& endpoint, CloseReason reason, Timestamp now) {
  if (&endpoint == desktop_ && observer_.is_active() && reason == CloseReason::session_closed) {
    endpoint.close_time = std::min(endpoint.close_time, now + kQueueDrainTimeout);
  } else {
    close_endpoint(endpoint, reason, now);
  }
}

void SessionEndpoints::close_endpoints(CloseReason reason, Timestamp now) {
  // The client goes first, so that the desktop gets the final checkpoint.
  if (client_ != nullptr) close_endpoint(*client_, reason, now);
  for (const auto& endpoint : endpoints_) close_endpoint(*endpoint, reason, now);
}

void SessionEndpoints::close_endpoint(SessionEndpoint& endpoint, CloseReason reason, Timestamp now) {
  maintenance_time_ = now;
  if (std::exchange(endpoint.state, AttachmentState::closing) == AttachmentState::closing) return;
  endpoint.stream.report_event({.kind = ConnectionEventKind::connection_closed, .close_reason = reason});
  if (&endpoint == client_ || &endpoint == desktop_ || reason == CloseReason::replaced) {
    endpoint.accepts_handovers = is_orderly_close(reason);
  } else if (is_access_refusal(reason)) {
    endpoint.accepts_handovers =
        context_.core.get_policy().check_claims(endpoint.stream.get_claims()).accepts_handovers;
  }
  if (&endpoint == client_) {
    endpoint.has_left_session = reason == CloseReason::session_closed || reason == CloseReason::replaced;
    if (reason == CloseReason::replaced) send_deferred_message(endpoint);
    if (reason == CloseReason::replaced && desktop_ != nullptr) {
      const ClientToDesktop notice = ClientReplaced{endpoint.stream.get_instance_id()};
      desktop_->stream.send_common_message(
          EndToEndMessage{EndToEndChannel::reliable, Encoder().encode_message(notice)});
    }
    detach_client(reason, Role::client, now);
    return;
  }
  if (&endpoint == desktop_) detach_desktop(reason, now);
  endpoint.stream.send_common_message(Close{.reason = reason});
  endpoint.close_time = now + get_final_record_timeout(reason);
  if (!endpoint.accepts_handovers) endpoint.stream.close_stream();
}

bool SessionEndpoints::may_report_end(const SessionEndpoint& endpoint) const {
  return endpoint.has_left_session && desktop_ != nullptr && endpoint.stream.may_join_endpoint(desktop_->stream) &&
         desktop_->stream.may_join_endpoint(endpoint.stream) &&
         !context_.core.get_policy().check_claims(endpoint.stream.get_claims()).refusal;
}

void SessionEndpoints::detach_desktop(CloseReason reason, Timestamp now) {
  const bool ends_session = reason == CloseReason::session_closed || reason == CloseReason::session_revoked ||
                            (reason == CloseReason::session_ended && client_ != nullptr && is_client_ended());
  if (client_ != nullptr && (observer_.is_active() || ends_session || reason == CloseReason::session_moved)) {
    client_->state = AttachmentState::closing;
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

void SessionEndpoints::detach_client(CloseReason reason, Role closing_role, Timestamp now) {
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

void SessionEndpoints::maintain_endpoints(Timestamp now) {
  if (desktop_ != nullptr && desktop_->close_time != kNever &&
      (now >= desktop_->close_time || observer_.is_settled())) {
    close_endpoint(*desktop_, CloseReason::session_closed, now);
  }
  maintenance_time_ = kNever;
  for (const auto& endpoint : endpoints_) {
    endpoint->stream.poll_receipt(now);
    if (now >= endpoint->close_time) endpoint->stream.close_stream();
    if (!endpoint->stream.is_open()) continue;
    const bool is_draining = endpoint.get() == desktop_ && endpoint->close_time != kNever;
    maintenance_time_ = std::min({maintenance_time_, endpoint->stream.get_receipt_poll_time(),
                                  is_draining ? now + kQueueDrainPollInterval : endpoint->close_time});
  }
  endpoints_.erase(
      std::ranges::remove(endpoints_, false, [](const auto& endpoint) { return endpoint->stream.is_open(); }).begin(),
      endpoints_.end());
}

void SessionEndpoints::check_access(Timestamp now) {
  // Closing the desktop also closes its client, whose resumption token only its own check withdraws.
  std::vector<std::pair<SessionEndpoint*, CloseReason>> refusals;
  for (const auto& endpoint : endpoints_) {
    if (endpoint->state == AttachmentState::closing) continue;
    if (const auto refusal = endpoint->stream.check_access(now)) refusals.emplace_back(endpoint.get(), *refusal);
  }
  for (const auto& [endpoint, reason] : refusals) {
    if (endpoint->state != AttachmentState::closing) close_endpoint(*endpoint, reason, now);
  }
  close_ended_endpoints(now);
}

void SessionEndpoints::defer_message(const DeferredMessage& message, Timestamp now) {
  if (!desktop_->stream.admit_message(EndToEndChannel::control, message.payload.size(), now)) return;
  context_.deferred_messages.store_message(desktop_->stream.get_claims(), message);
  for (const auto& endpoint : endpoints_) {
    if (endpoint->has_left_session || endpoint.get() == client_) send_deferred_message(*endpoint);
  }
}

void SessionEndpoints::send_deferred_message(SessionEndpoint& endpoint) {
  if (endpoint.stream.get_claims().role != Role::client || !endpoint.stream.is_open()) return;
  const auto payload =
      context_.deferred_messages.find_payload(endpoint.stream.get_claims(), endpoint.stream.get_instance_id());
  if (payload) endpoint.stream.send_common_message(EndToEndMessage{EndToEndChannel::reliable, *payload});
}

void SessionEndpoints::send_membership() {
  for (const auto& endpoint : endpoints_) {
    if (endpoint->state == AttachmentState::attached) endpoint->stream.send_membership();
  }
}

SessionStatus SessionEndpoints::get_status() const {
  const EndpointStream& stream = (desktop_ != nullptr ? desktop_ : endpoints_.front().get())->stream;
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

WireRate SessionEndpoints::get_max_rate() const {
  return std::min(desktop_->stream.get_claims().max_rate.value_or(kUnlimitedRate),
                  client_->stream.get_claims().max_rate.value_or(kUnlimitedRate));
}

}  // namespace vuora
