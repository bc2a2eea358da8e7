#pragma once

#include <mutex>
#include <stop_token>

#include "lab/records/table_writer.h"
#include "lab/relay/datagram_proxy.h"
#include "lab/relay/stream_proxy.h"

namespace vuora {

/// One relay thread. It carries all traffic of its sessions, and shares only the uplink queues .
class RelayShard final : private PacketRouter {
 public:
  /// Binds the UDP sockets. `scenario` and `config` must outlive the shard.
  RelayShard(const Scenario& scenario, const RelayConfig& config, std::size_t shard_index,
             const std::filesystem::path& run_directory);

  /// Thread-safe.
  void post_stream(IncomingStream stream);
  /// Returns after a stop request, once everything that the gateways sent is recorded.
  void run_loop(const std::stop_token& stop_token, Timestamp start_time, std::shared_ptr<UplinkQueues> uplinks);

 private:
  void route_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) override;
  void deliver_packet(const PacketHeader& header, ByteView bytes);
  /// Takes one stream in each cycle, so that a burst of handshakes delays no datagram.
  void add_posted_stream();
  void deliver_due_packets();
  void record_lateness(Duration lateness, Timestamp now);
  void record_delay(RigDelayRow row);
  void wait_for_work();
  void record_overflow();

  const Scenario& scenario_;
  const RelayConfig& config_;
  std::size_t shard_index_;

  NetworkConfig network_config_;
  TableWriter<RigDelayRow> delay_table_;
  EventDispatcher dispatcher_;
  DatagramProxy datagram_proxy_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<StreamProxy> stream_proxy_;

  FileDescriptor wake_event_;
  std::mutex posted_streams_mutex_;
  std::deque<IncomingStream> posted_streams_;

  std::int64_t delivery_round_count_ = 0;
  Duration total_lateness_{};
};

}  // namespace vuora
