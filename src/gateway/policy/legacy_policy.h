#pragma once

// Reads the policy table of releases up to 0.3.0, for its import into the log. Nothing here changes it.

#include <filesystem>
#include <set>

#include "core/policy/policy_change.h"
#include "gateway/archive/sql_connection.h"

namespace vuora {

struct LegacyPolicy {
  std::vector<PolicyEntry> entries;
  std::set<GatewayId> peer_ids;  // The gateways whose disks may have further entries.
  bool is_incomplete = false;    // A row is damaged, or every row needs another key.
};

/// Reads the `bucket-*.v1` files in `directory`, and the issue times after `now`. Throws InputError if a bucket is
/// damaged.
[[nodiscard]] LegacyPolicy read_legacy_files(const std::filesystem::path& directory, WallTime now = WallTime::max());
/// Reads the table `policy_buckets`, if it exists. Throws ArchiveError.
[[nodiscard]] LegacyPolicy read_legacy_rows(SqlConnection& connection, std::span<const ClusterKey> file_keys);

}  // namespace vuora
