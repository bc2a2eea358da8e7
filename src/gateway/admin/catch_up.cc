#include "gateway/admin/catch_up.h"

#include <algorithm>

namespace vuora {
namespace {

/// A confirmed change is on at least this many gateways' disks.
constexpr std::size_t kConfirmedDiskCount = 2;

}  // namespace

bool CatchUpProgress::is_sufficient() const {
  if (lacks_known_change) return false;
  const std::set<GatewayId> missing_ids = list_missing_peers();
  const std::size_t unarchived_count =
      std::ranges::count_if(missing_ids, [this](GatewayId id) { return !archive_writer_ids.contains(id); });
  if (is_archive_current && unarchived_count < (can_peer_confirm_alone ? 1 : kConfirmedDiskCount)) return true;
  // Each disk that has answered may be wiped or restored, so a single missing peer may have the only copy of a change.
  if (!missing_ids.empty()) return std::ranges::includes(covered_ids, missing_ids);
  const std::size_t empty_count = std::ranges::count_if(is_disk_empty, [](const auto& disk) { return disk.second; });
  if (empty_count == is_disk_empty.size()) return has_archive_answered && is_membership_known;
  if (has_archive_answered) return true;
  // In a fleet of one, the archive has the second copy of each change.
  return is_disk_empty.size() == 1 ? !covered_ids.empty() : empty_count < kConfirmedDiskCount;
}

std::set<GatewayId> CatchUpProgress::list_missing_peers() const {
  std::set<GatewayId> ids = member_ids;
  ids.insert(previous_member_ids.begin(), previous_member_ids.end());
  std::erase_if(ids, [this](GatewayId id) { return is_disk_empty.contains(id); });
  return ids;
}

}  // namespace vuora
