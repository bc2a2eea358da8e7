#pragma once

#include <functional>
#include <memory>

#include "core/base/socket_address.h"
#include "core/protocol/admission.h"
#include "core/protocol/token.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/stream_layer.h"

namespace vuora {

struct AcceptedConnection {
  FileDescriptor socket;  // Non-blocking, with TCP_NODELAY. No byte after the handshake has been read.
  SocketAddress peer_address;
  TokenClaims claims;
  ConnectionSecrets secrets;
  Secret key_secret{};  // Of the key that authenticated `claims`. A reload may give its id to another secret.
  std::unique_ptr<StreamLayer> layer;  // Set if the connection's bytes are inside another protocol.
};

struct HandshakeCounters {
  std::uint64_t failed_count = 0;
  std::uint64_t timeout_count = 0;
  std::uint64_t evicted_count = 0;  // Closed to keep the pending handshakes within their limit.
};

struct HandshakeLimits {
  /// Allows three retransmissions on a lossy link.
  Duration timeout = 5s;
  /// Holds a full gateway's primary and standby connections at once.
  std::size_t max_pending_count = 2'048;
  /// The most threads for key exchanges, which run in the order of DialPurpose.
  /// With 0, the listener's thread runs them.
  std::size_t thread_count = 0;
  /// A resuming dial that has waited `stale_dial_age` in its socket waits `stale_dial_delay` more. After a stall, the
  /// open connections then recover first, and their endpoints abandon the dials that the stall caused.
  Duration stale_dial_age = Duration::max();
  Duration stale_dial_delay{};
};

/// Listens for one role's connections on a thread of its own, which verifies each ClientHello and sends the refusals.
class TlsAcceptor {
 public:
  using KeyFinder = std::function<std::optional<ClusterKey>(std::uint32_t key_id)>;
  using ConnectionHandler = std::function<void(AcceptedConnection)>;

  /// All run on the listener's thread.
  struct Callbacks {
    KeyFinder find_key;
    ConnectionHandler handle_connection;
    /// Called before the key exchange, and only for a ClientHello that was made with a valid token.
    std::function<std::optional<DialRefusal>(const TokenClaims&, DialRequest)> admit_dial =
        [](const TokenClaims&, DialRequest) { return std::optional<DialRefusal>(); };
    /// Takes the time that the steps of a complete key exchange took.
    std::function<void(Duration)> record_cost = [](Duration) {};
    /// Optional. Takes a connection that does not start with a ClientHello for kProtocolName.
    std::function<void(FileDescriptor, const SocketAddress& peer_address, ByteVector received_bytes)>
        handle_foreign_connection = nullptr;
    /// Selects the connections for handle_foreign_connection. The others get an alert.
    std::function<bool(const SocketAddress& peer_address, ByteView received_bytes)> is_foreign_connection =
        [](const SocketAddress&, ByteView) { return true; };
  };

  /// Refuses tokens of another role. Throws if `address` cannot be bound.
  TlsAcceptor(const SocketAddress& address, Role role, Callbacks callbacks, HandshakeLimits limits = {});
  TlsAcceptor(const SocketAddress& address, Role role, KeyFinder find_key, ConnectionHandler handle_connection,
              HandshakeLimits limits = {})
      : TlsAcceptor(address, role, Callbacks{std::move(find_key), std::move(handle_connection)}, limits) {}
  ~TlsAcceptor();

  /// Runs the handshake inside `layer`, for a connection that handle_foreign_connection took. Thread-safe.
  void add_connection(FileDescriptor socket, const SocketAddress& peer_address, std::unique_ptr<StreamLayer> layer);
  [[nodiscard]] SocketAddress get_address() const;
  [[nodiscard]] HandshakeCounters get_counters() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace vuora
