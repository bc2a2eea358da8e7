#include "gateway/webtransport/quic_router.h"

#include "core/session/gateway/shard_hash.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// The first packets of 500 connections.
constexpr std::size_t kAcceptorInboxSize = 1'024;
/// As many as a worker reads from its socket after a long stall.
constexpr std::size_t kShardInboxSize = 8'192;
/// A connection may send 20,000 packets a second, like a native client. A NAT's new address needs few, until its first
/// authentic datagram makes it the peer's.
constexpr Duration kPeerPacketCharge = 50us;
constexpr Duration kOtherPacketCharge = 2ms;
constexpr Duration kMaxPacketCharge = 50ms;

}  // namespace

QuicRouter::QuicRouter(std::size_t shard_count, bool accepts_remote_peers)
    : accepts_remote_peers_(accepts_remote_peers), acceptor_inbox_(kAcceptorInboxSize) {
  while (shard_inboxes_.size() < shard_count) shard_inboxes_.emplace_back(kShardInboxSize);
}

std::optional<std::size_t> QuicRouter::route_packet(const QuicPacket& packet, Timestamp arrival_time,
                                                    std::size_t caller) {
  const std::optional<QuicKey> key = read_quic_key(packet.bytes);
  std::optional<std::size_t> owner;
  if (key) {
    const std::shared_lock lock(mutex_);
    if (const auto entry = entries_.find(*key); entry != entries_.end()) {
      if (!entry->second.admit_packet(packet.peer_address, arrival_time)) return std::nullopt;
      owner = entry->second.owner;
    }
  }
  if (!owner) {
    if (!(accepts_remote_peers_ || is_loopback_address(packet.peer_address)) || !is_quic_initial(packet.bytes))
      return std::nullopt;
    owner = kAcceptor;
  }
  const bool is_queued = get_inbox(*owner).push_packet(packet, arrival_time, owner != caller);
  return is_queued || owner != kAcceptor ? owner : std::nullopt;
}

bool QuicRouter::Entry::admit_packet(const SocketAddress& source, Timestamp arrival_time) {
  const bool is_peer = source == peer_address;
  const std::atomic_ref<Timestamp> charge_time(is_peer ? peer_charge_time : other_charge_time);
  const Timestamp start_time = std::max(charge_time.load(std::memory_order_relaxed), arrival_time);
  if ((!is_peer && !is_bound) || start_time >= arrival_time + kMaxPacketCharge) return false;
  charge_time.store(start_time + (is_peer ? kPeerPacketCharge : kOtherPacketCharge), std::memory_order_relaxed);
  return true;
}

void QuicRouter::set_owner(QuicKey key, std::size_t owner, const SocketAddress& peer_address, bool is_bound) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[key];
  entry.owner = owner;
  entry.peer_address = peer_address;
  entry.is_bound = is_bound;
}

void QuicRouter::remove_key(QuicKey key) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(key);
}

std::optional<std::size_t> QuicRouter::find_owner(QuicKey key) const {
  const std::shared_lock lock(mutex_);
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? std::optional(entry->second.owner) : std::nullopt;
}

std::vector<std::pair<SocketAddress, QuicKey>> QuicRouter::list_sources(std::size_t shard_index) const {
  std::vector<std::pair<SocketAddress, QuicKey>> sources;
  const std::shared_lock lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    if (entry.is_bound && compute_shard_index(key, get_shard_count()) == shard_index)
      sources.emplace_back(entry.peer_address, key);
  }
  return sources;
}

}  // namespace vuora
