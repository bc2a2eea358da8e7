#pragma once

#include <deque>
#include <map>

#include "core/transport/datagram_arrival.h"
#include "lab/simulator/simulation_context.h"

namespace vuora {

/// A packet as a process reads it from its socket.
struct ReceivedPacket {
  PacketHeader header;
  MutableByteView bytes;
  Timestamp arrival_time;  // On the process's clock.
  std::uint32_t socket_drop_count = 0;

  /// Calls `handle_datagram` with each DatagramArrival of a burst.
  template <typename Handler>
  void visit_datagrams(const Route& route, Handler handle_datagram) const {
    const std::size_t segment_size = header.segment_size == 0 ? bytes.size() : header.segment_size;
    DatagramArrival arrival{.route = route, .arrival_time = arrival_time, .socket_drop_count = socket_drop_count};
    for (MutableByteView rest = bytes; !rest.empty(); rest = rest.subspan(arrival.bytes.size())) {
      arrival.bytes = rest.first(std::min(segment_size, rest.size()));
      handle_datagram(arrival);
    }
  }
};

/// The operating system's part of a node: its own monotonic clock, SIGSTOP and SIGCONT, and the socket buffers that
/// fill, and for UDP overflow, while it is stopped.
class SimulatedProcess {
 public:
  virtual ~SimulatedProcess() = default;

  void receive_packet(const PacketHeader& header, MutableByteView bytes);
  void pause_process() { is_paused_ = true; }
  /// Reads everything that the sockets hold before any timer fires.
  void resume_process();

  /// Queues one key exchange on the process's one thread, and returns the virtual time of its end. It takes no time
  /// unless the scenario limits the gateways' cores.
  [[nodiscard]] Timestamp reserve_handshake_time();

  [[nodiscard]] std::uint32_t get_drop_count(const PacketHeader& header) const;
  [[nodiscard]] bool has_buffered_packets() const { return !buffered_packets_.empty(); }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] SimulationContext& get_context() const { return context_; }
  [[nodiscard]] Timestamp get_local_time() const { return context_.clock.get_time() + clock_offset_; }
  [[nodiscard]] Timestamp get_local_start_time() const { return kVirtualStartTime + clock_offset_; }
  [[nodiscard]] Timestamp to_virtual_time(Timestamp local_time) const {
    return local_time == kNever ? kNever : std::max(local_time, get_local_time()) - clock_offset_;
  }

 protected:
  struct UdpSocketInfo {
    std::uint64_t socket_id = 0;
    std::size_t buffer_size = 0;
  };

  SimulatedProcess(SimulationContext& context, std::string_view role_name, std::uint64_t index);

  [[nodiscard]] virtual UdpSocketInfo find_udp_socket(const PacketHeader& header) const = 0;
  /// The kernel's part in receiving a packet, which it plays also while the process is paused.
  virtual void handle_arrival(const PacketHeader& /*header*/) {}
  virtual void handle_packet(const ReceivedPacket& packet) = 0;
  /// Sets the timers again that expired during a pause.
  virtual void restart_timers() = 0;

 private:
  struct BufferedPacket {
    ReceivedPacket packet;
    PooledBuffer storage;
  };

  bool reserve_udp_buffer(const PacketHeader& header, std::size_t size);
  void read_packet(const ReceivedPacket& packet);

  SimulationContext& context_;
  Duration clock_offset_;
  bool is_paused_ = false;
  Timestamp handshake_end_time_;
  std::deque<BufferedPacket> buffered_packets_;
  std::map<std::uint64_t, std::size_t> buffered_udp_sizes_;  // Both by socket id.
  std::map<std::uint64_t, std::uint32_t> drop_counts_;
};

}  // namespace vuora
