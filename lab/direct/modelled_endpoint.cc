#include "lab/direct/modelled_endpoint.h"

#include "lab/direct/direct_network.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"

namespace vuora {

ModelledEndpoint::ModelledEndpoint(DirectNetwork& network, EndpointDriver& driver,
                                   const EndpointLoop::EndpointFactory& create_endpoint, Timestamp now)
    : network_(network), driver_(driver), endpoint_(create_endpoint(*this, now)) {}

void ModelledEndpoint::handle_connection_opened(ConnectionHandle handle, const ChannelSecrets& datagram_secrets,
                                                Timestamp now) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->handle_opening(datagram_secrets);
  } else if (!endpoint_->is_closed()) {
    endpoint_->handle_connection_opened(handle, datagram_secrets, now);
  }
}

void ModelledEndpoint::handle_connection_failed(ConnectionHandle handle, ConnectionError error, Timestamp now) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->handle_failure(error);
  } else if (!endpoint_->is_closed()) {
    endpoint_->handle_connection_failed(handle, error, now);
  }
}

void ModelledEndpoint::handle_connection_refused(ConnectionHandle handle, const DialRefusal& refusal, Timestamp now) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->handle_failure(refusal);
  } else if (!endpoint_->is_closed()) {
    endpoint_->handle_connection_refused(handle, refusal, now);
  }
}

void ModelledEndpoint::handle_stream_message(ConnectionHandle handle, ByteView message, Timestamp now) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->handle_stream_message(message);
  } else if (!endpoint_->is_closed()) {
    endpoint_->handle_stream_message(handle, message, now);
  }
}

void ModelledEndpoint::handle_datagram(ConnectionHandle handle, const DatagramArrival& arrival, Timestamp now) {
  ModelledConnection* connection = find_connection(handle);
  if (connection == nullptr) {
    if (!endpoint_->is_closed()) endpoint_->handle_datagram(handle, arrival, now);
  } else if (arrival.route.is_tunnelled) {
    connection->handle_tunnelled_datagram(arrival.bytes, now);
  } else {
    connection->handle_ingest_datagram(arrival.bytes);
  }
}

Timestamp ModelledEndpoint::get_next_timeout() const {
  if (!endpoint_->is_closed()) return endpoint_->get_next_timeout();
  if (is_finished_) return kNever;
  return linger_end_time_ == kNever || connections_.empty() ? Timestamp{} : linger_end_time_;
}

void ModelledEndpoint::handle_timeout(Timestamp now) {
  network_.deliver_overdue_packets(now);
  if (!endpoint_->is_closed()) {
    endpoint_->handle_timeout(get_monotonic_time());
  } else if (linger_end_time_ == kNever) {
    linger_end_time_ = now + kSocketLingerTimeout;
    for (const auto& [handle, connection] : connections_) connection->close_connection();
  } else if ((connections_.empty() || now >= linger_end_time_) && !std::exchange(is_finished_, true)) {
    network_.finish_endpoint();
  }
}

void ModelledEndpoint::close_session(Timestamp /*now*/) {
  is_stopped_ = true;
  for (const auto& [handle, connection] : connections_) connection->abandon_tunnelled_datagrams();
  connections_.clear();
}

void ModelledEndpoint::open_connection(ConnectionHandle handle, const std::string& address, const Token& token,
                                       DialRequest request) {
  const GatewayId gateway = network_.find_gateway(address);
  const DirectRoute& route = network_.get_config().routes[gateway];
  if (!route.is_modelled) {
    driver_.open_connection(handle, format_address(route.address), token, request);
    return;
  }
  const PacketHeader header{
      .peer_role = network_.get_config().role, .gateway = gateway, .session_id = token.claims.session_id};
  connections_.emplace(handle, std::make_unique<ModelledConnection>(network_, *this, handle, header, token, request));
}

std::optional<ConnectionError> ModelledEndpoint::get_dial_error(ConnectionHandle handle) const {
  const ModelledConnection* connection = find_connection(handle);
  return connection != nullptr ? connection->get_dial_error() : driver_.get_dial_error(handle);
}

void ModelledEndpoint::close_connection(ConnectionHandle handle) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->close_connection();
  } else {
    driver_.close_connection(handle);
  }
}

void ModelledEndpoint::send_stream_message(ConnectionHandle handle, ByteView message, ByteView payload) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->send_stream_message(message, payload);
  } else {
    driver_.send_stream_message(handle, message, payload);
  }
}

std::size_t ModelledEndpoint::get_unsent_size(ConnectionHandle handle) const {
  const ModelledConnection* connection = find_connection(handle);
  return driver_.get_unsent_size(handle) + (connection != nullptr ? connection->get_held_size() : 0);
}

void ModelledEndpoint::send_datagram(ConnectionHandle handle, ByteView datagram, bool is_tunnelled) {
  if (ModelledConnection* connection = find_connection(handle)) {
    connection->send_datagram(datagram, is_tunnelled);
  } else {
    driver_.send_datagram(handle, datagram, is_tunnelled);
  }
}

ModelledConnection* ModelledEndpoint::find_connection(ConnectionHandle handle) const {
  const auto entry = connections_.find(handle);
  return entry != connections_.end() ? entry->second.get() : nullptr;
}

}  // namespace vuora
