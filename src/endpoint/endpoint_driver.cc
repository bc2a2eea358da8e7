#include "endpoint/endpoint_driver.h"

#include <algorithm>

#include <boost/container/small_vector.hpp>
#include <utility>

#include "platform/io/clock.h"

namespace vuora {

EndpointDriver::EndpointDriver(ConnectionEnvironment& environment, EndpointTimerQueue& timers,
                               const EndpointLoop::EndpointFactory& create_endpoint, ConnectionOptions options)
    : environment_(environment),
      timers_(timers),
      options_(std::move(options)),
      endpoint_(create_endpoint(*this, get_monotonic_time())),
      timer_(timers.emplace(endpoint_->get_next_timeout(), this)) {
  if (endpoint_->is_closed()) release_connections_and_timer();
}

EndpointDriver::~EndpointDriver() { release_connections_and_timer(); }

void EndpointDriver::fire_timer() {
  // The timeout may close a connection, and a tunnelled datagram in its socket would then count as lost. A delivery may
  // change `connections_`.
  const boost::container::small_vector<std::pair<ConnectionHandle, std::shared_ptr<SocketConnection>>, 4> connections(
      connections_.begin(), connections_.end());
  for (const auto& [connection_handle, connection] : connections) connection->read_tunnel();
  endpoint_->handle_timeout(get_monotonic_time());
  update_timer();
}

void EndpointDriver::open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                                     DialRequest request) {
  connections_.emplace(connection_handle, open_socket_connection(environment_, *this, connection_handle,
                                                                 options_.apply_override(address), token, request));
}

void EndpointDriver::prefetch_addresses(std::span<const std::string> addresses) {
  prefetch_ = start_address_prefetch(environment_.context, options_, addresses);
}

bool EndpointDriver::needs_min_segment_size(const std::string& address) const {
  return has_met_mtu_black_hole_ || std::ranges::any_of(connections_, [&](const auto& entry) {
           return entry.second->get_address() == address && entry.second->suspects_mtu_black_hole();
         });
}

bool EndpointDriver::is_mtu_black_hole_confirmed(const SocketConnection& stalled) const {
  const auto is_replacement = [&](const auto& entry) {
    const SocketConnection& other = *entry.second;
    return &other != &stalled && other.get_address() == stalled.get_address() && !other.get_dial_error();
  };
  // A handshake is suspect only if the gateway's kernel has not acknowledged it.
  return stalled.suspects_mtu_black_hole() &&
         (stalled.get_dial_error() || std::ranges::any_of(connections_, is_replacement));
}

void EndpointDriver::close_connection(ConnectionHandle connection_handle) {
  if (SocketConnection* connection = find_connection(connection_handle)) {
    if (is_mtu_black_hole_confirmed(*connection)) has_met_mtu_black_hole_ = true;
    connection->close_connection();
  }
  connections_.erase(connection_handle);
}

void EndpointDriver::send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) {
  environment_.prepare_send();
  if (SocketConnection* connection = find_connection(connection_handle))
    connection->send_stream_message(message, payload);
}

std::optional<ConnectionError> EndpointDriver::get_dial_error(ConnectionHandle connection_handle) const {
  const SocketConnection* connection = find_connection(connection_handle);
  return connection != nullptr ? connection->get_dial_error() : std::nullopt;
}

bool EndpointDriver::is_dial_queued(ConnectionHandle connection_handle) const {
  return EndpointIo::is_dial_queued(connection_handle) &&
         !find_connection(connection_handle)->suspects_mtu_black_hole();
}

std::size_t EndpointDriver::get_unsent_size(ConnectionHandle connection_handle) const {
  const SocketConnection* connection = find_connection(connection_handle);
  return connection != nullptr ? connection->get_unsent_size() : 0;
}

std::optional<std::uint32_t> EndpointDriver::read_final_drop_count(ConnectionHandle connection_handle) const {
  const SocketConnection* connection = find_connection(connection_handle);
  return connection != nullptr ? connection->read_final_drop_count() : std::nullopt;
}

Duration EndpointDriver::get_stream_silence(ConnectionHandle connection_handle) const {
  const SocketConnection* connection = find_connection(connection_handle);
  return connection != nullptr ? connection->get_stream_silence() : Duration{};
}

void EndpointDriver::send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) {
  environment_.prepare_send();
  if (SocketConnection* connection = find_connection(connection_handle))
    connection->send_datagram(datagram, is_tunnelled);
}

void EndpointDriver::update_timer() {
  if (endpoint_->is_closed()) {
    release_connections_and_timer();
    return;
  }
  const Timestamp timeout = endpoint_->get_next_timeout();
  if (timeout == timer_->first) return;
  timer_update_time_ = get_monotonic_time();
  auto node = timers_.extract(timer_);
  node.key() = timeout;
  timer_ = timers_.insert(std::move(node));
}

void EndpointDriver::handle_connection_failure(ConnectionHandle connection_handle, ConnectionError error) {
  endpoint_->handle_connection_failed(connection_handle, error, get_monotonic_time());
  update_timer();
}

SocketConnection* EndpointDriver::find_connection(ConnectionHandle connection_handle) const {
  const auto entry = connections_.find(connection_handle);
  return entry != connections_.end() ? entry->second.get() : nullptr;
}

void EndpointDriver::release_connections_and_timer() {
  for (const auto& [connection_handle, connection] : std::exchange(connections_, {})) connection->close_connection();
  if (timer_ != timers_.end()) timers_.erase(std::exchange(timer_, timers_.end()));
}

}  // namespace vuora
