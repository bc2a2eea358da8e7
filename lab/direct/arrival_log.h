#pragma once

// Where a tap counts the datagrams as they leave a gateway's host, the clients count them again as they arrive. The
// difference is what the real network between the hosts lost.

#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/link/packet.h"
#include "lab/records/rows.h"
#include "lab/records/table_writer.h"

namespace vuora {

/// Writes a client process's part of the `arrivals` table.
class ArrivalLog {
 public:
  ArrivalLog(const std::filesystem::path& run_directory, std::string_view part_name, Timestamp start_time)
      : table_(run_directory, part_name), start_time_(start_time) {}

  /// `bytes` are datagrams of one session, over IPv4.
  void record_burst(const PacketHeader& header, ByteView bytes, Timestamp arrival_time);

 private:
  TableWriter<ArrivalRow> table_;
  Timestamp start_time_;
  boost::unordered_flat_map<std::uint64_t, Traffic> totals_;  // By flow: all up to its highest sequence number.
};

/// Adds to `relay_drops` what the `wire` parts of the taps hold beyond `arrivals`. Each loss gets the time of the gap
/// in the sequence numbers that it left, or else that of its flow's last datagram.
void record_host_network_losses(const std::filesystem::path& run_directory);

}  // namespace vuora
