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

VirtualNetwork::VirtualNetwork(const Scenario& scenario, const std::filesystem::path& run_directory,
                               const VirtualClock& clock)
    : seed_(scenario.seed),
      clock_(clock),
      links_(create_network(scenario, {.run_directory = run_directory,
                                       .part_name = "relay-0",
                                       .start_time = kVirtualStartTime,
                                       .uplinks = create_uplink_queues(scenario, kVirtualStartTime)})) {}

std::uint64_t VirtualNetwork::allocate_flow_id(const SessionPlan& session) {
  return (session.link_index << kFlowLinkShift) + ++last_flow_id_;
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
  links_->send_packet(header, bytes, clock_.get_time());
}

void VirtualNetwork::open_stream(PacketHeader header) {
  header.kind = PacketKind::stream_open;
  links_->send_packet(header, {}, clock_.get_time());
}

void VirtualNetwork::close_stream(PacketHeader header) {
  header.kind = PacketKind::stream_close;
  links_->send_packet(header, {}, clock_.get_time());
}

void VirtualNetwork::write_stream(PacketHeader header, StreamContent content, ByteView first_part,
                                  ByteView second_part) {
  packet_.assign(first_part.begin(), first_part.end());
  packet_.insert(packet_.end(), second_part.begin(), second_part.end());
  packet_.push_back(static_cast<std::uint8_t>(content));
  unread_sizes_[header.direction][header.flow_id] += packet_.size();
  header.kind = PacketKind::stream_data;
  links_->send_packet(header, packet_, clock_.get_time());
}

void VirtualNetwork::drop_packet(const PacketHeader& header, MutableByteView bytes) {
  if (header.kind != PacketKind::stream_data) return;
  const auto [content, body] = parse_stream_packet(bytes);
  if (content != StreamContent::datagram) return;
  links_->record_drop(header, body.size(), RelayDropCause::client_absent, clock_.get_time());
}

void VirtualNetwork::drop_undelivered_packets() {
  links_->deliver_packets(kNever, [this](const PacketHeader& header, MutableByteView bytes) {
    if (header.direction == Direction::from_gateway) drop_packet(header, bytes);
  });
}

void VirtualNetwork::consume_stream_bytes(const PacketHeader& header, std::size_t size) {
  auto& sizes = unread_sizes_[header.direction];
  const auto entry = sizes.find(header.flow_id);
  entry->second -= size;
  if (entry->second == 0) sizes.erase(entry);
}

std::size_t VirtualNetwork::get_unsent_size(const PacketHeader& header) const {
  const auto& sizes = unread_sizes_[header.direction];
  const auto entry = sizes.find(header.flow_id);
  return entry == sizes.end() ? 0 : entry->second - std::min(entry->second, kStreamBufferSize);
}

bool VirtualNetwork::is_stream_writable(const PacketHeader& header) const {
  return !links_->is_stream_full(header) && get_unsent_size(header) == 0;
}

}  // namespace vuora
