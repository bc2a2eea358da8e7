#pragma once

#include "lab/relay/nat_sockets.h"
#include "lab/relay/relay_config.h"

namespace vuora {

/// One relay thread's UDP sockets between the desktops and the gateways whose desktop port is relayed.
/// PacketHeader::flow_id is the desktop's port. A gateway answers only the session's newest one.
class IngestProxy {
 public:
  /// Every argument must outlive the proxy. The threads' proxies are constructed in shard order.
  IngestProxy(const Scenario& scenario, const RelayConfig& config, EventDispatcher& dispatcher,
              SharedSocketReader& reader, PacketRouter& router);

  /// A datagram that the kernel refuses is lost.
  void deliver_datagram(const PacketHeader& header, ByteView bytes);

 private:
  void read_socket(GatewayId gateway, Direction direction);

  const Scenario& scenario_;
  const RelayConfig& config_;
  SharedSocketReader& reader_;
  PacketRouter& router_;
  UdpSender sender_;
  /// By gateway, and by the direction of the datagrams that they receive.
  std::vector<EnumArray<Direction, FileDescriptor>> sockets_;
  boost::unordered_flat_map<std::pair<SessionId, GatewayId>, std::uint16_t> desktop_ports_;
};

}  // namespace vuora
