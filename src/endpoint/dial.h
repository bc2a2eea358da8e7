#pragma once

#include "endpoint/endpoint_loop.h"
#include "platform/io/tls_handshake.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio names it.
}

namespace vuora {

struct DialResult {
  TlsConnection connection;
  SocketAddress peer_address;  // The gateway's, or the proxy's.
  bool is_proxied = false;
};

/// A call may release the dial.
class DialObserver {
 public:
  virtual ~DialObserver() = default;

  /// After any of these three, the observer must release the dial.
  virtual void handle_dial_success(DialResult result) = 0;
  virtual void handle_dial_failure(ConnectionError error) = 0;
  virtual void handle_dial_refusal(const DialRefusal& refusal) = 0;
  /// Called at most once. The dial continues.
  virtual void handle_dial_stall(ConnectionError error) = 0;
};

class Dial;

/// Resolves `address` or its proxy, and races the IP addresses until one has completed the TLS handshake. It makes no
/// call before it returns. Releasing the result cancels the dial; `options` and `observer` must last until then.
[[nodiscard]] std::shared_ptr<Dial> start_dial(boost::asio::io_context& context, const ConnectionOptions& options,
                                               const std::string& address, const Token& token, DialRequest request,
                                               bool uses_min_segment_size, DialObserver& observer);
/// Returns the error that names the step for which `dial` is waiting.
[[nodiscard]] ConnectionError get_pending_error(const Dial& dial);
/// Returns whether a ClientHello of `dial` has been unacknowledged for much longer than the TCP handshake took.
[[nodiscard]] bool is_handshake_stalled(const Dial& dial);

}  // namespace vuora
