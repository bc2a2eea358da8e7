#pragma once

#include <deque>
#include <map>

#include "core/session/gateway/ingest_queue.h"
#include "lab/simulator/simulated_process.h"

namespace vuora {

/// The operations for which a simulated worker pays, besides their bytes.
enum class CpuOperation : std::uint8_t {
  iteration,
  stream_read,
  stream_write,
  datagram_read,
  burst_send,
  handshake,
  refusal
};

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
  void expect_input(std::uint64_t flow_id, std::size_t size) {
    streams_[stream_indexes_.at(flow_id)].profile.expect_input(size);
  }
  /// Passes one cycle's input to `handle_packet`, and charges for it.
  void read_packets(const std::function<void(const ReceivedPacket&)>& handle_packet, Timestamp now);
  [[nodiscard]] Duration get_input_delay(Timestamp now) const { return readable_streams_.get_input_delay(now); }
  [[nodiscard]] Duration get_send_slice(Timestamp now) const {
    return readable_streams_.get_send_slice(idle_time_ - now, now);
  }
  [[nodiscard]] bool has_input() const { return !readable_streams_.is_empty() || !datagrams_.empty(); }
  /// Returns whether the last read_packets left readable streams.
  [[nodiscard]] bool has_input_left() const { return has_input_left_; }

 private:
  struct QueuedPacket {
    ReceivedPacket packet;
    PooledBuffer storage;
    std::size_t unread_size = 0;
  };

  struct Stream {
    std::vector<QueuedPacket> packets;
    StreamProfile profile;
  };

  BufferPool& pool_;
  std::size_t sharing_count_;
  Timestamp idle_time_;
  std::deque<QueuedPacket> datagrams_;
  std::map<std::uint64_t, std::size_t> stream_indexes_;  // By flow id.
  std::deque<Stream> streams_;
  IngestQueue readable_streams_;
  bool has_input_left_ = false;
};

}  // namespace vuora
