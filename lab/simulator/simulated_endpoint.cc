#include "lab/simulator/simulated_endpoint.h"

#include <algorithm>

#include "core/protocol/codec.h"

namespace vuora {

SimulatedEndpoint::SimulatedEndpoint(SimulatedProcess& process, Workload& workload, Role role,
                                     const SessionPlan& session)
    : process_(process),
      network_(process.get_context().network),
      role_(role),

      timer_(process.get_context().clock, [this] { handle_timer(); }),
      spin_detector_(get_enum_name(role), session.session_id),
      endpoint_(workload.create_endpoint(session, *this, process.get_local_time())) {
  update_timer();
}

void SimulatedEndpoint::handle_packet(const ReceivedPacket& packet) {
  const auto connection = std::ranges::find(connections_, packet.header.flow_id,
                                            [](const Connection& candidate) { return candidate.header.flow_id; });
  if (connection == connections_.end()) {
    network_.drop_packet(packet.header, packet.bytes);
    return;
  }
  const ConnectionHandle connection_handle = connection->connection_handle;
  const Timestamp now = process_.get_local_time();
  switch (packet.header.kind) {
    case PacketKind::datagrams:
      packet.visit_datagrams(get_route(false), [&](const DatagramArrival& arrival) {
        if (find_connection(connection_handle) != nullptr) endpoint_->handle_datagram(connection_handle, arrival, now);
      });
      break;
    case PacketKind::stream_open:
      connection->is_connected = true;
      network_.write_stream(connection->header, StreamContent::hello,
                            Encoder().encode_message(std::exchange(connection->hello, {})));
      break;
    case PacketKind::stream_data:
      handle_stream_data(*connection, packet);
      break;
    case PacketKind::stream_close: {
      const ConnectionError error =
          connection->is_connected ? ConnectionError::connection_closed : ConnectionError::unreachable;
      connection->key_time = kNever;
      endpoint_->handle_connection_failed(connection_handle, error, now);
      break;
    }
  }
  update_timer();
}

void SimulatedEndpoint::update_timer() { timer_.set_expiry(get_next_timeout()); }

Timestamp SimulatedEndpoint::get_next_timeout() const {
  Timestamp timeout = process_.to_virtual_time(endpoint_->get_next_timeout());
  for (const Connection& connection : connections_) timeout = std::min(timeout, connection.key_time);
  return std::max(timeout, process_.get_context().clock.get_time());
}

void SimulatedEndpoint::reset_connections() {
  while (!connections_.empty()) close_connection(connections_.back().connection_handle);
}

void SimulatedEndpoint::open_connection(ConnectionHandle connection_handle, const std::string& address,
                                        const Token& token, DialRequest request) {
  const PacketHeader header{
      .direction = Direction::to_gateway,
      .peer_role = role_,
      .gateway = static_cast<GatewayId>(std::stoul(address)),
      .session_id = token.claims.session_id,
      .flow_id = network_.allocate_flow_id(process_.get_context().scenario.sessions[token.claims.session_id])};
  connections_.push_back(
      {.connection_handle = connection_handle, .header = header, .hello = {format_token(token), request}});
  network_.open_stream(header);
}

std::optional<ConnectionError> SimulatedEndpoint::get_dial_error(ConnectionHandle connection_handle) const {
  const Connection* connection = find_connection(connection_handle);
  if (connection == nullptr || connection->has_opened) return std::nullopt;
  return connection->is_connected ? ConnectionError::handshake_timeout : ConnectionError::connect_timeout;
}

void SimulatedEndpoint::close_connection(ConnectionHandle connection_handle) {
  if (const Connection* connection = find_connection(connection_handle)) network_.close_stream(connection->header);
  remove_connection(connection_handle);
}

void SimulatedEndpoint::send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) {
  if (const Connection* connection = find_connection(connection_handle)) {
    network_.write_stream(connection->header, StreamContent::message, message, payload);
  }
}

std::size_t SimulatedEndpoint::get_unsent_size(ConnectionHandle connection_handle) const {
  const Connection* connection = find_connection(connection_handle);
  return connection == nullptr ? 0 : network_.get_unsent_size(connection->header);
}

std::optional<std::uint32_t> SimulatedEndpoint::read_final_drop_count(ConnectionHandle connection_handle) const {
  const Connection* connection = find_connection(connection_handle);
  if (connection == nullptr || process_.has_buffered_packets()) return std::nullopt;
  return process_.get_drop_count(connection->header);
}

void SimulatedEndpoint::send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) {
  const Connection* connection = find_connection(connection_handle);
  if (connection == nullptr) return;
  if (is_tunnelled) {
    network_.write_stream(connection->header, StreamContent::datagram, datagram);
  } else {
    network_.send_datagrams(connection->header, datagram);
  }
}

const SimulatedEndpoint::Connection* SimulatedEndpoint::find_connection(ConnectionHandle connection_handle) const {
  const auto connection = std::ranges::find(connections_, connection_handle, &Connection::connection_handle);
  return connection == connections_.end() ? nullptr : &*connection;
}

void SimulatedEndpoint::remove_connection(ConnectionHandle connection_handle) {
  std::erase_if(connections_,
                [&](const Connection& connection) { return connection.connection_handle == connection_handle; });
}

Route SimulatedEndpoint::get_route(bool is_tunnelled) const {
  return {.address = {.ip_version = process_.get_context().scenario.cluster.ip_version}, .is_tunnelled = is_tunnelled};
}

void SimulatedEndpoint::handle_stream_data(Connection& connection, const ReceivedPacket& packet) {
  const Timestamp now = process_.get_local_time();
  const auto [content, body] = parse_stream_packet(packet.bytes);
  if (content == StreamContent::message) {
    endpoint_->handle_stream_message(connection.connection_handle, body, now);
  } else if (content == StreamContent::datagram) {
    endpoint_->handle_datagram(
        connection.connection_handle,
        {.bytes = body, .route = get_route(true), .arrival_time = now, .socket_drop_count = packet.socket_drop_count},
        now);
  } else if (content == StreamContent::refusal) {
    endpoint_->handle_connection_refused(connection.connection_handle,
                                         Decoder(body).decode_value<DialRefusal>().value(), now);
  } else {
    connection.key_time = process_.reserve_handshake_time();
    finish_due_handshakes();
  }
}

void SimulatedEndpoint::finish_due_handshakes() {
  const auto is_due = [now = process_.get_context().clock.get_time()](const Connection& connection) {
    return connection.key_time <= now;
  };
  for (auto connection = std::ranges::find_if(connections_, is_due); connection != connections_.end();
       connection = std::ranges::find_if(connections_, is_due)) {
    connection->key_time = kNever;
    connection->has_opened = true;
    network_.write_stream(connection->header, StreamContent::finished);
    endpoint_->handle_connection_opened(connection->connection_handle, network_.derive_secrets(connection->header),
                                        process_.get_local_time());
  }
}

void SimulatedEndpoint::handle_timer() {
  if (process_.is_paused()) return;
  finish_due_handshakes();
  endpoint_->handle_timeout(process_.get_local_time());
  timer_.set_expiry(spin_detector_.check_timeout(get_next_timeout(), process_.get_context().clock.get_time()));
}

}  // namespace vuora
