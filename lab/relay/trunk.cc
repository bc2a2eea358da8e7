#include "lab/relay/trunk.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "core/protocol/codec.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

/// A larger batch would not lower the cost per byte.
constexpr std::size_t kFullBatchSize = 48'000;
/// A full batch plus the largest packet.
constexpr std::size_t kMaxBatchSize = kFullBatchSize + 70'000;
/// 60 ms at 1 Gbps.
constexpr int kTrunkWindowSize = 8'000'000;
constexpr std::size_t kMaxTrunkBacklog = 256'000'000;

}  // namespace

Trunk::Trunk(TlsConnection connection, BufferPool& pool)
    : stream_(std::move(connection.socket), connection.secrets.stream, kMaxBatchSize, pool) {
  // A host that stalls for 30 ms needs a window of megabytes at once. BBR paces, and CUBIC ends slow start at the first
  // rise in delay, so both can leave a backlog.
  set_socket_option(get_socket(), IPPROTO_TCP, TCP_CONGESTION, "reno");
  // Raising the low watermark grows the receive buffer for good, and net.core.rmem_max does not limit it.
  set_socket_option(get_socket(), SOL_SOCKET, SO_RCVLOWAT, kTrunkWindowSize);
  set_socket_option(get_socket(), SOL_SOCKET, SO_RCVLOWAT, 1);
}

void Trunk::queue_packet(const TrunkPacket& packet) {
  const std::scoped_lock lock(batches_mutex_);
  if (batches_.empty() || batches_.back().size() >= kFullBatchSize) batches_.emplace_back();
  encode_value(packet, batches_.back());
}

bool Trunk::has_full_batch() {
  const std::scoped_lock lock(batches_mutex_);
  return batches_.size() > 1 || stream_.get_unsent_size() > 0;
}

void Trunk::flush_packets() {
  std::unique_lock lock(batches_mutex_);
  const std::vector<ByteVector> batches = std::exchange(batches_, {});
  lock.unlock();
  for (const ByteVector& batch : batches) stream_.queue_message(batch);
  stream_.flush_output();
  if (stream_.get_unsent_size() > kMaxTrunkBacklog) {
    throw std::runtime_error("the network between the hosts is too slow for this scenario");
  }
}

bool Trunk::receive_packets(MutableByteView scratch, const std::function<void(const TrunkPacket&)>& handle_packet) {
  stream_.receive_records(scratch, [&](const StreamRecord& record) {
    Decoder decoder(record.body.get_bytes());
    while (const auto packet = decoder.decode_value<TrunkPacket>()) handle_packet(*packet);
  });
  return !stream_.has_failed();
}

}  // namespace vuora
