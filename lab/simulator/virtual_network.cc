#include "lab/simulator/virtual_network.h"

#include <boost/endian/conversion.hpp>

#include "lab/workload/hashing.h"

namespace vuora {
namespace {

/// A sender's and a receiver's TCP buffers together, after Linux has tuned them for a video stream.
constexpr std::size_t kStreamBufferSize = 2'000'000;
/// A flow id starts with the index of the session's access link, which is also the network prefix of its address.
constexpr int kFlowLinkShift = 40;
constexpr std::size_t kAddressFlowOffset = 8;

}  // namespace

StreamPacket parse_stream_packet(MutableByteView bytes) {
  return {.content = static_cast<StreamContent>(bytes.back()), .body = bytes.first(bytes.size() - 1)};
}

SocketAddress get_source_address(const PacketHeader& header, IpVersion ip_version) {
  SocketAddress address{.port = static_cast<std::uint16_t>(header.rebind_count + 1), .ip_version = ip_version};
  boost::endian::store_big_u24(address.ip.data(), header.flow_id >> kFlowLinkShift);
  boost::endian::store_big_u64(&address.ip[kAddressFlowOffset], header.flow_id);
  return address;
}

void set_destination_address(PacketHeader& header, const SocketAddress& address) {
  header.flow_id = boost::endian::load_big_u64(&address.ip[kAddressFlowOffset]);
  header.rebind_count = address.port - 1;
}

VirtualNetwork::VirtualNetwork(const Scenario& scenario, PacketExchange& exchange, std::size_t domain_index,
                               const VirtualClock& clock)
    : seed_(scenario.seed),
      clock_(clock),
      exchange_(exchange),
      links_(exchange.get_links(domain_index)),
      last_flow_id_(domain_index) {}

std::uint64_t VirtualNetwork::allocate_flow_id(const SessionPlan& session) {
  last_flow_id_ += exchange_.get_plan().get_domain_count();
  return (session.link_index << kFlowLinkShift) + last_flow_id_;
}

ChannelSecrets VirtualNetwork::derive_secrets(const PacketHeader& header) const {
  const auto direction = static_cast<std::uint64_t>(header.direction);
  ChannelSecrets secrets;
  boost::endian::store_big_u64(secrets.send.data(), derive_seed("secret", {seed_, header.flow_id, direction}));
  boost::endian::store_big_u64(secrets.receive.data(), derive_seed("secret", {seed_, header.flow_id, 1 - direction}));
  return secrets;
}

void VirtualNetwork::send_datagrams(PacketHeader header, ByteView bytes) {
  header.kind = PacketKind::datagrams;
  send_packet(header, bytes);
}

void VirtualNetwork::open_stream(PacketHeader header) {
  header.kind = PacketKind::stream_open;
  send_packet(header, {});
}

void VirtualNetwork::close_stream(PacketHeader header) {
  header.kind = PacketKind::stream_close;
  send_packet(header, {});
}

void VirtualNetwork::write_stream(PacketHeader header, StreamContent content, ByteView first_part,
                                  ByteView second_part) {
  packet_.assign(first_part.begin(), first_part.end());
  packet_.insert(packet_.end(), second_part.begin(), second_part.end());
  packet_.push_back(static_cast<std::uint8_t>(content));
  exchange_.get_unread_sizes(header)[header.flow_id] += packet_.size();
  header.kind = PacketKind::stream_data;
  send_packet(header, packet_);
}

void VirtualNetwork::drop_packet(const PacketHeader& header, MutableByteView bytes) {
  if (header.kind != PacketKind::stream_data) return;
  const auto [content, body] = parse_stream_packet(bytes);
  if (content != StreamContent::datagram) return;
  links_.record_drop(header, body.size(), RelayDropCause::client_absent, clock_.get_time());
}

void VirtualNetwork::drop_undelivered_packets() {
  links_.deliver_packets(kNever, [this](const PacketHeader& header, MutableByteView bytes) {
    if (header.direction == Direction::from_gateway) drop_packet(header, bytes);
  });
}

void VirtualNetwork::consume_stream_bytes(const PacketHeader& header, std::size_t size) {
  auto& sizes = exchange_.get_unread_sizes(header);
  const auto entry = sizes.find(header.flow_id);
  entry->second -= size;
  if (entry->second == 0) sizes.erase(entry);
}

std::size_t VirtualNetwork::get_unsent_size(const PacketHeader& header) const {
  const auto& sizes = exchange_.get_unread_sizes(header);
  const auto entry = sizes.find(header.flow_id);
  return entry == sizes.end() ? 0 : entry->second - std::min(entry->second, kStreamBufferSize);
}

bool VirtualNetwork::is_stream_writable(const PacketHeader& header) const {
  const Network& session_links = exchange_.get_links(exchange_.get_plan().get_session_domain(header));
  return !session_links.is_stream_full(header) && get_unsent_size(header) == 0;
}

void VirtualNetwork::send_packet(const PacketHeader& header, ByteView bytes) {
  const Timestamp now = clock_.get_time();
  if (header.direction == Direction::to_gateway || !exchange_.get_plan().is_divided()) {
    links_.send_packet(header, bytes, now);
    return;
  }
  const Network::UplinkOutput output = links_.cross_uplink(header, bytes, now);
  exchange_.post_packet(header, output.bytes, now, output.finish_time);
}

}  // namespace vuora
