#include "gateway/webtransport/webtransport_shard.h"

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// A client's first datagram may overtake its Hello, which TCP must then retransmit.
constexpr Duration kUnboundTimeout = 5s;
/// Longer than the silence after which a session closes its client's connection.
constexpr Duration kBoundTimeout = 15s;
constexpr int kMaxUnboundPacketCount = 128;

}  // namespace

bool WebTransportShard::route_quic_packet(const ReceivedSegments& datagram) {
  const std::optional<std::size_t> owner = router_.route_packet({datagram.bytes, datagram.source, datagram.destination},
                                                                datagram.arrival_time, shard_index_);
  has_routed_packets_ = has_routed_packets_ || owner == shard_index_;
  return owner.has_value();
}

void WebTransportShard::read_packets() {
  has_routed_packets_ = false;
  router_.get_inbox(shard_index_).take_batch(batch_);
  const Timestamp now = get_monotonic_time();
  for (OpenedConnection& opened : batch_.connections) add_connection(std::move(opened), now);
  batch_.visit_packets([&](const QuicPacket& packet, Timestamp arrival_time) {
    const auto entry = quic_ids_.find(read_quic_key(packet.bytes).value());
    if (entry == quic_ids_.end()) return;
    const QuicId quic_id = entry->second;
    Connection& connection = connections_.at(quic_id);
    const bool was_bound = connection.is_bound;
    const auto handle_datagram = [&](MutableByteView datagram) {
      deliver_datagram(connection, {datagram, {.address = packet.peer_address, .quic_id = quic_id}, arrival_time}, now);
    };
    connection.quic->read_packet(packet.bytes, now, std::cref(handle_datagram));
    if (connection.quic->is_closed() ||
        (!connection.is_bound && ++connection.unbound_packet_count > kMaxUnboundPacketCount)) {
      remove_connection(quic_id);
    } else if (!was_bound && connection.is_bound) {
      limit_connections(connection);
    }
  });
}

void WebTransportShard::add_connection(OpenedConnection opened, Timestamp now) {
  if (connections_.size() == std::numeric_limits<QuicId>::max())
    return router_.remove_key(opened.connection->get_key());
  do {
    ++last_quic_id_;
  } while (last_quic_id_ == 0 || connections_.contains(last_quic_id_));
  quic_ids_[opened.connection->get_key()] = last_quic_id_;
  Connection& connection =
      connections_[last_quic_id_] = {.quic = std::move(opened.connection),
                                     .session_id = read_session_id(opened.first_datagram).value_or(0),
                                     .peer_address = opened.peer_address,
                                     .expiry_time = now + kUnboundTimeout};
  deliver_datagram(connection, {opened.first_datagram, {.address = opened.peer_address, .quic_id = last_quic_id_}, now},
                   now);
  limit_connections(connection);
}

void WebTransportShard::deliver_datagram(Connection& connection, const DatagramArrival& arrival, Timestamp now) {
  if (read_session_id(arrival.bytes) != connection.session_id) return;
  const std::uint64_t rejected_count = shard_.count_rejected_datagrams();
  shard_.prepare_datagram_input(arrival.bytes);
  shard_.handle_datagram(arrival, now);
  if (shard_.count_rejected_datagrams() != rejected_count) return;
  connection.expiry_time = now + kBoundTimeout;
  if (std::exchange(connection.is_bound, true) && connection.peer_address == arrival.route.address) return;
  connection.peer_address = arrival.route.address;
  router_.set_owner(connection.quic->get_key(), shard_index_, connection.peer_address, true);
}

void WebTransportShard::limit_connections(const Connection& changed) {
  const bool is_bound = changed.is_bound;
  std::vector<std::pair<Timestamp, QuicId>> peers;
  for (const auto& [quic_id, connection] : connections_) {
    if (connection.is_bound == is_bound && (!is_bound || connection.session_id == changed.session_id)) {
      peers.emplace_back(connection.expiry_time, quic_id);
    }
  }
  if (peers.size() > (is_bound ? kMaxSessionConnectionCount : kMaxUnboundCount))
    remove_connection(std::ranges::min(peers).second);
}

void WebTransportShard::remove_connection(QuicId quic_id) {
  const QuicKey key = connections_.at(quic_id).quic->get_key();
  router_.remove_key(key);
  quic_ids_.erase(key);
  connections_.erase(quic_id);
}

void WebTransportShard::remove_idle_connections(Timestamp now) {
  std::vector<QuicId> idle_ids;
  for (const auto& [quic_id, connection] : connections_) {
    if (now >= connection.expiry_time) idle_ids.push_back(quic_id);
  }
  for (const QuicId quic_id : idle_ids) remove_connection(quic_id);
}

void WebTransportShard::send_bursts(std::span<OutgoingBurst> bursts, UdpSender& sender, int socket) {
  std::size_t size = 0;
  for (const OutgoingBurst& outgoing : bursts) {
    if (outgoing.burst.route.quic_id != 0) size += outgoing.burst.traffic.wire_bytes.count;
  }
  if (size == 0) return;
  packet_buffer_.resize(std::max(packet_buffer_.size(), size));
  control_packets_.clear();
  segments_.clear();
  segment_sources_.clear();
  const Timestamp now = get_monotonic_time();
  MutableByteView output = packet_buffer_;
  for (OutgoingBurst& outgoing : bursts) {
    if (outgoing.burst.route.quic_id != 0) output = output.subspan(write_burst(outgoing, output, now));
  }
  sender.send_batch(socket, segments_);
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    const OutgoingSegments& segments = segments_[index];
    const SegmentSource& source = segment_sources_[index];
    if (source.burst != nullptr) {
      source.burst->accepted_count = segments.accepted_count;
      if (segments.accepted_count * segments.segment_size < segments.bytes.size())
        source.burst->has_send_error = segments.has_send_error;
    } else if (segments.accepted_count > 0) {
      source.connection->record_sent_packet(control_packets_[source.control_packet_index],
                                            segments.destination.ip_version);
    }
  }
}

std::size_t WebTransportShard::write_burst(OutgoingBurst& outgoing, MutableByteView output, Timestamp now) {
  const Burst& burst = outgoing.burst;
  outgoing.accepted_count = 0;
  outgoing.has_send_error = true;
  const auto entry = connections_.find(burst.route.quic_id);
  if (entry == connections_.end() || entry->second.session_id != read_session_id(burst.bytes)) return 0;
  WebTransportConnection& connection = *entry->second.quic;

  const std::size_t packet_size = burst.segment_size + kQuicOverhead;
  const auto datagram_count = static_cast<std::size_t>(burst.traffic.datagram_count);
  const std::size_t first_control_index = control_packets_.size();
  std::size_t count = 0;
  while (count < datagram_count &&
         connection.write_datagram(get_segment(burst.bytes, burst.segment_size, count),
                                   output.subspan(count * packet_size, packet_size), now, control_packets_)) {
    ++count;
  }
  outgoing.has_send_error = count < datagram_count;

  const SocketAddress& local_address = connection.get_local_address();
  const SocketAddress* const source = local_address != SocketAddress{} ? &local_address : nullptr;
  for (std::size_t index = first_control_index; index < control_packets_.size(); ++index) {
    const QuicControlPacket& packet = control_packets_[index];  // Its bytes stay in place if the list grows.
    segments_.push_back({packet.bytes, packet.bytes.size(), burst.route.address, 0, source});
    segment_sources_.push_back({.connection = &connection, .control_packet_index = index});
  }
  if (count == 0) return 0;
  segments_.push_back({output.first(count * packet_size), packet_size, burst.route.address, 0, source});
  segments_.back().permits_segmentation = burst.permits_segmentation;
  segment_sources_.push_back({.burst = &outgoing});
  return count * packet_size;
}

QuicControlCounters WebTransportShard::take_quic_control(QuicId quic_id) {
  const auto entry = connections_.find(quic_id);
  return entry != connections_.end() ? entry->second.quic->take_control_counters() : QuicControlCounters{};
}

}  // namespace vuora
