#include "gateway/admin/catch_up.h"

#include <algorithm>

namespace vuora {
namespace {

/// A majority of empty disks shows that no synchronized peer is to be expected. In a large fleet, this many suffice.
constexpr std::size_t kMaxEmptyPeerQuorum = 8;
/// A confirmed change is on at least this many gateways' disks.
constexpr std::size_t kConfirmedDiskCount = 2;

}  // namespace

bool CatchUpProgress::is_sufficient() const {
  if (is_archive_shared && archive_writer_ids && !archive_writer_ids->empty()) return true;
  const std::set<GatewayId> missing_ids = list_missing_peers();
  if (!missing_ids.empty() && std::ranges::includes(covered_peer_ids, missing_ids)) return true;
  const std::size_t empty_count = std::ranges::count_if(is_peer_empty, [](const auto& peer) { return peer.second; });
  if (!previous_peer_ids) {
    // A peer with a saved table knows the fleet's previous members, so the decision is left to it.
    return archive_writer_ids && is_membership_known && empty_count == is_peer_empty.size() &&
           empty_count >= std::min((peer_ids.size() + 1) / 2, kMaxEmptyPeerQuorum);
  }
  // Any disk that has answered may be a restored snapshot, so a single missing peer may have the only copy of a change.
  return missing_ids.empty() && (archive_writer_ids || empty_count < kConfirmedDiskCount);
}

std::set<GatewayId> CatchUpProgress::list_missing_peers() const {
  std::set<GatewayId> ids = peer_ids;
  if (previous_peer_ids && !is_membership_static) ids.insert(previous_peer_ids->begin(), previous_peer_ids->end());
  std::erase_if(ids, [this](GatewayId id) { return is_peer_empty.contains(id); });
  return ids;
}

}  // namespace vuora
