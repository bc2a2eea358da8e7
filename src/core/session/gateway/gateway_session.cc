#include "core/session/gateway/gateway_session.h"

#include "core/base/overloaded.h"

namespace vuora {
namespace {

constexpr Duration kPeriodicCheckInterval = 1s;

/// Excludes a frame's body. It holds the largest LedgerHandover, whose decoded lists are ten times their encoding.
constexpr std::size_t kMaxDecodedSize = 16'384;

/// A client sends a few thousand a second at most. The burst covers the backlog of a stall.
constexpr double kMaxClientDatagramsPerSecond = 20'000;
constexpr Duration kClientDatagramBurstDuration = 1s;

}  // namespace

GatewaySession::GatewaySession(ShardContext& context, SessionId session_id, FlowId flow_id, Timestamp now)
    : context_(context),
      periodic_check_time_(now + Duration{context.random() % kPeriodicCheckInterval.count()}),
      datagram_bucket_(WireRate{kMaxClientDatagramsPerSecond}, kClientDatagramBurstDuration, now),
      control_(context, &endpoints_, now),
      endpoints_(context, control_, session_id, flow_id, now),
      sender_(context, endpoints_, now),
      forwarder_(context, endpoints_, now) {}

void GatewaySession::handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now) {
  SessionEndpoint& endpoint = endpoints_.get_endpoint(stream_id);
  if (!endpoint.stream.is_open()) return;
  if (DesktopChannel* const channel = endpoint.stream.get_desktop_channel()) {
    const ByteView bytes = channel->get_channel().handle_record(message.get_bytes());
    deliver_desktop_messages(endpoint, std::move(message), bytes, now);
    return;
  }
  endpoint.stream.record_activity(now);
  if (!handle_client_message(endpoint, message.get_bytes(), now)) reject_endpoint(endpoint, now);
}

std::optional<StreamId> GatewaySession::handle_ingest_datagram(const DatagramArrival& arrival, Timestamp now) {
  SessionEndpoint* const endpoint = endpoints_.get_desktop();
  const std::optional<ByteView> message = endpoint != nullptr && endpoint->stream.is_open()
                                              ? endpoint->stream.get_desktop_channel()->handle_datagram(arrival)
                                              : std::nullopt;
  if (!message) {
    context_.count_rejection(endpoint != nullptr ? Rejection::invalid_datagram : Rejection::unknown_session);
    return std::nullopt;
  }
  PooledBuffer storage = message->empty() ? PooledBuffer{} : context_.pool.copy_bytes(*message);
  const ByteView bytes = storage.get_bytes();
  deliver_desktop_messages(*endpoint, std::move(storage), bytes, now);
  control_.record_datagram(arrival.route.address, now);
  return endpoint->stream.get_id();
}

void GatewaySession::deliver_desktop_messages(SessionEndpoint& endpoint, PooledBuffer storage, ByteView message,
                                              Timestamp now) {
  IngestChannel& channel = endpoint.stream.get_desktop_channel()->get_channel();
  while (endpoint.stream.is_open()) {
    if (!message.empty()) {
      endpoint.stream.record_activity(now);
      if (!handle_desktop_message(endpoint, std::move(storage), message, now)) reject_endpoint(endpoint, now);
    }
    const std::optional<ByteVector> held_message = channel.take_message();
    if (!held_message) break;
    storage = context_.pool.copy_bytes(*held_message);
    message = storage.get_bytes();
  }
  if (channel.has_failed()) reject_endpoint(endpoint, now);
}

void GatewaySession::reject_endpoint(SessionEndpoint& endpoint, Timestamp now) {
  context_.count_rejection(Rejection::invalid_stream_message);
  endpoints_.close_endpoint(endpoint, CloseReason::protocol_error, now);
}

template <typename Variant>
bool GatewaySession::handle_common_message(SessionEndpoint& endpoint, const Variant& message, std::size_t size,
                                           Timestamp now) {
  const auto* end_to_end_message = std::get_if<EndToEndMessage>(&message);
  if (endpoint.state == AttachmentState::closing &&
      !(endpoint.accepts_handovers && std::holds_alternative<LedgerHandover>(message)) &&
      !(end_to_end_message != nullptr && end_to_end_message->channel == EndToEndChannel::reliable &&
        endpoints_.may_report_end(endpoint))) {
    return true;
  }
  if (std::holds_alternative<UnknownMessage>(message)) return true;
  if (std::holds_alternative<Hello>(message) != (endpoint.state == AttachmentState::awaiting_hello)) return false;
  if (end_to_end_message != nullptr) return forwarder_.forward_message(endpoint, *end_to_end_message, get_flow(), now);
  endpoints_.request_maintenance(now);
  const auto is_admitted = [&] { return endpoint.stream.admit_message(EndToEndChannel::control, size, now); };
  std::visit(Overloaded{[&](const Hello& hello) {
                          endpoints_.attach_endpoint(endpoint, hello, now);
                          relay_.handle_attachment(now);
                        },
                        [&](const Close& request) { endpoints_.handle_close_request(endpoint, request.reason, now); },
                        [&](const TokenRenewal& renewal) {
                          if (is_admitted()) endpoint.stream.handle_renewal(renewal);
                        },
                        [&](const LedgerHandover& handover) {
                          if (is_admitted()) endpoint.stream.handle_handover(handover, now);
                        },
                        [&](const ReferralRequest& request) {
                          if (is_admitted())
                            endpoint.stream.send_common_message(
                                context_.core.get_fleet().refer_session(endpoint.stream.get_claims(), request, now));
                        },
                        [&](const AddressRequest& request) {
                          if (is_admitted())
                            endpoint.stream.send_common_message(context_.core.get_fleet().find_addresses(request));
                        },
                        [](const auto&) {}},
             message);
  return true;
}

bool GatewaySession::handle_desktop_message(SessionEndpoint& endpoint, PooledBuffer record, ByteView bytes,
                                            Timestamp now) {
  const std::size_t size = bytes.size();
  const std::size_t head_size = std::min(size, kMaxDecodedSize);
  Decoder decoder(bytes.first(head_size));
  const std::optional<DesktopToGateway> message = decoder.decode_value<DesktopToGateway>();
  if (!message) return false;
  if (&endpoint != endpoints_.get_desktop()) return handle_common_message(endpoint, *message, size, now);
  const ByteView body = bytes.subspan(head_size - decoder.get_remaining_bytes().size());
  VideoFlow* const flow = get_flow();
  ClientConnection* const connection = endpoints_.get_connection();
  bool is_valid = true;
  const auto handle_cursor = [&](const CursorUpdate& update) {
    is_valid = is_valid && update.payload.size() <= kMaxMessagePayloadSize;
    if (is_valid && flow != nullptr) flow->handle_cursor(update, now);
  };
  // Without a flow, the desktop has not yet learned that its client left.
  std::visit(Overloaded{[&](const FrameHeader& header) {
                          if (connection != nullptr) connection->get_path().prefetch_next_frame();
                          control_.handle_heartbeat(header.heartbeat, now);
                          if (!control_.saves_updates()) coalesce_timers(now);
                          // The cursor's payload points into `record`.
                          if (header.cursor) handle_cursor(*header.cursor);
                          if (flow != nullptr) {
                            is_valid = is_valid && flow->handle_frame(std::move(record), body, now);
                          } else if (const auto descriptor = Decoder(body).decode_value<FrameDescriptor>()) {
                            control_.refuse_frame(descriptor->index);
                          }
                        },
                        [&](const FrameOffer& offer) {
                          if (flow == nullptr) control_.refuse_frame(offer.descriptor.index);
                          is_valid = flow == nullptr || flow->handle_offer(offer, now);
                        },
                        [&](const CursorUpdate& update) {
                          handle_cursor(update);
                          if (!control_.saves_updates()) coalesce_timers(now);
                        },
                        [&](const LossNotice& notice) {
                          if (flow != nullptr) flow->handle_desktop_loss(notice, now);
                        },
                        [&](const OpenMonitors& monitors) {
                          if (flow != nullptr) flow->handle_open_monitors(monitors, now);
                        },
                        [&](const DesktopHeartbeat& heartbeat) { control_.handle_heartbeat(heartbeat, now); },
                        [&](const ReservationRequest& request) { control_.reserve_slot(request, now); },
                        [&](const Activate& request) { control_.activate_flow(request, now); },
                        [&](const ObserverRefusal& refusal) { relay_.handle_refusal(refusal, now); },
                        [&](const SuspendFlow& request) {
                          if (flow != nullptr) flow->suspend_flow(request, now);
                        },
                        [&](const ConfirmReroute& confirmation) { control_.confirm_reroute(confirmation); },
                        [&](const DeferredMessage& deferred) { endpoints_.defer_message(deferred, now); },
                        [&](const DetachClient& request) {
                          if (connection != nullptr &&
                              connection->get_gateway_record().identity.connection_id == request.connection_id) {
                            endpoints_.close_endpoint(*endpoints_.get_client(), request.reason, now);
                          }
                        },
                        [&](const auto&) { is_valid = handle_common_message(endpoint, *message, size, now); }},
             *message);
  return is_valid;
}

bool GatewaySession::handle_client_message(SessionEndpoint& endpoint, ByteView record, Timestamp now) {
  const std::optional<ClientToGateway> message = Decoder(record).decode_value<ClientToGateway>();
  if (!message) return false;
  if (const auto* receipt = std::get_if<CheckpointReceipt>(&*message); receipt != nullptr && endpoint.connection) {
    endpoint.connection->get_replication_window().acknowledge_count(receipt->sent_count);
    return true;
  }
  const auto* client_record = std::get_if<ClientRecord>(&*message);
  if (client_record == nullptr || !endpoint.connection)
    return handle_common_message(endpoint, *message, record.size(), now);
  endpoint.connection->handle_client_record(*client_record);
  return true;
}

void GatewaySession::handle_datagram(const DatagramArrival& arrival, Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  if (connection == nullptr) {
    context_.count_rejection(Rejection::unknown_session);
    return;
  }
  const bool was_attached = connection->is_attached();
  const std::optional<ByteView> messages =
      now >= datagram_bucket_.get_ready_time() ? connection->get_path().handle_datagram(arrival, now) : std::nullopt;
  if (!messages) {
    context_.count_rejection(Rejection::invalid_datagram);
    return;
  }
  datagram_bucket_.charge_bytes(WireBytes{1}, now);  // A forged datagram must not use up the client's limit.
  endpoints_.get_client()->stream.record_activity(now);
  bool is_valid = true;
  for (Decoder decoder(*messages); is_valid && !decoder.get_remaining_bytes().empty();) {
    const std::optional<ClientDatagramMessage> message = decoder.decode_value<ClientDatagramMessage>();
    is_valid = message.has_value();
    if (!message) break;
    std::visit(
        Overloaded{[&](const ClientStatus& status) { connection->handle_status(status, arrival.arrival_time, now); },
                   [&](const EndToEndMessage& end_to_end_message) {
                     is_valid =
                         forwarder_.forward_message(*endpoints_.get_client(), end_to_end_message, get_flow(), now);
                   },
                   [&](const ClientRecord& record) { connection->handle_client_record(record); },
                   [](UnknownMessage /*message*/) {}},
        *message);
  }
  if (!is_valid) context_.count_rejection(Rejection::invalid_datagram);
  if (VideoFlow* const flow = get_flow()) flow->handle_client_status(now);
  if (!was_attached && connection->is_attached()) control_.request_update(now);
}

void GatewaySession::coalesce_timers(Timestamp now) {
  if (get_flow() == nullptr) return;
  if (control_.get_update_time() <= now + kUpdateSlack) control_.request_update(now);
}

SessionSchedule GatewaySession::advance_session(Timestamp now) {
  if (now >= periodic_check_time_) run_periodic_checks(now);
  if (now >= endpoints_.get_maintenance_time()) endpoints_.maintain_endpoints(now);
  if (now >= relay_.get_poll_time()) relay_.poll_observer(now);
  if (ClientConnection* const connection = endpoints_.get_connection()) {
    connection->handle_timeout(now);
    if (connection->poll_client_checkpoint(now)) {
      endpoints_.get_client()->stream.send_checkpoint(connection->get_gateway_record());
    }
  }
  const Timestamp flow_time = get_flow() != nullptr ? get_flow()->advance_flow(now) : kNever;
  control_.poll_update(now);
  SessionSchedule schedule = sender_.compute_schedule(get_flow(), now);
  schedule.wake_time = std::min({schedule.wake_time, flow_time, periodic_check_time_, endpoints_.get_maintenance_time(),
                                 control_.get_update_time(), relay_.get_poll_time()});
  if (const SessionEndpoint* const desktop = endpoints_.get_desktop();
      desktop != nullptr && desktop->stream.is_open()) {
    DesktopChannel& channel = *desktop->stream.get_desktop_channel();
    if (now >= channel.get_next_timeout()) channel.get_channel().handle_timeout();
    schedule.wake_time = std::min(schedule.wake_time, channel.get_next_timeout());
  }
  return schedule;
}

void GatewaySession::run_periodic_checks(Timestamp now) {
  periodic_check_time_ = std::max(periodic_check_time_, now - kPeriodicCheckInterval / 2) + kPeriodicCheckInterval;
  endpoints_.check_access(now);
  endpoints_.send_membership();
  control_.update_account(now);
  if (VideoFlow* const flow = get_flow())
    flow->update_bottleneck(control_.has_stalled_stream(now), control_.has_lossy_stream(now), now);
  control_.request_move_if_needed(now);
}

void GatewaySession::commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time) {
  endpoints_.get_connection()->commit_burst(accepted_count, has_send_error, return_time);
  if (control_.saves_updates()) coalesce_timers(return_time);
}

SessionStatus GatewaySession::get_status() const {
  SessionStatus status = endpoints_.get_status();
  status.has_standby = control_.has_standby();
  if (const VideoFlow* const flow = get_flow()) flow->collect_status(status);
  return status;
}

void GatewaySession::prefetch_load_state() const {
  const VideoFlow* const flow = get_flow();
  if (flow == nullptr) return;
  prefetch_bytes(flow, sizeof(*flow) - sizeof(ReferenceTracker));
  ClientConnection& connection = *endpoints_.get_connection();
  prefetch_bytes(&connection.get_client_status(), sizeof(ClientStatus));
  prefetch_bytes(&connection.get_gateway_record(), sizeof(GatewayRecord));
  prefetch_bytes(&connection.get_path(), sizeof(PathSender));
}

void GatewaySession::list_hot_memory(SessionMemory& memory) const {
  memory.visit.add_prefix(*this, forwarder_);
  if (const SessionEndpoint* const desktop = endpoints_.get_desktop()) {
    desktop->stream.list_hot_memory(memory.visit);
    desktop->stream.get_desktop_channel()->list_hot_memory(memory);
  }
  if (const VideoFlow* const flow = get_flow()) flow->list_hot_memory(memory);
  if (endpoints_.get_client() == nullptr) return;
  endpoints_.get_client()->stream.list_hot_memory(memory.visit);
  endpoints_.get_connection()->list_hot_memory(memory);
}

}  // namespace vuora
