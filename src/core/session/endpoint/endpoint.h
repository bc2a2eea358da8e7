#pragma once

#include <string>

#include "core/protocol/token.h"
#include "core/transport/datagram_arrival.h"

namespace vuora {

/// Names one connection attempt of one endpoint. The endpoint chooses it and never reuses it.
using LinkId = std::uint64_t;

/// The outputs of an Endpoint. The event loop implements them with sockets, and the simulator in memory.
/// No method calls back into the endpoint.
class EndpointIo {
 public:
  virtual ~EndpointIo() = default;

  /// Connects to `address` (host:port) and runs the handshake. For a client it also opens a UDP socket to `address`.
  /// There is no timeout: the endpoint closes a link that takes too long.
  virtual void open_link(LinkId link_id, const std::string& address, const Token& token) = 0;
  /// Resolves the host names of `addresses` in the background and in order, so that a later open_link to one of them
  /// does not wait for DNS. Replaces the previous list.
  virtual void prefetch_addresses(std::span<const std::string> /*addresses*/) {}
  /// Closes the link after the messages sent so far. The endpoint gets no further event for it.
  virtual void close_link(LinkId link_id) = 0;
  /// Sends one record whose plaintext is `message` followed by `payload`.
  virtual void send_stream_message(LinkId link_id, ByteView message, ByteView payload) = 0;
  /// Returns the stream bytes that the kernel has not accepted yet.
  [[nodiscard]] virtual std::size_t get_unsent_size(LinkId link_id) const = 0;
  virtual void send_datagram(LinkId link_id, ByteView datagram, bool is_tunnelled) = 0;
};

VUORA_ENUM(LinkError, unreachable, authentication_failed, version_mismatch, connection_closed, name_not_resolved,
           connect_timeout, handshake_timeout, proxy_invalid, proxy_unreachable, proxy_authentication_failed,
           proxy_refused, proxy_timeout);

/// Only a desktop whose client has yet to confirm its last frames takes more than about 2 s.
inline constexpr Duration kMaxCloseDuration = 10s;

/// A desktop or a client, as its driver sees it. Sans-I/O and not thread-safe.
/// The driver reads get_next_timeout again after every call. An early handle_timeout is harmless.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  virtual void handle_link_opened(LinkId link_id, const ChannelSecrets& datagram_secrets, Timestamp now) = 0;
  /// The link's stream is gone, whether or not it had opened. Its datagrams are delivered until close_link.
  virtual void handle_link_failed(LinkId link_id, LinkError error, Timestamp now) = 0;
  /// The link is slow to open, and `error` names the step that has not completed. The attempt continues.
  virtual void handle_link_stalled(LinkId /*link_id*/, LinkError /*error*/, Timestamp /*now*/) {}
  virtual void handle_stream_message(LinkId link_id, ByteView message, Timestamp now) = 0;
  virtual void handle_datagram(LinkId link_id, const DatagramArrival& arrival, Timestamp now) = 0;

  [[nodiscard]] virtual Timestamp get_next_timeout() const = 0;
  virtual void handle_timeout(Timestamp now) = 0;

  /// Starts an orderly close, which settles frame outcomes and ledger records. is_closed is true within
  /// kMaxCloseDuration.
  virtual void close_session(Timestamp now) = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;
};

}  // namespace vuora
