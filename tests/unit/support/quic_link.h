#pragma once

#include <random>

#include "core/protocol/datagram_prefix.h"
#include "platform/io/clock.h"
#include "platform/quic/webtransport_listener.h"
#include "support/quic_client.h"

namespace vuora {

/// A QuicClient, a WebTransportListener and the connection that results, on a virtual clock.
class QuicLink final : private WebTransportListener::Observer {
 public:
  explicit QuicLink(std::size_t connection_id_size = 0, std::uint64_t seed = 1)
      : client(now, connection_id_size), random_(seed) {}

  /// Returns whether the listener has handed the connection over.
  bool connect_client() {
    for (const Timestamp end_time = now + 2 * WebTransportListener::kTimeout; !connection && now < end_time;) {
      if (client.unsent_datagrams.empty() && now.time_since_epoch() % 20ms == 0ms)
        client.unsent_datagrams.emplace_back(30);
      advance_time(1ms);
    }
    return connection != nullptr;
  }

  /// Returns whether `datagram` has left at once.
  bool send_datagram(ByteView datagram) {
    ByteVector packet(datagram.size() + kQuicOverhead, 0xff);
    std::vector<QuicControlPacket> control_packets;
    const bool is_written = connection->write_datagram(datagram, packet, now, control_packets);
    for (const QuicControlPacket& control_packet : control_packets) {
      send_packet({control_packet.bytes, client_address});
      connection->record_sent_packet(control_packet, IpVersion::v4);
    }
    if (is_written) forward_to_client({packet, client_address});
    return is_written;
  }

  void advance_time(Duration duration) {
    for (const Timestamp end_time = now + duration; now < end_time; now += 1ms) {
      for (; !downstream_.empty() && downstream_.front().time <= now; downstream_.pop_front())
        client.read_packet(downstream_.front().bytes, now);
      for (ByteVector& packet : client.write_packets(now)) {
        if (!draw_loss()) upstream_.push_back({now + delay, std::move(packet), client_address});
      }
      for (; !upstream_.empty() && upstream_.front().time <= now; upstream_.pop_front())
        deliver_packet({upstream_.front().bytes, upstream_.front().address});
      listener.handle_timeout(now);
      while (listener.has_ready_turn()) listener.run_turn(now);
    }
  }

  void deliver_packet(const QuicPacket& packet) {
    if (!connection) return listener.handle_packet(packet, now);
    connection->read_packet(packet.bytes, now,
                            [&](ByteView bytes) { received_datagrams.emplace_back(bytes.begin(), bytes.end()); });
  }

  Timestamp now{1'000s};
  Duration delay = 20ms;
  double loss_rate = 0;  // In both directions.
  SocketAddress client_address{.ip = {192, 0, 2, 1}, .port = 1};
  QuicClient client;
  WebTransportListener listener{*this};
  std::unique_ptr<WebTransportConnection> connection;
  std::set<QuicKey> pending_keys;
  std::vector<ByteVector> received_datagrams;
  ByteVector last_control_packet;
  QuicControlCounters control_traffic;  // As the link has carried it.

 private:
  struct DelayedPacket {
    Timestamp time;
    ByteVector bytes;
    SocketAddress address;
  };

  bool draw_loss() { return std::bernoulli_distribution(loss_rate)(random_); }

  bool forward_to_client(const QuicPacket& packet) {
    if (draw_loss() || packet.peer_address != client_address) return false;
    downstream_.push_back({now + delay, {packet.bytes.begin(), packet.bytes.end()}});
    return true;
  }

  bool send_packet(const QuicPacket& packet) override {
    last_control_packet.assign(packet.bytes.begin(), packet.bytes.end());
    const Traffic traffic{1, compute_wire_size(packet.bytes.size(), IpVersion::v4)};
    control_traffic.sent += traffic;
    if (forward_to_client(packet)) control_traffic.delivered += traffic;
    return true;
  }
  QuicCredentials get_credentials() override {
    static QuicCertificates certificates;
    return certificates.get_credentials(get_wall_time());
  }
  void add_key(QuicKey key, const SocketAddress& /*peer_address*/) override { pending_keys.insert(key); }
  void remove_key(QuicKey key) override { pending_keys.erase(key); }
  void handle_connection(OpenedConnection opened, std::vector<ByteVector> unread_packets) override {
    connection = std::move(opened.connection);
    for (const ByteVector& packet : unread_packets) deliver_packet({packet, client_address});
  }

  std::mt19937_64 random_;
  std::deque<DelayedPacket> upstream_;
  std::deque<DelayedPacket> downstream_;
};

}  // namespace vuora
