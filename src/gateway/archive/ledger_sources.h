#pragma once

#include <filesystem>
#include <set>
#include <span>

#include "gateway/archive/ledger_filter.h"
#include "gateway/archive/sql_connection.h"

namespace vuora {

struct LedgerSources {
  std::string archive;  // As in LedgerServiceConfig. Empty: no archive is read.
  std::vector<std::filesystem::path> data_directories;
  Duration archive_timeout = 5min;
  std::function<bool()> is_cancelled = [] { return false; };  // As in SqlOptions.
  /// Gets each thing that the result may lack, as a noun phrase. Without it, a gap throws StorageError.
  std::function<void(const std::string&)> report_gap;

  void report_gaps(const std::set<std::string>& gaps) const;
  [[nodiscard]] SqlOptions get_sql_options() const {
    return {.timeout = archive_timeout, .is_cancelled = is_cancelled};
  }
};

[[nodiscard]] bool has_ledger_directory(const std::filesystem::path& data_directory);

/// Throws InputError if there is no source, if one does not exist, or if the only one is a database without a ledger.
void validate_ledger_sources(const LedgerSources& sources);

/// Returns whether `location` names an SQLite file that does not exist.
[[nodiscard]] bool is_missing_archive(const std::string& location);

/// Returns a sentence that names each of `gaps`.
[[nodiscard]] std::string describe_gaps(const std::vector<std::string>& gaps);

/// Visits each matching connection once, merged over all sources. Gateways may be running.
/// Throws ArchiveError or StorageError if a source is unreadable.
void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history);
/// Divides the connections among `visitors`, whose count is a power of two. Each has a thread and an archive
/// connection.
void visit_ledger_in_parallel(const LedgerSources& sources, const LedgerFilter& filter,
                              std::span<const HistoryVisitor> visitors);

/// Reads every connection after the gateways have stopped. Skips an SQLite file or a directory that no gateway created,
/// and damaged entries. The caller compares the result with an independent count.
[[nodiscard]] LedgerContents read_stopped_ledgers(LedgerSources sources);

}  // namespace vuora
