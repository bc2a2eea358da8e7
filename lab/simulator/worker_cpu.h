#pragma once

#include <deque>
#include <map>

#include "core/session/gateway/gateway_limits.h"
#include "lab/simulator/simulated_process.h"

namespace vuora {

/// The operations for which a simulated worker pays, besides their bytes.
enum class CpuOperation : std::uint8_t { iteration, stream_read, stream_write, datagram_read, burst_send };

/// The CPU time of one simulated worker, and the sockets in which its input waits meanwhile. It reads them in the order
/// in which a real worker does.
class WorkerCpu {
 public:
  /// `sharing_count` is the number of workers on this one's core, which multiplies every cost.
  WorkerCpu(BufferPool& pool, std::size_t sharing_count) : pool_(pool), sharing_count_(sharing_count) {}

  void charge_operation(CpuOperation operation, std::size_t size, Timestamp now);
  /// Returns when the work charged so far ends.
  [[nodiscard]] Timestamp get_idle_time() const { return idle_time_; }

  void queue_packet(const ReceivedPacket& packet, Timestamp now);
  /// Passes one cycle's input to `handle_packet`, and charges for it.
  void read_packets(const std::function<void(const ReceivedPacket&)>& handle_packet, Timestamp now);
  [[nodiscard]] bool has_unread_streams() const { return !streams_.empty(); }
  [[nodiscard]] bool has_input() const { return !streams_.empty() || !datagrams_.empty(); }

 private:
  struct QueuedPacket {
    ReceivedPacket packet;
    PooledBuffer storage;
    std::size_t unread_size = 0;
  };

  void schedule_read(std::uint64_t stream_id, Timestamp now);

  BufferPool& pool_;
  std::size_t sharing_count_;
  Timestamp idle_time_;
  std::deque<QueuedPacket> datagrams_;
  std::map<std::uint64_t, std::deque<QueuedPacket>> streams_;  // Those that have input.
  std::multimap<Timestamp, std::uint64_t> read_order_;
};

}  // namespace vuora
