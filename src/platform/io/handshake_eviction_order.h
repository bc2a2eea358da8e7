#pragma once

#include <cstdint>
#include <cstring>
#include <map>
#include <set>
#include <tuple>

#include "core/base/socket_address.h"

namespace vuora {

struct HandshakeSource {
  bool is_verified = false;  // Whether the ClientHello was made with a valid token.
  std::uint64_t id = 0;      // The token's session if `is_verified`, and otherwise the peer's network.

  auto operator<=>(const HandshakeSource&) const = default;
};

/// Returns the source for an IPv4 address, or for the /64 of an IPv6 address.
[[nodiscard]] inline HandshakeSource get_unverified_source(const SocketAddress& address) {
  HandshakeSource source;
  std::memcpy(&source.id, address.ip.data(), sizeof(source.id));
  return source;
}

/// Selects the pending handshake to close: the oldest of the source that has the most, so that a flood evicts its own.
/// Among sources with equally many, unverified ones go first. A lower `handshake_id` is older.
class HandshakeEvictionOrder {
 public:
  /// Adds the handshake, or moves it to `source`.
  void set_source(std::uint64_t handshake_id, HandshakeSource source) {
    erase_handshake(handshake_id);
    sources_[handshake_id] = source;
    IdSet& ids = ids_by_source_[source];
    if (!ids.empty()) ranks_.erase(compute_rank(source, ids));
    ids.insert(handshake_id);
    ranks_.insert(compute_rank(source, ids));
  }

  /// Ignores an unknown `handshake_id`.
  void erase_handshake(std::uint64_t handshake_id) {
    const auto entry = sources_.find(handshake_id);
    if (entry == sources_.end()) return;
    const HandshakeSource source = entry->second;
    sources_.erase(entry);
    IdSet& ids = ids_by_source_[source];
    ranks_.erase(compute_rank(source, ids));
    ids.erase(handshake_id);
    if (ids.empty()) {
      ids_by_source_.erase(source);
    } else {
      ranks_.insert(compute_rank(source, ids));
    }
  }

  /// Requires at least one handshake.
  [[nodiscard]] std::uint64_t select_handshake() const { return std::get<std::uint64_t>(*ranks_.begin()); }

 private:
  using IdSet = std::set<std::uint64_t>;
  using Rank = std::tuple<std::ptrdiff_t, bool, std::uint64_t>;

  [[nodiscard]] static Rank compute_rank(HandshakeSource source, const IdSet& ids) {
    return {-std::ssize(ids), source.is_verified, *ids.begin()};
  }

  std::map<std::uint64_t, HandshakeSource> sources_;
  std::map<HandshakeSource, IdSet> ids_by_source_;
  std::set<Rank> ranks_;  // One for each source.
};

}  // namespace vuora
