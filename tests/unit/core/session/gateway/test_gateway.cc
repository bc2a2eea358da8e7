#include "core/session/gateway/test_gateway.h"

#include <stdexcept>

#include "core/transport/datagram_format.h"

namespace vuora {
namespace {

Route get_route(const TestEndpoint& endpoint) {
  return {.address = {.ip = {127, 0, 0, 1}, .port = 1}, .is_tunnelled = endpoint.is_tunnelled};
}

std::size_t get_header_size(const GatewayHeader& header) {
  return sizeof(header) + (is_fragment_type(header.get_type()) ? sizeof(FragmentHeader) : 0);
}

ByteVector open_datagram(AeadCipher& cipher, std::uint64_t nonce, std::size_t header_size, ByteView datagram) {
  ByteVector bytes(datagram.begin(), datagram.end() - kAeadTagSize);
  if (!cipher.open_message(nonce, datagram.first(header_size), datagram.subspan(header_size),
                           bytes.data() + header_size)) {
    throw std::logic_error("a datagram is not authentic");
  }
  return bytes;
}

ByteVector open_gateway_datagram(AeadCipher& cipher, ByteView datagram) {
  const auto header = load_header<GatewayHeader>(datagram);
  return open_datagram(cipher, header.nonce, get_header_size(header), datagram);
}

ByteVector seal_datagram(AeadCipher& cipher, std::uint64_t nonce, std::size_t header_size, ByteView bytes) {
  ByteVector datagram(bytes.size() + kAeadTagSize);
  std::copy_n(bytes.begin(), header_size, datagram.begin());
  cipher.seal_message(nonce, bytes.first(header_size), bytes.subspan(header_size), &datagram[header_size]);
  return datagram;
}

}  // namespace

void TestEndpoint::open_connection(ConnectionHandle connection_handle, const std::string& /*address*/,
                                   const Token& token, DialRequest /*request*/) {
  stream_id = stream_ids_[connection_handle] = gateway_.connections_.size();
  const auto serial = static_cast<std::uint8_t>(stream_id);
  const ChannelSecrets secrets{.send = {1, serial}, .receive = {2, serial}};
  gateway_.connections_.push_back(
      {.endpoint = this,
       .connection_handle = connection_handle,
       .claims = token.claims,
       .key_secret = gateway_.policy_.find_key(token.claims.key_id).value_or(ClusterKey{}).secret,
       .secrets = secrets,
       .uplink_cipher = {secrets.send, kDatagramKeyUpdateShift},
       .downconnection_cipher = {secrets.receive, kDatagramKeyUpdateShift}});
}

void TestEndpoint::close_connection(ConnectionHandle connection_handle) {
  gateway_.connections_[stream_ids_.at(connection_handle)].is_open_at_endpoint = false;
  gateway_.send_packet({.stream_id = stream_ids_.at(connection_handle), .is_stream_end = true});
}

void TestEndpoint::send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) {
  ByteVector bytes(message.begin(), message.end());
  bytes.insert(bytes.end(), payload.begin(), payload.end());
  gateway_.send_packet({.stream_id = stream_ids_.at(connection_handle), .bytes = std::move(bytes)});
}

void TestEndpoint::send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool /*is_tunnelled*/) {
  AeadCipher& cipher = gateway_.connections_[stream_ids_.at(connection_handle)].uplink_cipher;
  const auto header = load_header<ClientHeader>(datagram);
  if (header.type == DatagramType::ingest) {
    gateway_.route_ingest_datagram(stream_ids_.at(connection_handle), {datagram.begin(), datagram.end()});
    return;
  }
  gateway_.send_packet({.stream_id = stream_ids_.at(connection_handle),
                        .is_datagram = true,
                        .bytes = open_datagram(cipher, header.nonce, sizeof(header), datagram)});
}

void TestEndpoint::handle_frame_outcome(const FrameOutcome& outcome, Timestamp now) {
  if (!outcome.loss_reason && outcome.index < capture_times.size()) {
    frame_latencies.push_back(now - capture_times[outcome.index]);
  }
}

void TestSession::submit_frame(std::size_t size, Timestamp now) {
  client_endpoint.capture_times.push_back(now);
  const ByteVector payload(size);
  const bool is_keyframe = std::exchange(desktop_endpoint.has_keyframe_grant, false);
  desktop->submit_frame({.payload = payload, .capture_time = now, .is_keyframe = is_keyframe}, now);
}

TestGateway::TestGateway(const GatewayCoreConfig& config)
    : core_(config, policy_, ledger_, now_), shard_(core_, 0, *this, pool_, nullptr, 1 + config.gateway_id, now_) {}

TestSession& TestGateway::add_session() {
  const SessionId session_id = sessions_.size() + 1;
  return add_endpoints(
      {FakePolicy::create_token(session_id, Role::desktop), FakePolicy::create_token(session_id, Role::client)});
}

TestSession& TestGateway::add_endpoints(const std::vector<Token>& tokens) {
  TestSession& session = sessions_.emplace_back(*this);
  for (const Token& token : tokens) {
    const EndpointConfig config{.token = token, .gateways = {{0, "gateway:1", "gateway:2"}}, .seed = sessions_.size()};
    if (token.claims.role == Role::desktop) {
      session.desktop = create_desktop_session(config, {}, session.desktop_endpoint, session.desktop_endpoint, now_);
    } else {
      session.client = create_client_session(config, session.client_endpoint, pool_, session.client_endpoint, now_);
    }
  }
  session.desktop_endpoint.endpoint = session.desktop.get();
  session.client_endpoint.endpoint = session.client.get();
  return session;
}

void TestGateway::queue_packet(TestPacket packet) {
  if (packet.is_stream_end) {
    reset_stream(packet.stream_id);
  } else {
    packets_.push_back(std::move(packet));
  }
}

void TestGateway::run_step(Duration duration) {
  now_ += duration;
  const std::vector<StreamId> closing_stream_ids = std::exchange(closing_stream_ids_, {});
  accept_connections();
  for (TestPacket& packet : std::exchange(packets_, {})) {
    if (!filter_packet(packet)) continue;
    Connection& connection = connections_.at(packet.stream_id);
    if (packet.is_to_gateway && connection.is_open_at_gateway) deliver_to_gateway(connection, packet);
    if (!packet.is_to_gateway && connection.is_open_at_endpoint) deliver_to_endpoint(connection, packet);
  }
  for (auto& [stream_id, datagram] : std::exchange(desktop_datagrams_, {})) {
    const Connection& connection = connections_.at(stream_id);
    if (!connection.is_open_at_endpoint) continue;
    connection.endpoint->endpoint->handle_datagram(connection.connection_handle,
                                                   {.bytes = datagram, .arrival_time = now_}, now_);
  }
  for (const StreamId stream_id : closing_stream_ids) {
    Connection& connection = connections_.at(stream_id);
    if (std::exchange(connection.is_open_at_gateway, false)) shard_.handle_stream_closed(stream_id, now_);
    if (std::exchange(connection.is_open_at_endpoint, false)) {
      connection.endpoint->endpoint->handle_connection_failed(connection.connection_handle,
                                                              ConnectionError::connection_closed, now_);
    }
  }
  for (const TestSession& session : sessions_) {
    for (Endpoint* endpoint : {session.desktop_endpoint.endpoint, session.client_endpoint.endpoint}) {
      if (endpoint != nullptr && now_ >= endpoint->get_next_timeout()) endpoint->handle_timeout(now_);
    }
  }
  static_cast<void>(shard_.run_cycle(now_));
}

GatewayStatus TestGateway::get_status() const {
  GatewayStatus status;
  shard_.collect_status(status, now_);
  return status;
}

void TestGateway::accept_connections() {
  for (; accepted_count_ < connections_.size(); ++accepted_count_) {
    const Connection& connection = connections_[accepted_count_];
    shard_.handle_stream_opened(accepted_count_, connection.claims, connection.key_secret,
                                {connection.secrets.receive, connection.secrets.send}, now_);
    if (connection.is_open_at_endpoint) {
      connection.endpoint->endpoint->handle_connection_opened(connection.connection_handle, connection.secrets, now_);
    }
  }
}

void TestGateway::deliver_to_gateway(Connection& connection, TestPacket& packet) {
  if (!packet.is_datagram) {
    shard_.handle_stream_message(packet.stream_id, pool_.copy_bytes(packet.bytes), now_);
  } else if (packet.bytes.size() >= sizeof(ClientHeader)) {
    const std::uint32_t nonce = connection.uplink_nonce++;
    boost::endian::store_big_u32(&packet.bytes[offsetof(ClientHeader, nonce)], nonce);
    const ByteVector sealed = seal_datagram(connection.uplink_cipher, nonce, sizeof(ClientHeader), packet.bytes);
    ByteVector datagram(sealed.begin(), sealed.end());  // It is decrypted in place.
    shard_.handle_datagram({.bytes = datagram, .route = get_route(*connection.endpoint), .arrival_time = now_}, now_);
    observe_datagram(sealed);
  }
}

void TestGateway::deliver_to_endpoint(Connection& connection, TestPacket& packet) {
  Endpoint& endpoint = *connection.endpoint->endpoint;
  if (!packet.is_datagram) {
    endpoint.handle_stream_message(connection.connection_handle, packet.bytes, now_);
  } else if (packet.bytes.size() >= sizeof(GatewayHeader)) {
    const auto header = load_header<GatewayHeader>(packet.bytes);
    const std::size_t header_size = std::min(get_header_size(header), packet.bytes.size());
    ByteVector datagram = seal_datagram(connection.downconnection_cipher, header.nonce, header_size, packet.bytes);
    endpoint.handle_datagram(connection.connection_handle,
                             {.bytes = datagram, .route = get_route(*connection.endpoint), .arrival_time = now_}, now_);
  }
}

TestGateway::Connection& TestGateway::get_open_connection(StreamId stream_id) {
  Connection& connection = connections_.at(stream_id);
  if (!connection.is_open_at_gateway) throw std::logic_error("the shard used a closed stream");
  return connection;
}

Timestamp TestGateway::send_bursts(std::span<OutgoingBurst> bursts) {
  for (auto& [burst, stream_id, accepted_count, has_send_error] : bursts) {
    AeadCipher& cipher = get_open_connection(stream_id).downconnection_cipher;
    for (ByteView rest = burst.bytes; !rest.empty(); ++accepted_count) {
      const ByteView datagram = rest.first(std::min<std::size_t>(rest.size(), burst.segment_size));
      rest = rest.subspan(datagram.size());
      send_packet({.stream_id = stream_id,
                   .is_to_gateway = false,
                   .is_datagram = true,
                   .bytes = open_gateway_datagram(cipher, datagram)});
    }
  }
  return now_;
}

void TestGateway::send_stream_message(StreamId stream_id, ByteView message) {
  get_open_connection(stream_id);
  send_packet({.stream_id = stream_id, .is_to_gateway = false, .bytes = {message.begin(), message.end()}});
}

void TestGateway::close_stream(StreamId stream_id) {
  get_open_connection(stream_id).is_open_at_gateway = false;
  send_packet({.stream_id = stream_id, .is_to_gateway = false, .is_stream_end = true});
}

}  // namespace vuora
