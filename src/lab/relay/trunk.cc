#include "lab/relay/trunk.h"

#include "io/clock.h"
#include "io/tcp_socket.h"
#include "protocol/codec.h"

namespace vuora {
namespace {

/// A larger batch would not lower the cost per byte.
constexpr std::size_t kFullBatchSize = 48'000;
/// A full batch plus the largest packet.
constexpr std::size_t kMaxBatchSize = kFullBatchSize + 70'000;
constexpr std::size_t kMaxTrunkBacklog = 256'000'000;

}  // namespace

Trunk::Trunk(TlsConnection connection, BufferPool& pool)
    : stream_(std::move(connection.socket), connection.secrets.stream, kMaxBatchSize, pool) {
  select_unpaced_congestion_control(get_socket());
}

void Trunk::queue_packet(const TrunkPacket& packet, Timestamp flush_time) {
  encode_value(packet, batch_);
  flush_time_ = std::min(flush_time_, flush_time);
  if (batch_.size() >= kFullBatchSize) flush_packets();
}

void Trunk::flush_packets() {
  if (!batch_.empty()) stream_.queue_message(batch_);
  batch_.clear();
  stream_.flush_output();
  flush_time_ = stream_.get_unsent_size() > 0 ? get_monotonic_time() : kNever;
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
