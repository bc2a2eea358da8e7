#pragma once

#include <map>

#include "platform/io/handshake_turns.h"
#include "platform/io/tls_acceptor.h"
#include "platform/quic/address_validator.h"

namespace vuora {

/// Runs each connection from its first packet to its first datagram. Sans-I/O and not thread-safe.
class WebTransportListener {
 public:
  /// Allows three retransmissions on a lossy link.
  static constexpr Duration kTimeout = 5s;
  /// Holds the new connections of a failed gateway's sessions.
  static constexpr std::size_t kMaxPendingCount = 1'024;

  class Observer {
   public:
    virtual ~Observer() = default;

    /// Returns whether the kernel has accepted `packet`.
    virtual bool send_packet(const QuicPacket& packet) = 0;
    [[nodiscard]] virtual QuicCredentials get_credentials() = 0;
    /// The packets with `key` belong to the listener, until one of the next two calls.
    virtual void add_key(QuicKey key, const SocketAddress& peer_address) = 0;
    virtual void remove_key(QuicKey key) = 0;
    /// `unread_packets` followed the one with the first datagram, from the same address.
    virtual void handle_connection(OpenedConnection opened, std::vector<ByteVector> unread_packets) = 0;
  };

  explicit WebTransportListener(Observer& observer) : observer_(observer) {}

  /// Costs at most a Retry token. All other work waits for run_turn.
  void handle_packet(const QuicPacket& packet, Timestamp now);
  /// Closes the connections that have timed out, and gives a turn to those with a retransmission.
  void handle_timeout(Timestamp now);
  [[nodiscard]] Timestamp get_next_timeout() const { return pending_.empty() ? kNever : scan_time_; }
  [[nodiscard]] bool has_ready_turn() const { return !turns_.is_empty(); }
  /// Advances one connection, which may cost a key exchange. A turn must be ready.
  void run_turn(Timestamp now);

  [[nodiscard]] const HandshakeCounters& get_counters() const { return counters_; }

 private:
  struct PendingConnection {
    QuicKey key = 0;
    SocketAddress peer_address;
    SocketAddress local_address;
    Timestamp deadline;
    Timestamp retransmission_time = kNever;
    ByteVector original_connection_id;
    QuicControlCounters retries;
    std::size_t packet_count = 0;
    std::vector<ByteVector> unread_packets;
    std::unique_ptr<WebTransportConnection> connection;  // Created in the first turn, so that an eviction is cheap.
  };

  void add_connection(const ValidatedInitial& initial, Timestamp now);
  void queue_packet(std::uint64_t id, const QuicPacket& packet);
  PendingConnection extract_connection(std::uint64_t id);
  void close_connection(std::uint64_t id, std::uint64_t& counter);

  Observer& observer_;
  AddressValidator validator_;
  std::map<std::uint64_t, PendingConnection> pending_;  // By id.
  std::map<QuicKey, std::uint64_t> ids_;
  HandshakeTurns turns_;
  HandshakeEvictionOrder eviction_order_;
  std::uint64_t next_id_ = 0;
  Timestamp scan_time_;
  HandshakeCounters counters_;
};

}  // namespace vuora
