#pragma once

#include "core/session/gateway/gateway_shard.h"
#include "gateway/webtransport/quic_router.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// One worker's WebTransport connections, between its UDP socket and its GatewayShard. They have no timers and send
/// only in send_bursts, so every packet is in a session's ledger record. For one thread at a time.
class WebTransportShard {
 public:
  /// Connections that have carried no authentic datagram. Another one replaces the oldest.
  static constexpr std::size_t kMaxUnboundCount = 64;
  /// Connections of one session. Another one replaces the least recently used.
  static constexpr std::size_t kMaxSessionConnectionCount = 4;

  WebTransportShard(QuicRouter& router, std::size_t shard_index, GatewayShard& shard)
      : router_(router), shard_index_(shard_index), shard_(shard) {}

  /// It is readable while read_packets has input from another thread.
  [[nodiscard]] int get_descriptor() const { return router_.get_inbox(shard_index_).get_descriptor(); }
  /// Takes a datagram from the worker's socket. Returns false if it is not QUIC, or is refused.
  [[nodiscard]] bool route_packet(const ReceivedSegments& datagram) {
    return has_quic_bit(datagram.bytes) && route_quic_packet(datagram);
  }
  /// Call after route_packet has taken a socket's batch.
  void read_routed_packets() {
    if (has_routed_packets_) read_packets();
  }
  void read_packets();
  [[nodiscard]] std::uint64_t get_drop_count() const { return router_.get_inbox(shard_index_).get_drop_count(); }

  /// Sends the bursts whose route has a `quic_id`, and sets their results.
  void send_bursts(std::span<OutgoingBurst> bursts, UdpSender& sender, int socket);
  [[nodiscard]] QuicControlCounters take_quic_control(QuicId quic_id);

  /// Call it several times a second.
  void remove_idle_connections(Timestamp now);
  [[nodiscard]] std::vector<std::pair<SocketAddress, QuicKey>> list_sources() const {
    return router_.list_sources(shard_index_);
  }

 private:
  struct Connection {
    std::unique_ptr<WebTransportConnection> quic;
    SessionId session_id = 0;
    SocketAddress peer_address;  // Of the latest authentic datagram, or else of the handshake.
    bool is_bound = false;       // The session has accepted a datagram.
    Timestamp expiry_time;
    int unbound_packet_count = 0;
  };

  /// The source of one element of `segments_`.
  struct SegmentSource {
    WebTransportConnection* connection = nullptr;
    OutgoingBurst* burst = nullptr;  // Null for a control packet.
    std::size_t control_packet_index = 0;
  };

  [[nodiscard]] bool route_quic_packet(const ReceivedSegments& datagram);
  void add_connection(OpenedConnection opened, Timestamp now);
  void deliver_datagram(Connection& connection, const DatagramArrival& arrival, Timestamp now);
  /// Applies the limit that a new or newly bound connection may exceed. It invalidates `changed`.
  void limit_connections(const Connection& changed);
  void remove_connection(QuicId quic_id);
  /// Returns the part of `output` that it has used.
  std::size_t write_burst(OutgoingBurst& outgoing, MutableByteView output, Timestamp now);

  QuicRouter& router_;
  std::size_t shard_index_;
  GatewayShard& shard_;
  boost::unordered_flat_map<QuicId, Connection> connections_;
  boost::unordered_flat_map<QuicKey, QuicId> quic_ids_;
  QuicId last_quic_id_ = 0;
  bool has_routed_packets_ = false;
  QuicBatch batch_;
  ByteVector packet_buffer_;
  std::vector<QuicControlPacket> control_packets_;
  std::vector<OutgoingSegments> segments_;
  std::vector<SegmentSource> segment_sources_;
};

}  // namespace vuora
