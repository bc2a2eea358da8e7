#pragma once

#include <map>

#include "lab/relay/stream_proxy.h"

namespace vuora {

/// Accepts TCP connections on the relay's addresses, and finds each one's session in its ClientHello.
class StreamAcceptor {
 public:
  using StreamHandler = std::function<void(IncomingStream)>;

  /// `dispatcher` must outlive the acceptor.
  StreamAcceptor(const RelayConfig& config, EventDispatcher& dispatcher, StreamHandler handle_stream);

 private:
  void accept_connection(int listener, GatewayId gateway, Role role);
  void read_client_hello(int socket, std::uint32_t events);

  EventDispatcher& dispatcher_;
  StreamHandler handle_stream_;
  std::size_t session_count_;
  std::uint64_t next_flow_id_ = 0;
  std::vector<FileDescriptor> listeners_;
  std::map<int, IncomingStream> pending_streams_;
};

}  // namespace vuora
