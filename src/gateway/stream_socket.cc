#include "gateway/stream_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "io/socket_option.h"
#include "io/udp_socket.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxDesktopRecordSize = kMaxFrameBodySize + 1'024;
constexpr std::size_t kMaxClientRecordSize = 16'384;
/// Holds the fleet list of several thousand gateways.
constexpr std::size_t kMaxOutputSize = 256'000;
/// Keeps tunnelled frames in the frame queue, where they can expire, and out of the kernel.
constexpr int kUnsentLowWatermark = 16'384;

}  // namespace

StreamSocket::StreamSocket(AcceptedConnection connection, BufferPool& pool)
    : records_(std::move(connection.socket), connection.secrets.stream,
               connection.claims.role == Role::desktop ? kMaxDesktopRecordSize : kMaxClientRecordSize, pool),
      peer_address_(connection.peer_address) {
  set_socket_option(get_descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentLowWatermark);
}

void StreamSocket::prefetch_key() const {
  PrefetchList key_memory;
  records_.list_hot_memory(key_memory);
  key_memory.prefetch_ranges();
}

void StreamSocket::write_message(ByteView message) {
  has_overflowed_ = has_overflowed_ || records_.get_unsent_size() > kMaxOutputSize;
  if (!has_overflowed_) records_.queue_message(message);
}

void StreamSocket::flush_output() {
  records_.flush_output();
  if (is_finishing_ && !has_output()) ::shutdown(get_descriptor(), SHUT_WR);
}

std::size_t StreamSocket::write_burst(const Burst& burst) {
  records_.flush_output();
  if (has_output()) return 0;
  const std::size_t datagram_count = count_segments(burst.bytes.size(), burst.segment_size);
  for (std::size_t index = 0; index < datagram_count; ++index) {
    records_.queue_datagram(get_segment(burst.bytes, burst.segment_size, index));
  }
  records_.flush_output();
  return datagram_count - records_.discard_unsent_datagrams();
}

bool StreamSocket::is_writable() const {
  pollfd request{.fd = get_descriptor(), .events = POLLOUT};
  return !has_output() && ::poll(&request, 1, 0) == 1;
}

}  // namespace vuora
