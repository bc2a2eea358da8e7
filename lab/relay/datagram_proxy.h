#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/link/network.h"
#include "lab/relay/event_dispatcher.h"
#include "lab/relay/packet_router.h"
#include "lab/relay/relay_config.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// One relay thread's UDP sockets. Clients send to one socket for each gateway. Toward the gateways the proxy is a NAT
/// whose few sockets all sessions share, because the session id in each datagram tells them apart.
class DatagramProxy {
 public:
  /// Every argument must outlive the proxy. The threads' proxies are constructed in shard order.
  DatagramProxy(const Scenario& scenario, const RelayConfig& config, EventDispatcher& dispatcher, PacketRouter& router);

  /// Sends a burst to its client or gateway, and returns the bytes that the kernel refused.
  ByteView deliver_datagrams(const PacketHeader& header, ByteView bytes);

  /// Returns whether a socket was left with unread datagrams since the last call.
  bool take_backlog_flag() { return std::exchange(has_backlog_, false); }
  /// Returns how many arrivals the sockets have dropped because their buffers were full.
  [[nodiscard]] std::uint32_t get_overflow_count(Direction direction) const;

 private:
  static constexpr std::size_t kMaxMappingCount = 4;

  struct Mapping {
    std::uint64_t client_port = 0;
    std::uint32_t rebind_count = 0;
    std::size_t socket_index = 0;
  };
  /// Oldest first.
  using Mappings = boost::container::static_vector<Mapping, kMaxMappingCount>;

  void open_nat_sockets(EventDispatcher& dispatcher);
  void read_socket(const FileDescriptor& socket, const auto& handle_arrival);
  void read_client_socket(GatewayId gateway);
  void read_nat_socket(std::size_t socket_index);
  /// Without GRO, the kernel splits a burst into datagrams that share its timestamp. This joins them again.
  void join_datagram(std::size_t socket_index, const ReceivedSegments& datagram);
  void route_joined_burst(std::size_t socket_index);
  void route_gateway_burst(std::size_t socket_index, const ReceivedSegments& burst);
  [[nodiscard]] std::optional<SessionId> find_session(ByteView datagram) const;
  std::size_t find_or_add_mapping(const PacketHeader& header);

  const Scenario& scenario_;
  const RelayConfig& config_;
  PacketRouter& router_;
  std::size_t batch_size_;
  UdpReceiver receiver_;
  ReceivedSegments joined_burst_;
  ByteVector joined_bytes_;
  bool has_backlog_ = false;
  UdpSender sender_;
  std::vector<FileDescriptor> client_sockets_;  // By gateway.
  std::vector<FileDescriptor> nat_sockets_;
  boost::unordered_flat_map<std::uint16_t, GatewayId> gateways_by_port_;
  boost::unordered_flat_map<std::pair<SessionId, GatewayId>, Mappings> mappings_;
  std::vector<std::size_t> next_socket_indexes_;  // By gateway.
};

}  // namespace vuora
