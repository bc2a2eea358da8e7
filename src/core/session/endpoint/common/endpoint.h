#pragma once

#include <string>

#include "core/protocol/admission.h"
#include "core/protocol/token.h"
#include "core/transport/datagram_arrival.h"

namespace vuora {

/// Names one connection attempt of one endpoint. The endpoint chooses it and never reuses it.
using ConnectionHandle = std::uint64_t;

VUORA_ENUM(ConnectionError, unreachable, authentication_failed, version_mismatch, connection_closed, name_not_resolved,
           connect_timeout, handshake_timeout, proxy_invalid, proxy_unreachable, proxy_authentication_failed,
           proxy_refused, proxy_timeout);

/// The outputs of an Endpoint. The event loop implements them with sockets, and the simulator in memory.
/// No method calls back into the endpoint.
class EndpointIo {
 public:
  virtual ~EndpointIo() = default;

  /// Connects to `address` (host:port) and runs the handshake. It also opens a UDP socket to `address`.
  /// There is no timeout: the endpoint closes a connection that takes too long.
  virtual void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                               DialRequest request) = 0;
  /// Resolves the host names of `addresses` in the background and in order, so that a later open_connection to one of
  /// them does not wait for DNS. Replaces the previous list.
  virtual void prefetch_addresses(std::span<const std::string> /*addresses*/) {}
  /// Returns the error that names the step for which a connection is waiting, unless it has opened.
  [[nodiscard]] virtual std::optional<ConnectionError> get_dial_error(ConnectionHandle /*connection_handle*/) const {
    return std::nullopt;
  }
  /// Returns whether the gateway's host has received the start of the handshake, and the gateway has yet to answer.
  [[nodiscard]] virtual bool is_dial_queued(ConnectionHandle connection_handle) const {
    return get_dial_error(connection_handle) == ConnectionError::handshake_timeout;
  }
  /// Closes the connection after the messages sent so far. The endpoint gets no further event for it.
  virtual void close_connection(ConnectionHandle connection_handle) = 0;
  /// Sends one record whose plaintext is `message` followed by `payload`.
  virtual void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) = 0;
  /// Returns the stream bytes that the kernel has not accepted yet.
  [[nodiscard]] virtual std::size_t get_unsent_size(ConnectionHandle connection_handle) const = 0;
  /// Returns for how long the peer's TCP has acknowledged nothing, not even a keepalive; 0 if that is unknown.
  [[nodiscard]] virtual Duration get_stream_silence(ConnectionHandle /*connection_handle*/) const { return {}; }
  /// Returns the UDP socket's overflow counter, or nothing if the socket has none or holds a datagram.
  [[nodiscard]] virtual std::optional<std::uint32_t> read_final_drop_count(
      ConnectionHandle /*connection_handle*/) const {
    return {};
  }
  virtual void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) = 0;
};

/// Only a desktop whose client has yet to confirm its last frames takes more than about 2 s.
inline constexpr Duration kMaxCloseDuration = 10s;
/// The last part of kMaxCloseDuration, in which the sockets of a closed session send their last messages.
inline constexpr Duration kSocketLingerTimeout = 1s;

/// A desktop or a client, as its driver sees it. Sans-I/O and not thread-safe.
/// The driver reads get_next_timeout again after every call. An early handle_timeout is harmless.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  virtual void handle_connection_opened(ConnectionHandle connection_handle, const ChannelSecrets& datagram_secrets,
                                        Timestamp now) = 0;
  /// The connection's stream is gone, whether or not it had opened. Its datagrams are delivered until close_connection.
  virtual void handle_connection_failed(ConnectionHandle connection_handle, ConnectionError error, Timestamp now) = 0;
  /// The gateway has answered with `refusal` in place of a handshake. The endpoint must close the connection.
  virtual void handle_connection_refused(ConnectionHandle connection_handle, const DialRefusal& /*refusal*/,
                                         Timestamp now) {
    handle_connection_failed(connection_handle, ConnectionError::unreachable, now);
  }
  /// The connection is slow to open, and `error` names the step that has not completed. The attempt continues.
  virtual void handle_connection_stalled(ConnectionHandle /*connection_handle*/, ConnectionError /*error*/,
                                         Timestamp /*now*/) {}
  virtual void handle_stream_message(ConnectionHandle connection_handle, ByteView message, Timestamp now) = 0;
  virtual void handle_datagram(ConnectionHandle connection_handle, const DatagramArrival& arrival, Timestamp now) = 0;

  [[nodiscard]] virtual Timestamp get_next_timeout() const = 0;
  virtual void handle_timeout(Timestamp now) = 0;

  /// Starts an orderly close, which settles frame outcomes and ledger records. is_closed is true within
  /// kMaxCloseDuration.
  virtual void close_session(Timestamp now) = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;
};

}  // namespace vuora
