#include "endpoint/datagram_socket.h"

#include "io/address.h"
#include "io/clock.h"
#include "io/socket_option.h"
#include "protocol/datagram_prefix.h"
#ifdef __linux__
#include "io/udp_socket.h"
#endif

namespace vuora {
namespace {

/// At most 1 MB with GRO, which delays the loop's other sockets by about 0.3 ms.
constexpr std::size_t kReadsPerTurn = 16;

}  // namespace

DatagramSocket::DatagramSocket(const SocketAddress& peer_address, const LinkOptions& options)
    : route_{.address = peer_address} {
  sockaddr_storage storage{};
  const socklen_t length = encode_sockaddr(peer_address, storage);
  socket_ = FileDescriptor(
      check_system_call(::socket(storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open UDP socket"));
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF, options.receive_buffer_bytes);
#ifdef __linux__
  uses_fast_path_ = options.use_fast_path;
  if (uses_fast_path_) {
    try {
      configure_udp_socket(socket_.get(), peer_address.ip_version,
                           {.receive_buffer_bytes = options.receive_buffer_bytes});
    } catch (const std::system_error& error) {
      // Linux before 5.0 and qemu-user lack some of the options. Batched reads work with any subset of them.
      if (error.code() != std::errc::no_protocol_option) throw;
    }
  }
#endif
  check_system_call(::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&storage), length),
                    "connect UDP socket");
}

void DatagramSocket::send_datagram(ByteView datagram) const {
  const auto send_once = [&] { return ::send(socket_.get(), datagram.data(), datagram.size(), 0); };
  // ECONNREFUSED reports an ICMP error for an earlier datagram.
  if (send_once() < 0 && errno == ECONNREFUSED) send_once();
}

void DatagramSocket::receive_datagrams(const Handler& handle_datagram) const {
  if (uses_fast_path_) {
    receive_batch(handle_datagram);
  } else {
    receive_singly(handle_datagram);
  }
}

void DatagramSocket::receive_batch([[maybe_unused]] const Handler& handle_datagram) const {
#ifdef __linux__
  thread_local UdpReceiver receiver(kReadsPerTurn);
  for (const ReceivedSegments& segments : receiver.receive_batch(socket_.get())) {
    const Timestamp now = get_monotonic_time();
    DatagramArrival arrival{
        .route = route_, .arrival_time = segments.arrival_time, .socket_drop_count = segments.drop_count};
    const std::size_t datagram_count = segments.get_datagram_count();
    for (std::size_t index = 0; index < datagram_count; ++index) {
      arrival.bytes = segments.get_datagram(index);
      handle_datagram(arrival, now);
    }
  }
#endif
}

void DatagramSocket::receive_singly(const Handler& handle_datagram) const {
  std::array<std::uint8_t, kMaxDatagramSize> buffer;
  for (std::size_t count = 0; count < kReadsPerTurn; ++count) {
    const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    const Timestamp now = get_monotonic_time();
    handle_datagram({.bytes = std::span(buffer).first(size), .route = route_, .arrival_time = now}, now);
  }
}

}  // namespace vuora
