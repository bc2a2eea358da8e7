#pragma once

// The table `ledger_previous_archives`, and the operator's commands that settle its rows.

#include "gateway/archive/archive_list.h"

namespace vuora {

VUORA_ENUM(PreviousArchiveState, pending, discarded, copied);

struct PreviousArchive {
  UsedArchive used_archive;
  PreviousArchiveState state = PreviousArchiveState::pending;
};

/// Returns them by `use_id`.
[[nodiscard]] std::map<std::uint64_t, PreviousArchive> read_previous_archives(SqlArchive& archive);
/// Adds those that `archive` does not name yet as pending, and returns their number.
std::size_t add_previous_archives(SqlArchive& archive, std::span<const UsedArchive> used_archives);

struct ArchiveCopyResult {
  std::size_t entry_count = 0;
  std::size_t pending_count = 0;  // Of the target's previous archives, afterwards.
};

/// Merges all of `source` into `target`, and marks it as copied for the gateways that had left it before. Records merge
/// in any order, so it may be repeated or interrupted while gateways run. Throws ArchiveError if a row is damaged or a
/// gateway still uses `source`, after it has copied the rest.
ArchiveCopyResult copy_archive(const std::string& source, const std::string& target, WallTime now);

/// Marks the pending previous archives at `previous_location`, or all, as discarded. Returns them.
std::vector<UsedArchive> discard_previous_archives(const std::string& archive,
                                                   const std::optional<std::string>& previous_location);

}  // namespace vuora
