#include "archive/ledger_sources.h"

#include <fmt/core.h>

#include "archive/file_storage.h"
#include "archive/shared_memory.h"
#include "archive/sql_archive.h"
#include "base/error.h"
#include "ledger/ledger_reader.h"

namespace vuora {
namespace {

bool is_missing_archive(const std::string& location) {
  if (location.empty()) return false;
  validate_archive_location(location);
  return !is_postgres_uri(location) && !std::filesystem::is_regular_file(location);
}

bool is_missing_directory(const std::filesystem::path& data_directory) {
  return !std::filesystem::is_directory(get_ledger_directory(data_directory));
}

bool matches_filter(const LedgerEntry& latest, const LedgerFilter& filter) {
  return (!filter.account || filter.account == latest.account) &&
         (!filter.gateway_id || filter.gateway_id == latest.get_identity().gateway_id);
}

void read_data_directory(const std::filesystem::path& data_directory, const LedgerFilter& filter,
                         LedgerContents& contents, std::vector<std::filesystem::path>& damaged_paths) {
  const std::filesystem::path directory = get_ledger_directory(data_directory);
  const std::optional<SharedMemory> memory = SharedMemory::open_for_reading(directory);
  const FileStorage storage(directory);
  const GatewayLedgerView view{storage, memory ? memory->get_region() : ByteView{},
                               memory && memory->has_running_writer()};
  const auto add_entry = [&](const LedgerEntry& entry) {
    if (!filter.session_id || filter.session_id == entry.get_identity().session_id)
      contents[entry.get_key()].add_entry(entry);
  };
  for (const std::string& name : visit_gateway_entries(view, Minute::min(), add_entry))
    damaged_paths.push_back(directory / name);
}

}  // namespace

void validate_ledger_sources(const LedgerSources& sources) {
  if (is_missing_archive(sources.archive)) throw InputError(fmt::format("archive {}: no such file", sources.archive));
  for (const std::filesystem::path& directory : sources.data_directories) {
    if (is_missing_directory(directory)) {
      throw InputError(
          fmt::format("{} is not a gateway's data directory: it has no ledger subdirectory", directory.string()));
    }
  }
}

void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history) {
  LedgerContents local_contents;
  std::vector<std::filesystem::path> damaged_paths;
  for (const auto& directory : sources.data_directories)
    read_data_directory(directory, filter, local_contents, damaged_paths);
  const auto visit_match = [&](ConnectionHistory& history) {
    if (matches_filter(history.get_latest_entry(), filter)) visit_history(history);
  };
  if (!sources.archive.empty()) {
    SqlArchive(sources.archive, {.timeout = sources.archive_timeout})
        .visit_histories(filter, [&](ConnectionHistory& history) {
          if (const auto local = local_contents.extract(history.get_entries().begin()->second.get_key())) {
            for (const auto& [minute, entry] : local.mapped().get_entries()) history.add_entry(entry);
          }
          visit_match(history);
        });
  }
  for (auto& [key, history] : local_contents) visit_match(history);
}

LedgerContents read_stopped_ledgers(LedgerSources sources) {
  if (is_missing_archive(sources.archive)) sources.archive.clear();
  std::erase_if(sources.data_directories, is_missing_directory);
  LedgerContents contents;
  visit_ledger(sources, {}, [&](ConnectionHistory& history) {
    const ConnectionKey key = history.get_entries().begin()->second.get_key();
    contents[key] = std::move(history);
  });
  return contents;
}

}  // namespace vuora
