#pragma once

// The slots hold only the newest records, all of one minute. Before that minute changes, a gateway therefore writes the
// entries that neither its log nor its archive holds to a file in shared memory, for queries and for its next start.
// The file has the record format version and then the list of entries, both encoded by protocol/codec.h.

#include <sys/types.h>

#include <filesystem>

#include "core/ledger/ledger_entry.h"

namespace vuora {

/// Replaces the file atomically, or removes it if `entries` is empty. Throws std::system_error.
void write_backlog_file(const std::filesystem::path& path, const std::vector<LedgerEntry>& entries);
/// Returns no entries unless `owner` has such a file. Throws StorageError if it is invalid, and std::system_error if it
/// is unreadable.
[[nodiscard]] std::vector<LedgerEntry> read_backlog_file(const std::filesystem::path& path, uid_t owner);

}  // namespace vuora
