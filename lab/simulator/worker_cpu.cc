#include "lab/simulator/worker_cpu.h"

namespace vuora {
namespace {

/// The kernel's copy and the cipher. With the costs below, `full_gateway.toml` takes about 3.5 cores, as it does
/// in real runs on the slower EPYC VMs; see journal/cpu-batching.md.
constexpr double kCpuSecondsPerByte = 0.5e-9;
Duration get_operation_cost(CpuOperation operation) {
  switch (operation) {
    case CpuOperation::iteration:
      return 3us;
    case CpuOperation::datagram_read:
      return 4us;
    case CpuOperation::stream_read:
      return 8us;
    case CpuOperation::burst_send:
      return 9us;
    case CpuOperation::handshake:
      return kHandshakeCost;
    case CpuOperation::refusal:
      return 40us;
    case CpuOperation::stream_write:
      break;
  }
  return 10us;
}

}  // namespace

void WorkerCpu::charge_operation(CpuOperation operation, std::size_t size, Timestamp now) {
  const Duration cost = get_operation_cost(operation) + from_seconds(kCpuSecondsPerByte * static_cast<double>(size));
  idle_time_ = std::max(idle_time_, now) + (cost * static_cast<std::int64_t>(sharing_count_));
}

void WorkerCpu::queue_packet(const ReceivedPacket& packet, Timestamp now) {
  QueuedPacket queued{packet, pool_.copy_bytes(packet.bytes), packet.bytes.size()};
  queued.packet.bytes = queued.storage.get_bytes();
  if (packet.header.kind == PacketKind::datagrams) {
    datagrams_.push_back(std::move(queued));
    return;
  }
  const auto [position, is_new] = stream_indexes_.try_emplace(packet.header.flow_id, streams_.size());
  Stream& stream = is_new ? streams_.emplace_back() : streams_[position->second];
  stream.packets.push_back(std::move(queued));
  readable_streams_.add_stream(position->second, stream.profile, now);
}

void WorkerCpu::read_packets(const std::function<void(const ReceivedPacket&)>& handle_packet, Timestamp now) {
  charge_operation(CpuOperation::iteration, 0, now);
  for (; !datagrams_.empty(); datagrams_.pop_front()) {
    charge_operation(CpuOperation::datagram_read, datagrams_.front().unread_size, now);
    handle_packet(datagrams_.front().packet);
  }
  const auto read_stream = [&](std::size_t stream_index) {
    Stream& stream = streams_[stream_index];
    std::size_t read_size = 0;
    auto packet = stream.packets.begin();
    for (; packet != stream.packets.end(); ++packet) {
      const std::size_t size = std::min(packet->unread_size, kMaxStreamReadSize - read_size);
      read_size += size;
      packet->unread_size -= size;
      if (packet->unread_size > 0) break;
      handle_packet(packet->packet);
    }
    stream.packets.erase(stream.packets.begin(), packet);
    stream.profile.record_read(read_size, !stream.packets.empty(), now);
    charge_operation(CpuOperation::stream_read, read_size, now);
    return StreamRead{.cost = read_size, .may_have_input = !stream.packets.empty()};
  };
  for (const StreamClass stream_class : {StreamClass::light, StreamClass::heavy}) {
    readable_streams_.read_streams(stream_class, std::cref(read_stream));
  }
  has_input_left_ = !readable_streams_.is_empty();
}

}  // namespace vuora
