#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <shared_mutex>

#include "gateway/webtransport/quic_inbox.h"

namespace vuora {

/// Passes each QUIC packet to the owner of its connection. A connection id is chosen before the session is known, so
/// the kernel steers most packets to another worker than the session's. Thread-safe.
class QuicRouter {
 public:
  /// An owner is a shard's index or this.
  static constexpr std::size_t kAcceptor = SIZE_MAX;

  /// Without `accepts_remote_peers`, only a loopback address may open a connection.
  QuicRouter(std::size_t shard_count, bool accepts_remote_peers);

  [[nodiscard]] std::size_t get_shard_count() const { return shard_inboxes_.size(); }
  [[nodiscard]] QuicInbox& get_inbox(std::size_t owner) {
    return owner == kAcceptor ? acceptor_inbox_ : shard_inboxes_[owner];
  }

  /// Returns the owner of `packet`, which is woken unless it is `caller`. Returns nothing if the packet has none,
  /// exceeds its connection's rate limit, or finds the acceptor's inbox full. A worker's inbox counts its own drops.
  [[nodiscard]] std::optional<std::size_t> route_packet(const QuicPacket& packet, Timestamp arrival_time,
                                                        std::size_t caller);

  /// Until the connection `is_bound` to a session, only packets from `peer_address` pass.
  void set_owner(QuicKey key, std::size_t owner, const SocketAddress& peer_address, bool is_bound = false);
  void remove_key(QuicKey key);
  [[nodiscard]] std::optional<std::size_t> find_owner(QuicKey key) const;
  /// Returns the bound connections whose packets the kernel steers to a shard's socket.
  [[nodiscard]] std::vector<std::pair<SocketAddress, QuicKey>> list_sources(std::size_t shard_index) const;

 private:
  struct Entry {
    std::size_t owner = kAcceptor;
    SocketAddress peer_address;
    bool is_bound = false;
    /// Each packet advances one of these, atomically and under the shared lock.
    Timestamp peer_charge_time;
    Timestamp other_charge_time;

    [[nodiscard]] bool admit_packet(const SocketAddress& source, Timestamp arrival_time);
  };

  bool accepts_remote_peers_;
  QuicInbox acceptor_inbox_;
  std::deque<QuicInbox> shard_inboxes_;
  mutable std::shared_mutex mutex_;
  boost::unordered_flat_map<QuicKey, Entry> entries_;
};

}  // namespace vuora
