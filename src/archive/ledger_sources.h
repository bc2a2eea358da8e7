#pragma once

#include <filesystem>
#include <functional>

#include "ledger/connection_history.h"

namespace vuora {

struct LedgerSources {
  std::string archive;  // As in LedgerServiceConfig. Empty: no archive is read.
  std::vector<std::filesystem::path> data_directories;
};

struct LedgerFilter {
  std::optional<std::string> account;
  std::optional<SessionId> session_id;
  std::optional<GatewayId> gateway_id;
  MinuteRange minutes;
  /// If false, a history may omit entries that do not affect its sum over `minutes`.
  bool needs_every_minute = false;
};

using HistoryVisitor = std::function<void(ConnectionHistory&)>;

/// Visits each matching connection once, merged over all sources. Gateways may be running. Logs a warning for each
/// damaged file. Throws InputError if a source does not exist, and ArchiveError or StorageError if it is unreadable.
void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history);

/// Reads every connection after the gateways have stopped. Skips an SQLite file or a directory that no gateway created.
[[nodiscard]] LedgerContents read_stopped_ledgers(LedgerSources sources);

/// Moves the records in a killed gateway's shared memory to its log, and deletes the shared memory.
/// Does nothing if there is none, or if the gateway is running.
void release_shared_memory(const std::filesystem::path& data_directory);

}  // namespace vuora
