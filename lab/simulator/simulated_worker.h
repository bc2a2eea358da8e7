#pragma once

#include <boost/container/flat_map.hpp>

#include "core/session/gateway/gateway_shard.h"
#include "lab/records/table_tracer.h"
#include "lab/simulator/simulated_process.h"
#include "lab/simulator/spin_detector.h"
#include "lab/simulator/worker_cpu.h"

namespace vuora {

/// Drives one GatewayShard as a worker thread does, with simulated sockets and a virtual timer. Its work takes no time
/// unless the scenario limits the gateway's cores.
class SimulatedWorker final : private GatewayIo, private GatewayTracer {
 public:
  SimulatedWorker(const SimulatedProcess& process, GatewayCore& core, GatewayId gateway_id, std::size_t shard_index,
                  std::uint64_t seed);

  void handle_packet(const ReceivedPacket& packet);
  /// Runs a cycle as soon as the thread could.
  void request_cycle();
  void close_sessions();
  [[nodiscard]] bool is_empty() const { return shard_.is_empty(); }
  /// Closes the connections without the shard's knowledge, as the kernel does when the process ends.
  void reset_streams();

 private:
  struct Stream {
    PacketHeader header;  // From the gateway.
    bool is_open = false;
  };

  Timestamp send_bursts(std::span<OutgoingBurst> bursts) override;
  void send_stream_message(StreamId stream_id, ByteView message) override;
  void send_ingest_datagram(StreamId stream_id, const SocketAddress& address, ByteView datagram) override;
  [[nodiscard]] bool is_stream_writable(StreamId stream_id) override;
  void expect_input(StreamId stream_id, std::size_t size) override {
    if (cpu_) cpu_->expect_input(stream_id, size);
  }
  void close_stream(StreamId stream_id) override;

  void record_frame(SessionId session_id, const FrameTransfer& transfer) override {
    tracer_.record_frame(session_id, transfer);
  }
  void record_uplink(const UplinkStatus& status, Timestamp now) override;

  bool send_burst(const OutgoingBurst& outgoing);
  bool tunnel_burst(const OutgoingBurst& outgoing);
  void handle_hello(const PacketHeader& header, ByteView body);
  void handle_stream_data(const ReceivedPacket& packet);
  void handle_stream_close(StreamId stream_id);
  void read_packet(const ReceivedPacket& packet);
  void handle_timer();
  /// Reads input or sends one batch, and sets the timer to the end of that work.
  void run_timed_step(Timestamp now);
  void charge_operation(CpuOperation operation, std::size_t size);

  const SimulatedProcess& process_;
  SimulationContext& context_;
  GatewayCore& core_;
  GatewayId gateway_id_;
  std::size_t shard_index_;
  boost::container::flat_map<StreamId, Stream> streams_;  // A stream's id is its flow id.
  std::map<StreamId, TokenClaims> handshakes_;
  VirtualTimer timer_;
  SpinDetector spin_detector_;
  Timestamp earliest_wake_time_;
  std::optional<WorkerCpu> cpu_;
  std::optional<Timestamp> slice_end_time_;  // Set while a worker with `cpu_` sends.
  std::optional<Timestamp> step_time_;       // Of its previous step, unless it slept after that.
  Timestamp due_time_ = kNever;
  Timestamp next_uplink_row_time_;
  TableTracer tracer_;
  GatewayShard shard_;
};

}  // namespace vuora
