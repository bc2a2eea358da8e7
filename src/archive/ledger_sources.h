#pragma once

#include <filesystem>

#include "archive/ledger_filter.h"

namespace vuora {

struct LedgerSources {
  std::string archive;  // As in LedgerServiceConfig. Empty: no archive is read.
  std::vector<std::filesystem::path> data_directories;
  Duration archive_timeout = 5min;
};

/// Throws InputError if a source does not exist.
void validate_ledger_sources(const LedgerSources& sources);

/// Visits each matching connection once, merged over all sources. Gateways may be running. Logs a warning for each
/// damaged file. Throws ArchiveError or StorageError if a source is unreadable.
void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history);

/// Reads every connection after the gateways have stopped. Skips an SQLite file or a directory that no gateway created.
[[nodiscard]] LedgerContents read_stopped_ledgers(LedgerSources sources);

}  // namespace vuora
