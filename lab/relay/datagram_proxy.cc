#include "lab/relay/datagram_proxy.h"

#include <algorithm>

#include "core/protocol/datagram_prefix.h"
#include "lab/relay/shard_steering.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

constexpr int kReceiveBufferBytes = 32'000'000;
/// The NAT sockets of all threads hold this much of an uplink, so a thread that is descheduled loses no datagram.
constexpr Duration kBufferedDuration = 200ms;
/// Reached only without CAP_NET_ADMIN, where net.core.rmem_max may allow as little as 208 KiB for each socket.
constexpr std::size_t kMaxNatSocketCount = 256;
constexpr std::size_t kGroBatchSize = 32;
constexpr std::size_t kDatagramBatchSize = 256;
/// A socket serves hundreds of sessions, so it must get more of a round than a TCP connection does.
constexpr std::size_t kMaxBatchCountPerRead = 16;
/// The size limit of one UDP_SEGMENT send.
constexpr std::size_t kMaxJoinedSize = 65'507;

/// Gives each access link its own /24 of the loopback network, because a gateway groups its clients by network.
SocketAddress get_public_address(const SessionPlan& session) {
  const auto high_byte = static_cast<std::uint8_t>(1 + (session.link_index / 256 % 254));
  return {.ip = {127, high_byte, static_cast<std::uint8_t>(session.link_index), 1}};
}

}  // namespace

DatagramProxy::DatagramProxy(const Scenario& scenario, const RelayConfig& config, EventDispatcher& dispatcher,
                             PacketRouter& router)
    : scenario_(scenario),
      config_(config),
      router_(router),
      batch_size_(config.enable_gro ? kGroBatchSize : kDatagramBatchSize),
      receiver_(config.enable_gro ? UdpReceiver(batch_size_) : UdpReceiver(batch_size_, kMaxDatagramSize)),
      next_socket_indexes_(config.gateways.size()) {
  const UdpSocketOptions options{.receive_buffer_bytes = kReceiveBufferBytes, .reuse_port = config.thread_count > 1};
  for (GatewayId gateway = 0; gateway < config.gateways.size(); ++gateway) {
    const GatewayRoute& route = config.gateways[gateway];
    const PortRoute& port = route.ports[Role::client];
    const int socket = client_sockets_.emplace_back(open_udp_socket(port.relay_address.value(), options)).get();
    if (options.reuse_port) attach_shard_steering(socket, scenario, config.thread_count);
    dispatcher.watch_descriptor(socket, EPOLLIN, [this, gateway](std::uint32_t) { read_client_socket(gateway); });
    if (route.host_index == config.host_index) gateways_by_port_[port.gateway_address.port] = gateway;
  }
  open_nat_sockets(dispatcher);
}

ByteView DatagramProxy::deliver_datagrams(const PacketHeader& header, ByteView bytes) {
  const PortRoute& port = config_.gateways[header.gateway].ports[Role::client];
  OutgoingSegments segments{bytes, header.segment_size, port.gateway_address};
  if (header.direction == Direction::to_gateway) {
    const SocketAddress source = get_public_address(scenario_.sessions[header.session_id]);
    segments.source = &source;
    sender_.send_batch(nat_sockets_[find_or_add_mapping(header)].get(), {&segments, 1});
  } else {
    segments.destination = port.relay_address.value();
    segments.destination.port = static_cast<std::uint16_t>(header.flow_id);
    sender_.send_batch(client_sockets_[header.gateway].get(), {&segments, 1});
  }
  return bytes.subspan(std::min(bytes.size(), segments.accepted_count * header.segment_size));
}

std::uint32_t DatagramProxy::get_overflow_count(Direction direction) const {
  std::uint32_t overflow_count = 0;
  for (const FileDescriptor& socket : direction == Direction::from_gateway ? nat_sockets_ : client_sockets_) {
    overflow_count += get_socket_drop_count(socket.get());
  }
  return overflow_count;
}

void DatagramProxy::open_nat_sockets(EventDispatcher& dispatcher) {
  const SocketAddress address{.ip_version = scenario_.cluster.ip_version};  // Any address of the loopback device.
  const UdpSocketOptions options{.receive_buffer_bytes = kReceiveBufferBytes, .enable_gro = config_.enable_gro};
  WireBytes missing_size = scenario_.cluster.scheduler.uplink_rate * kBufferedDuration / config_.thread_count;
  while (nat_sockets_.size() < (missing_size.count > 0 ? kMaxNatSocketCount : kMaxMappingCount)) {
    const std::size_t index = nat_sockets_.size();
    const int socket = nat_sockets_.emplace_back(open_udp_socket(address, options)).get();
    set_socket_option(socket, SOL_SOCKET, SO_BINDTODEVICE, std::to_array("lo"));
    missing_size.count -= get_buffer_sizes(socket).receive_bytes;
    dispatcher.watch_descriptor(socket, EPOLLIN, [this, index](std::uint32_t) { read_nat_socket(index); });
  }
}

void DatagramProxy::read_socket(const FileDescriptor& socket, const auto& handle_arrival) {
  for (std::size_t index = 0; index < kMaxBatchCountPerRead; ++index) {
    const std::span<const ReceivedSegments> batch = receiver_.receive_batch(socket.get());
    std::ranges::for_each(batch, handle_arrival);
    if (batch.size() < batch_size_) return;
  }
  has_backlog_ = true;
}

void DatagramProxy::read_client_socket(GatewayId gateway) {
  read_socket(client_sockets_[gateway], [&](const ReceivedSegments& arrival) {
    const std::optional<SessionId> session_id = find_session(arrival.bytes);
    if (!session_id) return;
    const PacketHeader header{.direction = Direction::to_gateway,
                              .gateway = gateway,
                              .session_id = *session_id,
                              .flow_id = arrival.source.port,
                              .segment_size = static_cast<std::uint32_t>(arrival.segment_size)};
    router_.route_packet(header, arrival.bytes, arrival.arrival_time);
  });
}

void DatagramProxy::read_nat_socket(std::size_t socket_index) {
  read_socket(nat_sockets_[socket_index], [&](const ReceivedSegments& arrival) {
    if (config_.enable_gro) {
      route_gateway_burst(socket_index, arrival);
    } else {
      join_datagram(socket_index, arrival);
    }
  });
  route_joined_burst(socket_index);
}

void DatagramProxy::join_datagram(std::size_t socket_index, const ReceivedSegments& datagram) {
  const std::size_t segment_size = joined_burst_.segment_size;
  const bool continues_burst =
      !joined_bytes_.empty() && datagram.arrival_time == joined_burst_.arrival_time &&
      datagram.source == joined_burst_.source && read_session_id(datagram.bytes) == read_session_id(joined_bytes_) &&
      joined_bytes_.size() % segment_size == 0 && datagram.bytes.size() <= segment_size &&
      joined_bytes_.size() + datagram.bytes.size() <= std::min(kMaxJoinedSize, kMaxBurstDatagramCount * segment_size);
  if (!continues_burst) {
    route_joined_burst(socket_index);
    joined_burst_ = datagram;
  }
  joined_bytes_.insert(joined_bytes_.end(), datagram.bytes.begin(), datagram.bytes.end());
}

void DatagramProxy::route_joined_burst(std::size_t socket_index) {
  joined_burst_.bytes = joined_bytes_;
  if (!joined_bytes_.empty()) route_gateway_burst(socket_index, joined_burst_);
  joined_bytes_.clear();
}

void DatagramProxy::route_gateway_burst(std::size_t socket_index, const ReceivedSegments& burst) {
  // On loopback, one read is at most one send call's burst, so all its datagrams belong to one session.
  const std::optional<SessionId> session_id = find_session(burst.bytes);
  const auto gateway = gateways_by_port_.find(burst.source.port);
  if (!session_id || gateway == gateways_by_port_.end()) return;
  const Mappings& mappings = mappings_[{*session_id, gateway->second}];
  const auto match = std::ranges::find(mappings, socket_index, &Mapping::socket_index);
  // Without a mapping the burst is still counted. The kernel then refuses its port 0, which counts as a drop.
  const Mapping mapping = match == mappings.end() ? Mapping{} : *match;
  const PacketHeader header{.gateway = gateway->second,
                            .session_id = *session_id,
                            .flow_id = mapping.client_port,
                            .segment_size = static_cast<std::uint32_t>(burst.segment_size),
                            .rebind_count = mapping.rebind_count};
  router_.route_packet(header, burst.bytes, burst.arrival_time);
}

std::optional<SessionId> DatagramProxy::find_session(ByteView datagram) const {
  const std::optional<SessionId> session_id = read_session_id(datagram);
  return session_id && *session_id < scenario_.sessions.size() ? session_id : std::nullopt;
}

std::size_t DatagramProxy::find_or_add_mapping(const PacketHeader& header) {
  Mappings& mappings = mappings_[{header.session_id, header.gateway}];
  for (const Mapping& mapping : mappings) {
    if (mapping.client_port == header.flow_id && mapping.rebind_count == header.rebind_count) {
      return mapping.socket_index;
    }
  }
  const std::size_t index =
      mappings.empty() ? next_socket_indexes_[header.gateway]++ : mappings.back().socket_index + 1;
  if (mappings.size() == kMaxMappingCount) mappings.erase(mappings.begin());
  mappings.push_back({header.flow_id, header.rebind_count, index % nat_sockets_.size()});
  return mappings.back().socket_index;
}

}  // namespace vuora
