#include "gateway/data_plane/stream_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "platform/io/socket_option.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxDesktopRecordSize = kMaxFrameBodySize + 1'024;
constexpr std::size_t kMaxClientRecordSize = 16'384;
/// Holds the fleet list of several thousand gateways.
constexpr std::size_t kMaxOutputSize = 256'000;
/// Keeps tunnelled frames in the frame queue, where they can expire, and out of the kernel.
constexpr int kUnsentLowWatermark = 16'384;

/// The largest frames at 60 fps, or 10,000 records a second. The depth admits what a long stall leaves unread.
constexpr WireRate kInputRateLimit = WireRate::from_mbps(2'000);
constexpr std::size_t kChargePerRecord = 25'000;
constexpr Duration kInputLimitDepth = 500ms;

/// The stream's key moves only once in 65,536 records.
constexpr unsigned kReadsPerKeyListing = 64;

/// Handling a record takes about as long as decrypting this many bytes.
constexpr std::size_t kMinRecordCost = 512;
/// A TLS record with a WebSocket frame has this much framing, and takes as long to handle if it is empty.
constexpr std::size_t kFramingSizePerRecord = 30;

/// A read of this many records delays the other sessions, so the stream's reads are small for a while afterwards.
constexpr std::size_t kFloodRecordCount = 1'000;
constexpr std::size_t kFloodReadSize = 4'096;
constexpr Duration kFloodDuration = 10s;

}  // namespace

StreamSocket::StreamSocket(AcceptedConnection connection, BufferPool& pool)
    : records_(std::move(connection.socket), connection.secrets.stream,
               connection.claims.role == Role::desktop ? kMaxDesktopRecordSize : kMaxClientRecordSize, pool,
               std::move(connection.layer)),
      input_limit_(kInputRateLimit, kInputLimitDepth, {}),
      peer_address_(connection.peer_address) {
  set_socket_option(get_descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentLowWatermark);
  if (connection.claims.role == Role::client) records_.limit_segment_size();
}

MutableByteView StreamSocket::limit_read_buffer(MutableByteView buffer, Timestamp now) const {
  return now < flood_end_time_ ? buffer.first(kFloodReadSize) : buffer;
}

StreamRead StreamSocket::charge_read(std::size_t record_count, bool is_full, Timestamp now) {
  if (read_count_++ % kReadsPerKeyListing == 0) records_.list_hot_memory(key_memory_ = {});
  if (StreamLayer* layer = records_.get_layer()) {
    record_count = std::max(record_count, layer->take_framing_size() / kFramingSizePerRecord);
  }
  const std::size_t size = records_.get_last_read_size();
  profile_.record_read(size, is_full, now);
  if (record_count >= kFloodRecordCount) flood_end_time_ = now + kFloodDuration;
  input_limit_.charge_bytes({static_cast<std::int64_t>(size + (record_count * kChargePerRecord))}, now);
  return {.cost = std::max(size, record_count * kMinRecordCost), .may_have_input = is_full};
}

void StreamSocket::write_message(ByteView message) {
  has_overflowed_ = has_overflowed_ || records_.get_unsent_size() > kMaxOutputSize;
  if (!has_overflowed_) records_.queue_message(message);
}

void StreamSocket::flush_output() {
  records_.flush_output();
  if (StreamLayer* layer = records_.get_layer(); layer != nullptr && is_finishing_ && !has_output()) {
    layer->finish_output();
    records_.flush_output();
  }
  if (is_finishing_ && !has_output()) ::shutdown(get_descriptor(), SHUT_WR);
}

std::size_t StreamSocket::write_burst(const Burst& burst, Timestamp now) {
  congestion_control_.update_algorithm(get_descriptor(), now);
  records_.flush_output();
  if (has_output()) return 0;
  const std::size_t datagram_count = count_segments(burst.bytes.size(), burst.segment_size);
  for (std::size_t index = 0; index < datagram_count; ++index) {
    records_.queue_datagram(get_segment(burst.bytes, burst.segment_size, index));
  }
  records_.flush_full_segments();
  return datagram_count - records_.discard_unsent_datagrams();
}

bool StreamSocket::is_writable() const {
  pollfd request{.fd = get_descriptor(), .events = POLLOUT};
  return !has_output() && ::poll(&request, 1, 0) == 1;
}

}  // namespace vuora
