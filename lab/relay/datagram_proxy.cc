#include "lab/relay/datagram_proxy.h"

#include "lab/relay/shard_steering.h"

namespace vuora {
namespace {

NatOptions create_nat_options(const RelayConfig& config) {
  NatOptions options{.thread_count = config.thread_count, .enable_gro = config.enable_gro};
  for (const GatewayRoute& route : config.gateways)
    options.gateway_addresses.push_back(route.ports[Role::client].gateway_address);
  return options;
}

}  // namespace

DatagramProxy::DatagramProxy(const Scenario& scenario, const RelayConfig& config, EventDispatcher& dispatcher,
                             PacketRouter& router)
    : scenario_(scenario),
      config_(config),
      router_(router),
      reader_(config.enable_gro),
      nat_(scenario, create_nat_options(config), dispatcher, reader_, router),
      ingest_(scenario, config, dispatcher, reader_, router) {
  const UdpSocketOptions options{.receive_buffer_bytes = kSharedSocketBufferBytes,
                                 .reuse_port = config.thread_count > 1};
  for (GatewayId gateway = 0; gateway < config.gateways.size(); ++gateway) {
    const PortRoute& port = config.gateways[gateway].ports[Role::client];
    const int socket = client_sockets_.emplace_back(open_udp_socket(port.relay_address.value(), options)).get();
    if (options.reuse_port) attach_shard_steering(socket, scenario, config.thread_count);
    dispatcher.watch_descriptor(socket, EPOLLIN, [this, gateway](std::uint32_t) { read_client_socket(gateway); });
  }
}

ByteView DatagramProxy::deliver_datagrams(const PacketHeader& header, ByteView bytes) {
  if (header.peer_role == Role::desktop) {
    ingest_.deliver_datagram(header, bytes);
    return {};
  }
  if (header.direction == Direction::to_gateway) {
    nat_.send_datagrams(header, bytes);
    return {};
  }
  OutgoingSegments segments{bytes, header.segment_size,
                            config_.gateways[header.gateway].ports[Role::client].relay_address.value()};
  segments.destination.port = static_cast<std::uint16_t>(header.flow_id);
  sender_.send_batch(client_sockets_[header.gateway].get(), {&segments, 1});
  return bytes.subspan(std::min(bytes.size(), segments.accepted_count * header.segment_size));
}

std::uint32_t DatagramProxy::get_overflow_count(Direction direction) const {
  if (direction == Direction::from_gateway) return nat_.get_overflow_count();
  std::uint32_t overflow_count = 0;
  for (const FileDescriptor& socket : client_sockets_) overflow_count += get_socket_drop_count(socket.get());
  return overflow_count;
}

void DatagramProxy::read_client_socket(GatewayId gateway) {
  reader_.read_socket(client_sockets_[gateway], [&](const ReceivedSegments& arrival) {
    const std::optional<SessionId> session_id = find_datagram_session(scenario_, arrival.bytes);
    if (!session_id) return;
    const PacketHeader header{.direction = Direction::to_gateway,
                              .gateway = gateway,
                              .session_id = *session_id,
                              .flow_id = arrival.source.port,
                              .segment_size = static_cast<std::uint32_t>(arrival.segment_size)};
    router_.route_packet(header, arrival.bytes, arrival.arrival_time);
  });
}

}  // namespace vuora
