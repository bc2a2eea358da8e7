#include "lab/relay/ingest_proxy.h"

#include <sys/epoll.h>

#include "lab/relay/shard_steering.h"

namespace vuora {

IngestProxy::IngestProxy(const Scenario& scenario, const RelayConfig& config, EventDispatcher& dispatcher,
                         SharedSocketReader& reader, PacketRouter& router)
    : scenario_(scenario), config_(config), reader_(reader), router_(router), sockets_(config.gateways.size()) {
  for (GatewayId gateway = 0; gateway < config.gateways.size(); ++gateway) {
    const std::optional<SocketAddress>& relay_address = config.gateways[gateway].ports[Role::desktop].relay_address;
    if (!relay_address) continue;
    for (const Direction direction : kEnumValues<Direction>) {
      SocketAddress address = *relay_address;
      if (direction == Direction::from_gateway) address.port = 0;
      const UdpSocketOptions options{.receive_buffer_bytes = kSharedSocketBufferBytes,
                                     .enable_gro = false,
                                     .reuse_port = direction == Direction::to_gateway && config.thread_count > 1};
      const int socket = (sockets_[gateway][direction] = open_udp_socket(address, options)).get();
      if (options.reuse_port) attach_shard_steering(socket, scenario, config.thread_count);
      dispatcher.watch_descriptor(socket, EPOLLIN,
                                  [this, gateway, direction](std::uint32_t) { read_socket(gateway, direction); });
    }
  }
}

void IngestProxy::deliver_datagram(const PacketHeader& header, ByteView bytes) {
  const PortRoute& port = config_.gateways[header.gateway].ports[Role::desktop];
  OutgoingSegments segments{bytes, bytes.size(), port.gateway_address};
  std::uint16_t& desktop_port = desktop_ports_[{header.session_id, header.gateway}];
  const bool is_to_gateway = header.direction == Direction::to_gateway;
  if (is_to_gateway) {
    desktop_port = static_cast<std::uint16_t>(header.flow_id);
  } else {
    segments.destination = port.relay_address.value();
    segments.destination.port = desktop_port;
  }
  const Direction reply_direction = is_to_gateway ? Direction::from_gateway : Direction::to_gateway;
  sender_.send_batch(sockets_[header.gateway][reply_direction].get(), {&segments, 1});
}

void IngestProxy::read_socket(GatewayId gateway, Direction direction) {
  reader_.read_socket(sockets_[gateway][direction], [&](const ReceivedSegments& arrival) {
    const std::optional<SessionId> session_id = find_datagram_session(scenario_, arrival.bytes);
    if (!session_id) return;
    const PacketHeader header{.direction = direction,
                              .peer_role = Role::desktop,
                              .gateway = gateway,
                              .session_id = *session_id,
                              .flow_id = arrival.source.port};
    router_.route_packet(header, arrival.bytes, arrival.arrival_time);
  });
}

}  // namespace vuora
