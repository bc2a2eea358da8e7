#pragma once

// Releases up to 0.2.0 do not record their archive's location in the data directory. This finds their SQLite files,
// and detects that another archive is missing.

#include <filesystem>
#include <vector>

#include "gateway/archive/sql_archive.h"

namespace vuora {

/// The archive that an earlier release used, until the gateway has connected to it. Its encoding is a disk format.
struct UnlocatedArchive {
  GatewayId gateway_id = 0;
  std::vector<SegmentId> segment_ids;  // Of the log at the upgrade.
  bool is_missing = false;        // The gateway has connected to another archive, and may have uploaded its log there.
  bool may_lack_uploads = false;  // The gateway had no session, or may have crashed before its first upload.

  /// `archive` is at `location`. Unless `is_missing` is set, this process must not have written to it.
  [[nodiscard]] bool matches_archive(SqlArchive& archive, const std::string& location) const;
  bool operator==(const UnlocatedArchive&) const = default;
};

struct DiscoveredArchives {
  std::vector<std::string> sqlite_paths;  // Canonical.
  /// Set if the gateway has run, and none of `sqlite_paths` appears to be its last archive.
  std::optional<UnlocatedArchive> unlocated_archive;
};

/// Finds the SQLite files, other than `archive`, to which the data directory's gateway has uploaded. It searches the
/// data directory, its parent, the directory of `archive`, and every directory in which a gateway has had an archive
/// since the host booted. It skips what it cannot read.
[[nodiscard]] DiscoveredArchives discover_archives(GatewayId gateway_id, const std::filesystem::path& data_directory,
                                                   const std::string& archive, Duration log_retention);

/// Returns false if the data directory is too new for any history to have expired from its log.
[[nodiscard]] bool may_have_expired_history(const std::filesystem::path& data_directory, Duration log_retention);

}  // namespace vuora
