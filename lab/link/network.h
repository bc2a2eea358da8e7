#pragma once

#include <functional>

#include "core/base/bytes.h"
#include "lab/link/packet.h"
#include "lab/link/uplink_queue.h"
#include "lab/records/rows.h"

namespace vuora {

struct NetworkConfig {
  std::filesystem::path run_directory;
  std::string part_name;  // Of the `wire` and `relay_drops` tables.
  Timestamp start_time;   // The scenario's time 0.
  /// From create_uplink_queues. Networks that carry disjoint sets of access links on different threads share them.
  std::shared_ptr<UplinkQueues> uplinks;
  /// Consecutive datagrams of a burst that are due within this time are delivered together, when the last is due.
  Duration max_chunk_duration = 1ms;
  bool records_udp_arrivals = true;  // In `wire`. False if they are counted where they leave the gateway's host.
};

/// The network between the gateways and their peers: uplinks, access links and partitions. The relay and the simulator
/// share it. Sans-I/O apart from its tables, seeded by the scenario, and not thread-safe.
///
/// It applies `set_link`, `set_uplink`, `set_ingest`, `rebind` and `partition` by itself, but writes no EventRow.
/// A silent `kill_gateway` is a full partition until that gateway's next `start_gateway`.
/// A stream loses nothing and keeps its order: a loss or a partition delays it as TCP's retransmissions would.
class Network {
 public:
  /// May overwrite `bytes`, and may call send_packet.
  using PacketHandler = std::function<void(const PacketHeader& header, MutableByteView bytes)>;

  struct UplinkOutput {
    ByteView bytes;  // The datagrams that were not dropped.
    Timestamp finish_time;
    Timestamp send_time;  // Needed only for a stream.
  };

  virtual ~Network() = default;

  /// Copies a packet that its sender sent at `send_time`. Records a gateway's datagrams in `wire`, and in
  /// `relay_drops` if they are dropped. The session and gateway must exist in the scenario.
  virtual void send_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) = 0;
  /// The two halves of send_packet for a gateway's packets, for a gateway and a peer in different networks.
  virtual UplinkOutput cross_uplink(const PacketHeader& header, ByteView bytes, Timestamp send_time) = 0;
  virtual void cross_access_link(const PacketHeader& header, UplinkOutput burst) = 0;

  /// Returns whether the stream holds a full TCP window in `header.direction`. Its sender then waits for a delivery.
  [[nodiscard]] virtual bool is_stream_full(const PacketHeader& header) const = 0;

  /// Returns when the next packet is due, or kNever.
  [[nodiscard]] virtual Timestamp get_next_due_time() const = 0;
  /// Delivers the packets that are due at `now`, in time order. The due chunks of one burst are joined.
  virtual void deliver_packets(Timestamp now, const PacketHandler& handle_packet) = 0;

  /// Records in `wire` one datagram that a gateway sent inside a stream.
  virtual void record_tunnelled_datagram(const PacketHeader& header, std::size_t size, Timestamp send_time) = 0;
  /// Records in `relay_drops` a gateway's burst of `size` bytes that the caller could not deliver.
  virtual void record_drop(const PacketHeader& header, std::size_t size, RelayDropCause cause, Timestamp now) = 0;
};

/// `scenario` must outlive the network.
[[nodiscard]] std::unique_ptr<Network> create_network(const Scenario& scenario, NetworkConfig config);

}  // namespace vuora
