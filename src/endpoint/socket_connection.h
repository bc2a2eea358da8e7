#pragma once

#include "endpoint/dial.h"

namespace vuora {

/// What the connections of one loop share. It outlives them.
struct ConnectionEnvironment {
  boost::asio::io_context& context;
  BufferPool& pool;
  MutableByteView stream_scratch;
  std::size_t closing_connection_count = 0;  // Closed connections that are still sending their last messages.
  Duration max_read_delay{};  // The longest wait of a datagram in its socket, since the loop reset this value.
  /// The arrival of the first datagram that the latest ready socket had. Sockets are read in the order in which they
  /// became ready, so no earlier input is unread.
  Timestamp read_position = Timestamp::min();
  std::function<void()> prepare_send = [] {};                        // See EndpointLoop::set_send_handler.
  std::function<void(const std::string&, ByteView)> handle_discard;  // See EndpointLoop::set_discard_handler.
};

/// The endpoint that a connection reports to.
class ConnectionOwner {
 public:
  virtual ~ConnectionOwner() = default;

  [[nodiscard]] virtual Endpoint& get_endpoint() = 0;
  [[nodiscard]] virtual const ConnectionOptions& get_options() const = 0;
  /// Returns whether a new connection to `address` must avoid an MTU black hole.
  [[nodiscard]] virtual bool needs_min_segment_size(const std::string& address) const = 0;
  /// Called after the connection has delivered events to the endpoint.
  virtual void update_timer() = 0;
  /// Closes the connection and tells the endpoint.
  virtual void handle_connection_failure(ConnectionHandle connection_handle, ConnectionError error) = 0;
};

/// One connection to a gateway: the dial, the record stream and the UDP socket.
/// The methods have the contracts of their namesakes in EndpointIo.
class SocketConnection {
 public:
  virtual ~SocketConnection() = default;

  virtual void send_stream_message(ByteView message, ByteView payload) = 0;
  virtual void send_datagram(ByteView datagram, bool is_tunnelled) = 0;
  [[nodiscard]] virtual std::size_t get_unsent_size() const = 0;
  [[nodiscard]] virtual Duration get_stream_silence() const = 0;
  [[nodiscard]] virtual std::optional<std::uint32_t> read_final_drop_count() const = 0;
  [[nodiscard]] virtual std::optional<ConnectionError> get_dial_error() const = 0;
  [[nodiscard]] virtual const std::string& get_address() const = 0;
  /// Returns whether the stream is stalled as it would be if its path dropped large segments without ICMP.
  [[nodiscard]] virtual bool suspects_mtu_black_hole() const = 0;
  /// The connection no longer uses its owner, and keeps itself alive until its last messages are sent.
  virtual void close_connection() = 0;
  /// Delivers the tunnelled datagrams that have arrived, with the records around them.
  virtual void read_tunnel() = 0;
};

[[nodiscard]] std::shared_ptr<SocketConnection> open_socket_connection(ConnectionEnvironment& environment,
                                                                       ConnectionOwner& owner,
                                                                       ConnectionHandle connection_handle,
                                                                       const std::string& address, const Token& token,
                                                                       DialRequest request);

}  // namespace vuora
