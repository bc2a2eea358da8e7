#pragma once

// Releases up to 0.2.0 do not record their archive's location in the data directory. This finds their SQLite files,
// and detects that another archive is missing.

#include <filesystem>
#include <vector>

#include "gateway/archive/sql_archive.h"

namespace vuora {

/// Returns the canonical paths of the SQLite files, other than `archive`, to which the data directory's gateway has
/// uploaded. It searches the data directory, its parent, the directory of `archive`, and every directory in which a
/// gateway has had an archive since the host booted. It skips what it cannot read.
[[nodiscard]] std::vector<std::string> discover_sqlite_archives(GatewayId gateway_id,
                                                                const std::filesystem::path& data_directory,
                                                                const std::string& archive);

/// The archive that an earlier release used, until the gateway has connected to it. Its encoding is a disk format.
struct UnlocatedArchive {
  GatewayId gateway_id = 0;
  std::vector<SegmentId> segment_ids;  // Of the log at the upgrade.
  bool is_missing = false;  // The gateway has connected to another archive, and may have uploaded its log there.

  /// Unless `is_missing` is set, this process must not have written to `archive`.
  [[nodiscard]] bool matches_archive(SqlArchive& archive) const;
  bool operator==(const UnlocatedArchive&) const = default;
};

/// Returns nothing if the data directory is too new for any history to have expired from its log.
[[nodiscard]] std::optional<UnlocatedArchive> infer_unlocated_archive(GatewayId gateway_id,
                                                                      const std::filesystem::path& data_directory,
                                                                      Duration log_retention);

}  // namespace vuora
