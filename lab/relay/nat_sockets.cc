#include "lab/relay/nat_sockets.h"

#include <algorithm>

#include "core/protocol/datagram_prefix.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

/// The sockets of all threads hold this much of an uplink, so a thread that is descheduled loses no datagram.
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

SharedSocketReader::SharedSocketReader(bool enable_gro)
    : batch_size_(enable_gro ? kGroBatchSize : kDatagramBatchSize),
      receiver_(enable_gro ? UdpReceiver(batch_size_) : UdpReceiver(batch_size_, kMaxDatagramSize)) {}

void SharedSocketReader::read_socket(const FileDescriptor& socket,
                                     const std::function<void(const ReceivedSegments&)>& handle_arrival) {
  for (std::size_t index = 0; index < kMaxBatchCountPerRead; ++index) {
    const std::span<const ReceivedSegments> batch = receiver_.receive_batch(socket.get());
    for (const ReceivedSegments& arrival : batch) handle_arrival(arrival);
    if (batch.size() < batch_size_) return;
  }
  has_backlog_ = true;
}

std::optional<SessionId> find_datagram_session(const Scenario& scenario, ByteView datagram) {
  const std::optional<SessionId> session_id = read_session_id(datagram);
  return session_id && *session_id < scenario.sessions.size() ? session_id : std::nullopt;
}

NatSockets::NatSockets(const Scenario& scenario, NatOptions options, EventDispatcher& dispatcher,
                       SharedSocketReader& reader, PacketRouter& router)
    : scenario_(scenario),
      options_(std::move(options)),
      reader_(reader),
      router_(router),
      next_socket_indexes_(options_.gateway_addresses.size()) {
  for (GatewayId gateway = 0; gateway < options_.gateway_addresses.size(); ++gateway) {
    gateways_by_address_[options_.gateway_addresses[gateway]] = gateway;
  }
  const SocketAddress address{.ip_version = scenario.cluster.ip_version};
  const UdpSocketOptions socket_options{.receive_buffer_bytes = kSharedSocketBufferBytes,
                                        .enable_gro = options_.enable_gro};
  WireBytes missing_size = scenario.cluster.scheduler.uplink_rate * kBufferedDuration / options_.thread_count;
  while (sockets_.size() < (missing_size.count > 0 ? kMaxNatSocketCount : kMaxMappingCount)) {
    const std::size_t index = sockets_.size();
    const int socket = sockets_.emplace_back(open_udp_socket(address, socket_options)).get();
    if (options_.is_loopback) set_socket_option(socket, SOL_SOCKET, SO_BINDTODEVICE, std::to_array("lo"));
    if (index == 0 || missing_size.count > 0) ++initial_socket_count_;
    missing_size.count -= get_buffer_sizes(socket).receive_bytes;
    dispatcher.watch_descriptor(socket, EPOLLIN, [this, index](std::uint32_t) { read_socket(index); });
  }
}

void NatSockets::send_datagrams(const PacketHeader& header, ByteView bytes) {
  const SocketAddress source = get_public_address(scenario_.sessions[header.session_id]);
  OutgoingSegments segments{.bytes = bytes,
                            .segment_size = header.segment_size,
                            .destination = options_.gateway_addresses[header.gateway],
                            .source = options_.is_loopback ? &source : nullptr};
  sender_.send_batch(sockets_[find_or_add_mapping(header)].get(), {&segments, 1});
}

std::uint32_t NatSockets::get_overflow_count() const {
  std::uint32_t overflow_count = 0;
  for (const FileDescriptor& socket : sockets_) overflow_count += get_socket_drop_count(socket.get());
  return overflow_count;
}

void NatSockets::read_socket(std::size_t socket_index) {
  reader_.read_socket(sockets_[socket_index], [&](const ReceivedSegments& arrival) {
    if (options_.enable_gro) {
      divide_by_session(socket_index, arrival);
    } else {
      join_datagram(socket_index, arrival);
    }
  });
  route_joined_burst(socket_index);
}

void NatSockets::join_datagram(std::size_t socket_index, const ReceivedSegments& datagram) {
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

void NatSockets::route_joined_burst(std::size_t socket_index) {
  joined_burst_.bytes = joined_bytes_;
  if (!joined_bytes_.empty()) route_burst(socket_index, joined_burst_);
  joined_bytes_.clear();
}

void NatSockets::divide_by_session(std::size_t socket_index, const ReceivedSegments& arrival) {
  ReceivedSegments burst = arrival;
  for (MutableByteView remainder = arrival.bytes; !remainder.empty();
       remainder = remainder.subspan(burst.bytes.size())) {
    std::size_t size = arrival.segment_size;
    while (size < remainder.size() && read_session_id(remainder.subspan(size)) == read_session_id(remainder)) {
      size += arrival.segment_size;
    }
    burst.bytes = remainder.first(std::min(size, remainder.size()));
    route_burst(socket_index, burst);
  }
}

void NatSockets::route_burst(std::size_t socket_index, const ReceivedSegments& burst) {
  const std::optional<SessionId> session_id = find_datagram_session(scenario_, burst.bytes);
  const auto gateway = gateways_by_address_.find(burst.source);
  if (!session_id || gateway == gateways_by_address_.end()) return;
  const Mappings& mappings = mappings_[{*session_id, gateway->second}];
  const auto match = std::ranges::find(mappings, socket_index, &Mapping::socket_index);
  // Without a mapping the burst is still counted. No client has the flow 0, so it then counts as a drop.
  const Mapping mapping = match == mappings.end() ? Mapping{} : *match;
  const PacketHeader header{.gateway = gateway->second,
                            .session_id = *session_id,
                            .flow_id = mapping.flow_id,
                            .segment_size = static_cast<std::uint32_t>(burst.segment_size),
                            .rebind_count = mapping.rebind_count};
  router_.route_packet(header, burst.bytes, burst.arrival_time);
}

std::size_t NatSockets::find_or_add_mapping(const PacketHeader& header) {
  Mappings& mappings = mappings_[{header.session_id, header.gateway}];
  for (const Mapping& mapping : mappings) {
    if (mapping.flow_id == header.flow_id && mapping.rebind_count == header.rebind_count) return mapping.socket_index;
  }
  const std::size_t index = mappings.empty() ? next_socket_indexes_[header.gateway]++ % initial_socket_count_
                                             : (mappings.back().socket_index + 1) % sockets_.size();
  if (mappings.size() == kMaxMappingCount) mappings.erase(mappings.begin());
  mappings.push_back({header.flow_id, header.rebind_count, index});
  return index;
}

}  // namespace vuora
