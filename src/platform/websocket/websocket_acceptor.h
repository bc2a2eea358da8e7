#pragma once

#include <functional>
#include <memory>

#include "platform/http/server_certificate.h"
#include "platform/io/stream_layer.h"
#include "platform/io/tls_acceptor.h"
#include "platform/websocket/websocket_connection.h"

namespace vuora {

struct WebSocketLimits {
  /// Allows three retransmissions on a lossy link.
  Duration timeout = 5s;
  /// Holds the new connections of a failed gateway's sessions.
  std::size_t max_pending_count = 1'024;
  /// The part of one core that these handshakes may use. No peer is authenticated during them.
  double max_cpu_fraction = 0.5;
};

/// Runs a browser's TLS handshake and HTTP upgrade on a thread of its own. The sources of pending connections take
/// turns, and the one with the most is evicted first, so a flood delays and evicts its own connections. Thread-safe.
class WebSocketAcceptor {
 public:
  /// Runs on the acceptor's thread. The layer may already hold input.
  using ConnectionHandler =
      std::function<void(FileDescriptor, const SocketAddress& peer_address, std::unique_ptr<StreamLayer>)>;

  /// Without certificate files, it refuses TLS. Throws InputError if a file is invalid.
  WebSocketAcceptor(CertificateFiles certificate_files, ConnectionHandler handle_connection,
                    WebSocketLimits limits = {}, GreetingSource get_greeting = nullptr);
  ~WebSocketAcceptor();

  /// Returns whether a connection that starts with `first_bytes` may be a browser's. Only a loopback peer may omit TLS.
  [[nodiscard]] bool supports_connection(const SocketAddress& peer_address, ByteView first_bytes) const;
  /// Takes a supported, non-blocking socket from which `first_bytes` were read.
  void add_connection(FileDescriptor socket, const SocketAddress& peer_address, ByteVector first_bytes);
  [[nodiscard]] HandshakeCounters get_counters() const;
  /// No handler runs after it returns.
  void stop_thread();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace vuora
