#include "lab/simulator/worker_cpu.h"

namespace vuora {
namespace {

/// The kernel's copy and the cipher. With the costs below, `idle.toml` takes 1.3 cores and `full_gateway.toml` 3.5,
/// about what version 0.2.0 needed on saturated EPYC cores; see journal/cpu-limit.md.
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
  const bool is_datagram = packet.header.kind == PacketKind::datagrams;
  std::deque<QueuedPacket>& queue = is_datagram ? datagrams_ : streams_[packet.header.flow_id];
  queue.push_back({packet, pool_.copy_bytes(packet.bytes), packet.bytes.size()});
  queue.back().packet.bytes = queue.back().storage.get_bytes();
  if (!is_datagram && queue.size() == 1) schedule_read(packet.header.flow_id, now);
}

void WorkerCpu::schedule_read(std::uint64_t stream_id, Timestamp now) {
  const std::size_t size = std::min(streams_.at(stream_id).front().unread_size, kMaxStreamReadSize);
  read_order_.emplace(now + (kReadDelayPerByte * static_cast<std::int64_t>(size)), stream_id);
}

void WorkerCpu::read_packets(const std::function<void(const ReceivedPacket&)>& handle_packet, Timestamp now) {
  charge_operation(CpuOperation::iteration, 0, now);
  for (; !datagrams_.empty(); datagrams_.pop_front()) {
    charge_operation(CpuOperation::datagram_read, datagrams_.front().unread_size, now);
    handle_packet(datagrams_.front().packet);
  }
  for (std::size_t ingest_size = 0; ingest_size < kMaxIngestSizePerCycle && !read_order_.empty();) {
    const std::uint64_t stream_id = read_order_.extract(read_order_.begin()).mapped();
    std::deque<QueuedPacket>& queue = streams_.at(stream_id);
    std::size_t read_size = 0;
    while (!queue.empty() && read_size < kMaxStreamReadSize) {
      const std::size_t size = std::min(queue.front().unread_size, kMaxStreamReadSize - read_size);
      read_size += size;
      queue.front().unread_size -= size;
      if (queue.front().unread_size > 0) break;
      handle_packet(queue.front().packet);
      queue.pop_front();
    }
    charge_operation(CpuOperation::stream_read, read_size, now);
    ingest_size += read_size;
    if (queue.empty()) {
      streams_.erase(stream_id);
    } else {
      schedule_read(stream_id, now);
    }
  }
}

}  // namespace vuora
