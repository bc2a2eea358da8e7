#include "gateway/webtransport/quic_router.h"

#include "core/session/gateway/shard_hash.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// The first packets of 500 connections.
constexpr std::size_t kAcceptorInboxSize = 1'024;
/// As many as a worker reads from its socket after a long stall.
constexpr std::size_t kShardInboxSize = 8'192;

}  // namespace

QuicRouter::QuicRouter(std::size_t shard_count, bool accepts_remote_peers)
    : accepts_remote_peers_(accepts_remote_peers), acceptor_inbox_(kAcceptorInboxSize) {
  while (shard_inboxes_.size() < shard_count) shard_inboxes_.emplace_back(kShardInboxSize);
}

std::optional<std::size_t> QuicRouter::route_packet(const QuicPacket& packet, Timestamp arrival_time,
                                                    std::size_t caller) {
  const std::optional<QuicKey> key = read_quic_key(packet.bytes);
  std::optional<std::size_t> owner = key ? find_owner(*key) : std::nullopt;
  if (!owner && (accepts_remote_peers_ || is_loopback_address(packet.peer_address)) && is_quic_initial(packet.bytes))
    owner = kAcceptor;
  return owner && get_inbox(*owner).push_packet(packet, arrival_time, owner != caller) ? owner : std::nullopt;
}

void QuicRouter::set_owner(QuicKey key, std::size_t owner, std::optional<SocketAddress> authenticated_address) {
  const std::scoped_lock lock(mutex_);
  entries_[key] = {owner, authenticated_address};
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
    if (entry.authenticated_address && compute_shard_index(key, get_shard_count()) == shard_index)
      sources.emplace_back(*entry.authenticated_address, key);
  }
  return sources;
}

}  // namespace vuora
