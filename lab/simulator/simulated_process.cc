#include "lab/simulator/simulated_process.h"

#include "lab/workload/hashing.h"

namespace vuora {
namespace {

/// A monotonic clock counts from the host's boot, which was up to this long ago.
constexpr Duration kMaxUptime = std::chrono::days{100};
/// Linux doubles SO_RCVBUF, and charges about twice the payload plus 768 bytes for each socket buffer entry.
constexpr std::size_t kSocketBufferOverhead = 384;

}  // namespace

SimulatedProcess::SimulatedProcess(SimulationContext& context, std::string_view role_name, std::uint64_t index)
    : context_(context), clock_offset_(derive_seed(role_name, {context.scenario.seed, index}) % kMaxUptime.count()) {}

void SimulatedProcess::receive_packet(const PacketHeader& header, MutableByteView bytes) {
  ReceivedPacket packet{
      .header = header, .bytes = bytes, .arrival_time = get_local_time(), .socket_drop_count = get_drop_count(header)};
  handle_arrival(header);
  if (!is_paused_) {
    read_packet(packet);
  } else if (header.kind != PacketKind::datagrams || reserve_udp_buffer(header, bytes.size())) {
    PooledBuffer storage = context_.pool.copy_bytes(bytes);
    packet.bytes = storage.get_bytes();
    buffered_packets_.push_back({packet, std::move(storage)});
  }
}

void SimulatedProcess::resume_process() {
  is_paused_ = false;
  buffered_udp_sizes_.clear();
  for (; !buffered_packets_.empty(); buffered_packets_.pop_front()) read_packet(buffered_packets_.front().packet);
  restart_timers();
}

Timestamp SimulatedProcess::reserve_handshake_time() {
  const Duration cost = context_.scenario.cluster.gateway_core_count ? kHandshakeCost : 0us;
  handshake_end_time_ = std::max(handshake_end_time_, context_.clock.get_time()) + cost;
  return handshake_end_time_;
}

std::uint32_t SimulatedProcess::get_drop_count(const PacketHeader& header) const {
  if (drop_counts_.empty()) return 0;
  const auto entry = drop_counts_.find(find_udp_socket(header).socket_id);
  return entry == drop_counts_.end() ? 0 : entry->second;
}

bool SimulatedProcess::reserve_udp_buffer(const PacketHeader& header, std::size_t size) {
  const UdpSocketInfo socket = find_udp_socket(header);
  std::size_t& buffered_size = buffered_udp_sizes_[socket.socket_id];
  if (buffered_size >= socket.buffer_size) {
    ++drop_counts_[socket.socket_id];  // Like SO_RXQ_OVFL, it counts a GRO batch once.
    return false;
  }
  buffered_size += size + kSocketBufferOverhead;
  return true;
}

void SimulatedProcess::read_packet(const ReceivedPacket& packet) {
  if (packet.header.kind == PacketKind::stream_data) {
    context_.network.consume_stream_bytes(packet.header, packet.bytes.size());
  }
  handle_packet(packet);
}

}  // namespace vuora
