#pragma once

#include <filesystem>
#include <span>

#include "gateway/archive/ledger_filter.h"

namespace vuora {

struct LedgerSources {
  std::string archive;  // As in LedgerServiceConfig. Empty: no archive is read.
  std::vector<std::filesystem::path> data_directories;
  Duration archive_timeout = 5min;
  /// If set, log files that ended before this time are skipped, like those that the archive holds.
  std::optional<WallTime> log_start_time;
  std::function<void(const std::filesystem::path&)> report_damaged_file = [](const std::filesystem::path&) {};
  std::span<const LedgerEntry> peer_entries;                  // From the logs of gateways on other hosts.
  std::function<bool()> is_cancelled = [] { return false; };  // As in SqlOptions.
};

[[nodiscard]] bool has_ledger_directory(const std::filesystem::path& data_directory);

/// Throws InputError if there is no source, if one does not exist, or if the only one is a database without a ledger.
void validate_ledger_sources(const LedgerSources& sources);

/// Visits each matching connection once, merged over all sources. Gateways may be running.
/// Throws ArchiveError or StorageError if a source is unreadable.
void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history);
/// Divides the connections among `visitors`, whose count is a power of two. Each has a thread and an archive
/// connection.
void visit_ledger_in_parallel(const LedgerSources& sources, const LedgerFilter& filter,
                              std::span<const HistoryVisitor> visitors);

/// Reads every connection after the gateways have stopped. Skips an SQLite file or a directory that no gateway created.
[[nodiscard]] LedgerContents read_stopped_ledgers(LedgerSources sources);

}  // namespace vuora
