#pragma once

#include <future>
#include <map>
#include <thread>

#include "lab/records/rows.h"
#include "lab/records/table_writer.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// Writes the `wire` rows of the UDP datagrams that this host's gateways send over IPv4. The kernel copies their
/// headers as they reach a network device, so the counts owe nothing to the gateways, and the times nothing to the
/// network between the hosts.
class WireTap {
 public:
  struct Config {
    std::filesystem::path run_directory;
    std::uint32_t host_index = 0;
    std::size_t session_count = 0;
    std::map<std::uint16_t, GatewayId> gateways_by_port;  // Not empty.
  };

  /// Throws InputError without CAP_NET_RAW.
  explicit WireTap(Config config);

  /// `start_time` is the scenario's time 0.
  void start_recording(Timestamp start_time);
  /// Records the remaining datagrams, any that the ring lost, and the tap's CPU time. Throws what its thread threw.
  void stop_recording();

 private:
  void run_loop(const std::stop_token& stop_token, Timestamp start_time);
  void read_blocks(Timestamp start_time);
  /// `packet` is one entry of the ring. `wall_start_time` is the scenario's time 0 on the clock of its timestamp.
  void read_packet(const std::uint8_t* packet, WallTime wall_start_time);
  void flush_row();

  Config config_;
  std::string part_name_;
  std::vector<int> device_indexes_;
  FileDescriptor socket_;
  std::shared_ptr<std::uint8_t> ring_;
  std::size_t block_index_ = 0;
  TableWriter<WireRow> table_;
  WireRow row_;  // Not yet written, because the next packet may continue its burst.
  Duration row_start_time_{};
  std::future<void> result_;
  std::jthread thread_;
};

}  // namespace vuora
