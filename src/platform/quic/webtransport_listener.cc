#include "platform/quic/webtransport_listener.h"

namespace vuora {
namespace {

constexpr Duration kScanInterval = 10ms;
/// A handshake takes about 8 packets, and twice as many on a bad link.
constexpr std::size_t kMaxHandshakePacketCount = 64;
constexpr std::size_t kMaxUnreadPacketCount = 8;

}  // namespace

void WebTransportListener::handle_packet(const QuicPacket& packet, Timestamp now) {
  const std::optional<QuicKey> key = read_quic_key(packet.bytes);
  if (const auto id = key ? ids_.find(*key) : ids_.end(); id != ids_.end()) return queue_packet(id->second, packet);
  if (!is_quic_initial(packet.bytes)) return;
  const auto result = validator_.handle_initial(packet, now);
  if (!result) {
    ++counters_.failed_count;
  } else if (const auto* const initial = std::get_if<ValidatedInitial>(&*result)) {
    add_connection(*initial, now);
  } else if (const ByteView retry = std::get<AddressValidator::Retry>(*result).bytes; !retry.empty()) {
    if (observer_.send_packet({retry, packet.peer_address, packet.local_address})) validator_.record_sent_retry();
  }
}

void WebTransportListener::add_connection(const ValidatedInitial& initial, Timestamp now) {
  if (pending_.size() >= kMaxPendingCount)
    close_connection(eviction_order_.select_handshake(), counters_.evicted_count);
  const std::uint64_t id = next_id_++;
  const QuicKey key = read_quic_key(initial.packet.bytes).value();
  pending_[id] = {
      .key = key,
      .peer_address = initial.packet.peer_address,
      .local_address = initial.packet.local_address,
      .deadline = now + kTimeout,
      .original_connection_id = {initial.original_connection_id.begin(), initial.original_connection_id.end()},
      .retries = initial.retries};
  ids_[key] = id;
  eviction_order_.set_source(id, get_unverified_source(initial.packet.peer_address));
  observer_.add_key(key, initial.packet.peer_address);
  queue_packet(id, initial.packet);
}

void WebTransportListener::queue_packet(std::uint64_t id, const QuicPacket& packet) {
  PendingConnection& pending = pending_.at(id);
  if (packet.peer_address != pending.peer_address || pending.unread_packets.size() == kMaxUnreadPacketCount) return;
  if (++pending.packet_count > kMaxHandshakePacketCount) return close_connection(id, counters_.failed_count);
  pending.unread_packets.emplace_back(packet.bytes.begin(), packet.bytes.end());
  turns_.add_handshake(get_unverified_source(pending.peer_address), id);
}

void WebTransportListener::handle_timeout(Timestamp now) {
  if (now < scan_time_) return;
  scan_time_ = now + kScanInterval;
  while (!pending_.empty() && pending_.begin()->second.deadline <= now)
    close_connection(pending_.begin()->first, counters_.timeout_count);
  for (const auto& [id, pending] : pending_) {
    if (pending.retransmission_time <= now) turns_.add_handshake(get_unverified_source(pending.peer_address), id);
  }
}

void WebTransportListener::run_turn(Timestamp now) {
  const std::uint64_t id = turns_.take_turn();
  PendingConnection& pending = pending_.at(id);
  std::vector<ByteVector> packets = std::exchange(pending.unread_packets, {});
  const auto view_packet = [&](ByteView bytes) {
    return QuicPacket{bytes, pending.peer_address, pending.local_address};
  };
  if (!pending.connection) {
    pending.connection = std::make_unique<WebTransportConnection>(
        ValidatedInitial{view_packet(packets.front()), pending.original_connection_id, pending.retries},
        observer_.get_credentials(), now);
  }
  WebTransportConnection& connection = *pending.connection;
  std::optional<ByteVector> datagram;
  for (; !packets.empty() && !datagram; packets.erase(packets.begin())) {
    connection.read_packet(packets.front(), now, [&](ByteView bytes) { datagram.emplace(bytes.begin(), bytes.end()); });
  }
  if (datagram) {
    PendingConnection opened = extract_connection(id);
    observer_.handle_connection({std::move(opened.connection), opened.peer_address, std::move(*datagram)},
                                std::move(packets));
    return;
  }
  std::vector<QuicControlPacket> answers;
  connection.write_control_packets(now, answers);
  for (const QuicControlPacket& answer : answers) {
    if (observer_.send_packet(view_packet(answer.bytes)))
      connection.record_sent_packet(answer, pending.peer_address.ip_version);
  }
  pending.retransmission_time = connection.get_next_timeout();
  if (connection.is_closed()) close_connection(id, counters_.failed_count);
}

WebTransportListener::PendingConnection WebTransportListener::extract_connection(std::uint64_t id) {
  PendingConnection pending = std::move(pending_.extract(id).mapped());
  ids_.erase(pending.key);
  turns_.erase_handshake(get_unverified_source(pending.peer_address), id);
  eviction_order_.erase_handshake(id);
  return pending;
}

void WebTransportListener::close_connection(std::uint64_t id, std::uint64_t& counter) {
  observer_.remove_key(extract_connection(id).key);
  ++counter;
}

}  // namespace vuora
