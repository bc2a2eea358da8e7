#pragma once

// An SQLite archive holds history that has expired from the log. The data directory therefore lists the files that
// its gateway has written, and after a change of `archive` the gateway copies them into the new archive.

#include <filesystem>

#include "core/ledger/archive.h"
#include "core/ledger/error_tracker.h"

namespace vuora {

class ArchiveMigration {
 public:
  ArchiveMigration(GatewayId gateway_id, const std::filesystem::path& data_directory, const std::string& archive);

  /// Copies one batch, or saves the list of files. Returns the delay until the next call.
  [[nodiscard]] Duration run_step(const ArchiveConnector& connect_archive);
  /// Thread-safe.
  void collect_health(LedgerHealth& health) const { errors_.add_to_status(health.archive); }

 private:
  /// The primary key of `ledger_minutes`.
  using RowKey = std::array<std::int64_t, 3>;

  void copy_batch(const ArchiveConnector& connect_archive);
  void save_paths();
  void try_save_paths();

  GatewayId gateway_id_;
  std::filesystem::path data_directory_;
  std::string archive_;
  std::vector<std::string> pending_paths_;
  std::optional<RowKey> copied_key_;  // The last row that was copied from the last of `pending_paths_`.
  bool is_saved_ = false;
  ErrorTracker<ArchiveError> errors_;
};

/// Throws ArchiveError if `archive` still lacks the history in an earlier archive of the data directory's gateway.
void check_archive_migration(const std::filesystem::path& data_directory, const std::string& archive);

}  // namespace vuora
