#include "gateway/peers/peer_connection_pool.h"

namespace vuora {
namespace {

/// One for each gateway of the largest fleet, and some for concurrent calls.
constexpr std::size_t kMaxIdleConnectionCount = 1'280;
/// Ends before the peer's timeout, so that a request rarely meets a close.
constexpr Duration kMaxIdleDuration = kPeerIdleTimeout - 2s;

}  // namespace

std::optional<OutgoingPeerConnection> PeerConnectionPool::take_connection(const FleetMember& peer,
                                                                          std::span<const ClusterKey> file_keys) {
  const std::scoped_lock lock(mutex_);
  const Timestamp now = get_monotonic_time();
  while (!entries_.empty() && entries_.back().expiry_time <= now) entries_.pop_back();
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    const ClusterKey& key = candidate.connection.file_key;
    return candidate.gateway_id == peer.addresses.gateway_id && candidate.address == peer.peer_address &&
           std::ranges::find(file_keys, key.secret, &ClusterKey::secret) != file_keys.end();
  });
  if (entry == entries_.end()) return std::nullopt;
  OutgoingPeerConnection connection = std::move(entry->connection);
  entries_.erase(entry);
  return connection;
}

void PeerConnectionPool::return_connection(const FleetMember& peer, OutgoingPeerConnection connection) {
  const std::scoped_lock lock(mutex_);
  entries_.push_front(
      {peer.addresses.gateway_id, peer.peer_address, get_monotonic_time() + kMaxIdleDuration, std::move(connection)});
  if (entries_.size() > kMaxIdleConnectionCount) entries_.pop_back();
}

}  // namespace vuora
