#pragma once

#include "endpoint/dial.h"

namespace vuora {

/// What the links of one loop share. It outlives them.
struct LinkEnvironment {
  boost::asio::io_context& context;
  BufferPool& pool;
  MutableByteView stream_scratch;
  std::size_t closing_link_count = 0;  // Closed links that are still sending their last messages.
  Duration max_read_delay{};           // The longest wait of a datagram in its socket, since the loop reset this value.
};

/// The endpoint that a link reports to.
class LinkOwner {
 public:
  virtual ~LinkOwner() = default;

  [[nodiscard]] virtual Endpoint& get_endpoint() = 0;
  [[nodiscard]] virtual const LinkOptions& get_options() const = 0;
  /// Called after the link has delivered events to the endpoint.
  virtual void update_timer() = 0;
  /// Closes the link and tells the endpoint.
  virtual void handle_link_failure(LinkId link_id, LinkError error) = 0;
};

/// One connection to a gateway: the dial, the record stream and a client's UDP socket.
/// The methods have the contracts of their namesakes in EndpointIo.
class SocketLink {
 public:
  virtual ~SocketLink() = default;

  virtual void send_stream_message(ByteView message, ByteView payload) = 0;
  virtual void send_datagram(ByteView datagram, bool is_tunnelled) = 0;
  [[nodiscard]] virtual std::size_t get_unsent_size() const = 0;
  /// The link no longer uses its owner, and keeps itself alive until its last messages are sent.
  virtual void close_link() = 0;
  /// Delivers the tunnelled datagrams that have arrived, with the records around them.
  virtual void read_tunnel() = 0;
};

[[nodiscard]] std::shared_ptr<SocketLink> open_socket_link(LinkEnvironment& environment, LinkOwner& owner,
                                                           LinkId link_id, const std::string& address,
                                                           const Token& token);

}  // namespace vuora
