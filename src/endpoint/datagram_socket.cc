#include "endpoint/datagram_socket.h"

#include "core/protocol/datagram_prefix.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/socket_option.h"
#ifdef __linux__
#include "platform/io/udp_socket.h"
#endif

namespace vuora {
namespace {

constexpr std::size_t kReadBatchSize = 16;
/// A kernel charges the receive buffer at least this much for each datagram, beyond its payload.
constexpr std::size_t kMinBufferOverhead = 256;

}  // namespace

DatagramSocket::DatagramSocket(const SocketAddress& peer_address, const ConnectionOptions& options)
    : route_{.address = peer_address},
      max_queued_size_(2 * static_cast<std::size_t>(options.receive_buffer_bytes)) {  // Linux doubles SO_RCVBUF.
  sockaddr_storage storage{};
  const socklen_t length = encode_sockaddr(peer_address, storage);
  socket_ = open_nonblocking_socket(storage.ss_family, SOCK_DGRAM);
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF, options.receive_buffer_bytes);
#ifdef __linux__
  uses_fast_path_ = options.use_fast_path;
  if (uses_fast_path_) {
    try {
      configure_udp_socket(socket_.get(), peer_address.ip_version,
                           {.receive_buffer_bytes = options.receive_buffer_bytes});
      std::ignore = get_socket_drop_count(socket_.get());
      has_drop_counter_ = true;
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
  const auto send_once = [&] { return send_to_socket(socket_.get(), datagram).status; };
  if (send_once() == TransferStatus::refused) send_once();
}

void DatagramSocket::receive_datagrams(const Handler& handle_datagram) {
  for (std::size_t total_size = 0; total_size < max_queued_size_;) {
    const std::size_t size = uses_fast_path_ ? receive_batch(handle_datagram) : receive_datagram(handle_datagram);
    if (size == 0) return;
    total_size += size;
    // Half of the requested buffer, because kernels differ in what they charge for a datagram.
    if (total_size >= max_queued_size_ / 4) ++full_buffer_count_;
  }
}

std::uint32_t DatagramSocket::get_drop_count() const {
#ifdef __linux__
  if (has_drop_counter_) return get_socket_drop_count(socket_.get());
#endif
  return full_buffer_count_;
}

std::optional<std::uint32_t> DatagramSocket::read_final_drop_count() const {
#ifdef __linux__
  std::uint8_t byte = 0;
  if (has_drop_counter_ && ::recv(socket_.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN)
    return get_drop_count();
#endif
  return std::nullopt;
}

std::size_t DatagramSocket::receive_batch([[maybe_unused]] const Handler& handle_datagram) const {
#ifdef __linux__
  thread_local UdpReceiver receiver(kReadBatchSize);
  const std::span<const ReceivedSegments> batch = receiver.receive_batch(socket_.get());
  std::size_t freed_size = 0;
  for (const ReceivedSegments& segments : batch) {
    freed_size += segments.bytes.size() + kMinBufferOverhead;
    const Timestamp now = get_monotonic_time();
    DatagramArrival arrival{.route = route_,
                            .arrival_time = segments.arrival_time,
                            .socket_drop_count = has_drop_counter_ ? segments.drop_count : full_buffer_count_};
    const std::size_t datagram_count = segments.get_datagram_count();
    for (std::size_t index = 0; index < datagram_count; ++index) {
      arrival.bytes = segments.get_datagram(index);
      handle_datagram(arrival, now);
    }
  }
  if (batch.size() == kReadBatchSize) return freed_size;
#endif
  return 0;
}

std::size_t DatagramSocket::receive_datagram(const Handler& handle_datagram) const {
  std::array<std::uint8_t, kMaxDatagramSize> buffer;
  const auto [status, size] = receive_from_socket(socket_.get(), buffer);
  if (status == TransferStatus::refused) return kMinBufferOverhead;  // Datagrams may follow an ICMP error.
  if (status != TransferStatus::success) return 0;
  const Timestamp now = get_monotonic_time();
  handle_datagram({.bytes = std::span(buffer).first(size),
                   .route = route_,
                   .arrival_time = now,
                   .socket_drop_count = full_buffer_count_},
                  now);
  return size + kMinBufferOverhead;
}

}  // namespace vuora
