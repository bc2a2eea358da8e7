#include "lab/relay/stream_acceptor.h"

#include "core/protocol/client_hello.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxClientHelloSize = 4'096;

}  // namespace

StreamAcceptor::StreamAcceptor(const RelayConfig& config, EventDispatcher& dispatcher, StreamHandler handle_stream)
    : dispatcher_(dispatcher), handle_stream_(std::move(handle_stream)), session_count_(config.session_hosts.size()) {
  for (GatewayId gateway = 0; gateway < config.gateways.size(); ++gateway) {
    for (const Role role : kEnumValues<Role>) {
      const std::optional<SocketAddress>& address = config.gateways[gateway].ports[role].relay_address;
      if (!address) continue;
      const int listener = listeners_.emplace_back(open_tcp_listener(*address)).get();
      dispatcher.watch_descriptor(listener, EPOLLIN,
                                  [=, this](std::uint32_t) { accept_connection(listener, gateway, role); });
    }
  }
}

void StreamAcceptor::accept_connection(int listener, GatewayId gateway, Role role) {
  const int socket = ::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (socket < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return;
  check_system_call(socket, "accept a TCP connection");
  const PacketHeader header{.kind = PacketKind::stream_open,
                            .direction = Direction::to_gateway,
                            .peer_role = role,
                            .gateway = gateway,
                            .flow_id = next_flow_id_++};
  pending_streams_[socket] = {FileDescriptor(socket), header};
  // Edge-triggered, because a partial ClientHello stays unread.
  dispatcher_.watch_descriptor(socket, EPOLLIN | EPOLLRDHUP | EPOLLET,
                               [this, socket](std::uint32_t events) { read_client_hello(socket, events); });
}

void StreamAcceptor::read_client_hello(int socket, std::uint32_t events) {
  std::array<std::uint8_t, kMaxClientHelloSize> buffer{};
  const ByteView bytes(buffer.data(), std::max<ssize_t>(::recv(socket, buffer.data(), buffer.size(), MSG_PEEK), 0));
  const std::size_t expected_size = std::min(get_client_hello_size(bytes).value_or(buffer.size()), buffer.size());
  if (bytes.size() < expected_size && events == EPOLLIN) return;

  dispatcher_.watch_descriptor(socket, 0);
  IncomingStream stream = std::move(pending_streams_.extract(socket).mapped());
  const std::optional<TokenClaims> claims = read_client_hello_claims(bytes);
  if (!claims || claims->session_id >= session_count_) return;
  stream.header.session_id = claims->session_id;
  handle_stream_(std::move(stream));
}

}  // namespace vuora
