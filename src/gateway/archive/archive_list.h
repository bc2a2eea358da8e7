#pragma once

// An archive holds history that has expired from the log, so the data directory lists the archives that its gateway has
// used. After a change of `archive`, the gateway names the earlier ones in the new one, where they fail every query
// until an operator has copied or discarded them. See archive_copy.h.

#include <filesystem>
#include <mutex>

#include "gateway/archive/sql_archive.h"

namespace vuora {

/// One period in which a gateway used an archive. Its encoding is a disk format.
struct UsedArchive {
  std::uint64_t use_id = 0;  // Random.
  /// The gateway wrote this marker to the archive. Without one, its watermarks identify the archive.
  std::uint64_t marker_id = 0;
  GatewayId gateway_id = 0;
  std::string location;  // A URI, a canonical path, or empty if it is unknown.
  std::string identity;  // SqlConnection::read_identity, at the last start.

  bool operator==(const UsedArchive&) const = default;
};

/// The encoding is a disk format.
struct UsedArchives {
  std::vector<UsedArchive> archives;  // The last one that worked comes last.
  bool has_unlisted_log = false;      // The log is older than the list, so its archive may be another one.

  bool operator==(const UsedArchives&) const = default;
};

/// Returns the list, or else converts that of release 0.3.0. Throws InputError if a file is unreadable.
[[nodiscard]] UsedArchives read_used_archives(const std::filesystem::path& data_directory, GatewayId gateway_id);

/// Keeps the list of a running gateway. Thread-safe.
class ArchiveList {
 public:
  ArchiveList(std::filesystem::path data_directory, GatewayId gateway_id, const std::string& location);

  /// Adds the configured `archive` to the list, and names the earlier ones in it. Call it before each upload. Only
  /// its first success writes anything, unless `repeats` is set, as it must be at times for an archive that is wiped.
  void register_archive(SqlArchive& archive, bool repeats = false);

 private:
  /// Returns the entry of `archive`, which is the last one only if the gateway has used no other since.
  [[nodiscard]] UsedArchive take_current_entry(SqlArchive& archive);
  void save_list();

  std::filesystem::path data_directory_;
  GatewayId gateway_id_;
  std::string location_;
  std::mutex mutex_;
  UsedArchives list_;
  bool is_registered_ = false;
  bool is_saved_ = false;
};

/// Throws ArchiveError if `archive` names an earlier one that is neither copied nor discarded, or if the list in one of
/// `data_directories` has one that it does not name yet.
void check_previous_archives(const std::string& archive, const SqlOptions& options,
                             std::span<const std::filesystem::path> data_directories = {});

}  // namespace vuora
