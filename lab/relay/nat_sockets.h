#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "lab/relay/event_dispatcher.h"
#include "lab/relay/packet_router.h"
#include "lab/scenario/scenario.h"
#include "platform/io/udp_socket.h"

namespace vuora {

inline constexpr int kSharedSocketBufferBytes = 32'000'000;

/// Reads a UDP socket that serves hundreds of sessions, in bounded rounds.
class SharedSocketReader {
 public:
  explicit SharedSocketReader(bool enable_gro);

  void read_socket(const FileDescriptor& socket, const std::function<void(const ReceivedSegments&)>& handle_arrival);
  /// Returns whether a socket was left with unread datagrams since the last call.
  bool take_backlog_flag() { return std::exchange(has_backlog_, false); }

 private:
  std::size_t batch_size_;
  UdpReceiver receiver_;
  bool has_backlog_ = false;
};

/// Returns the session of a datagram, unless `scenario` has no such session.
[[nodiscard]] std::optional<SessionId> find_datagram_session(const Scenario& scenario, ByteView datagram);

struct NatOptions {
  std::vector<SocketAddress> gateway_addresses;  // Of their client ports, by gateway.
  std::size_t thread_count = 1;                  // Of the threads that divide an uplink's traffic.
  bool enable_gro = true;
  bool is_loopback = true;  // Whether all gateways are on loopback, where each access link has its own address.
};

/// One thread's UDP sockets toward the gateways: a NAT whose few sockets all sessions share, because the session id in
/// each datagram tells them apart. PacketHeader::flow_id names the client's socket.
class NatSockets {
 public:
  /// Every reference must outlive the sockets.
  NatSockets(const Scenario& scenario, NatOptions options, EventDispatcher& dispatcher, SharedSocketReader& reader,
             PacketRouter& router);

  /// Sends a client's burst to its gateway. A burst that the kernel refuses is lost.
  void send_datagrams(const PacketHeader& header, ByteView bytes);
  /// Returns how many arrivals the sockets have dropped because their buffers were full.
  [[nodiscard]] std::uint32_t get_overflow_count() const;

 private:
  static constexpr std::size_t kMaxMappingCount = 4;

  struct Mapping {
    std::uint64_t flow_id = 0;
    std::uint32_t rebind_count = 0;
    std::size_t socket_index = 0;
  };
  /// Oldest first.
  using Mappings = boost::container::static_vector<Mapping, kMaxMappingCount>;

  void read_socket(std::size_t socket_index);
  /// Without GRO, the kernel splits a burst into datagrams that share its timestamp. This joins them again.
  void join_datagram(std::size_t socket_index, const ReceivedSegments& datagram);
  void route_joined_burst(std::size_t socket_index);
  /// GRO on a network card also merges the bursts of different sessions.
  void divide_by_session(std::size_t socket_index, const ReceivedSegments& arrival);
  void route_burst(std::size_t socket_index, const ReceivedSegments& burst);
  std::size_t find_or_add_mapping(const PacketHeader& header);

  const Scenario& scenario_;
  NatOptions options_;
  SharedSocketReader& reader_;
  PacketRouter& router_;
  ReceivedSegments joined_burst_;
  ByteVector joined_bytes_;
  UdpSender sender_;
  std::vector<FileDescriptor> sockets_;
  std::size_t initial_socket_count_ = 0;  // Of the sockets that a session's first mapping may use.
  std::map<SocketAddress, GatewayId> gateways_by_address_;
  boost::unordered_flat_map<std::pair<SessionId, GatewayId>, Mappings> mappings_;
  std::vector<std::size_t> next_socket_indexes_;  // By gateway.
};

}  // namespace vuora
