#include "gateway/archive/ledger_sources.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "core/ledger/log_storage.h"
#include "gateway/archive/archive_reader.h"
#include "gateway/archive/expired_key_mirror.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/store_rounds.h"

namespace vuora {
namespace {

bool is_missing_archive(const std::string& location) {
  if (location.empty()) return false;
  validate_archive_location(location);
  return !is_postgres_uri(location) && !std::filesystem::is_regular_file(location);
}

std::optional<ArchiveReader> open_archive(const LedgerSources& sources) {
  if (sources.archive.empty()) return std::nullopt;
  return ArchiveReader(sources.archive, sources.get_sql_options());
}

/// `other_contents` holds the same partition.
void visit_partition(const LedgerSources& sources, std::optional<ArchiveReader> archive, LedgerContents other_contents,
                     std::vector<ConnectionKey> expired_keys, const LedgerFilter& filter, ConnectionPartition partition,
                     const HistoryVisitor& visit_history) {
  // After the retention has deleted a connection, a late handover would book all of its traffic again.
  LedgerContents handovers;
  std::vector<ConnectionKey> handover_keys;
  const auto visit_matching_history = [&](ConnectionHistory& history) {
    const LedgerEntry latest = history.get_latest_entry();
    if (!filter.matches_connection(latest)) return;
    if (latest.is_handover()) {
      handovers[handover_keys.emplace_back(latest.get_key())] = std::move(history);
    } else {
      visit_history(history);
    }
  };
  if (archive) {
    archive->visit_histories(filter, partition, std::move(other_contents), visit_matching_history);
    std::ranges::move(archive->find_expired_keys(handover_keys), std::back_inserter(expired_keys));
  } else {
    for (auto& [key, history] : other_contents) visit_matching_history(history);
  }
  for (const std::filesystem::path& directory : sources.data_directories) {
    std::ranges::move(ExpiredKeyMirror(directory).find_keys(handover_keys), std::back_inserter(expired_keys));
  }
  for (const ConnectionKey& key : expired_keys) handovers.erase(key);
  for (auto& [key, history] : handovers) visit_history(history);
}

}  // namespace

bool has_ledger_directory(const std::filesystem::path& data_directory) {
  return !data_directory.empty() && std::filesystem::is_directory(get_ledger_directory(data_directory));
}

void validate_ledger_sources(const LedgerSources& sources) {
  if (sources.archive.empty() && sources.data_directories.empty()) {
    throw InputError("no ledger to read: give --archive, --data-directory, or a --config file that sets archive");
  }
  if (is_missing_archive(sources.archive)) throw InputError(fmt::format("archive {}: no such file", sources.archive));
  if (sources.data_directories.empty() && !has_archive_schema(*open_sql_connection(sources.archive, {}))) {
    throw InputError("the archive has no ledger tables: it is another database, or no gateway has connected to it yet");
  }
  for (const std::filesystem::path& directory : sources.data_directories) {
    if (has_ledger_directory(directory)) continue;
    throw InputError(
        fmt::format("{} is not a gateway's data directory: it has no ledger subdirectory", directory.string()));
  }
}

std::string describe_gaps(const std::vector<std::string>& gaps) {
  return fmt::format("the result may lack {}", fmt::join(gaps, ", and "));
}

void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history) {
  visit_ledger_in_parallel(sources, filter, {&visit_history, 1});
}

void visit_ledger_in_parallel(const LedgerSources& sources, const LedgerFilter& filter,
                              std::span<const HistoryVisitor> visitors) {
  std::optional<ArchiveReader> archive = open_archive(sources);
  const std::size_t count = visitors.size();
  StoreReply others = read_other_stores(sources, filter, archive, count);
  const std::set gaps(others.gaps.begin(), others.gaps.end());
  if (!gaps.empty() && !sources.report_gap) throw StorageError(describe_gaps({gaps.begin(), gaps.end()}));
  std::ranges::for_each(gaps, sources.report_gap);
  std::vector<LedgerContents> partitions(count);
  for (const LedgerEntry& entry : std::exchange(others.entries, {})) {
    partitions[entry.get_key().second % count][entry.get_key()].add_entry(entry);
  }
  const auto read_partition = [&](std::size_t index) {
    visit_partition(sources, index == 0 ? std::move(archive) : open_archive(sources), std::move(partitions[index]),
                    others.expired_keys, filter, {index, count}, visitors[index]);
  };
  std::vector<std::future<void>> results;
  for (std::size_t index = 1; index < count; ++index) {
    results.push_back(std::async(std::launch::async, read_partition, index));
  }
  read_partition(0);
  for (std::future<void>& result : results) result.get();
}

LedgerContents read_stopped_ledgers(LedgerSources sources) {
  if (is_missing_archive(sources.archive)) sources.archive.clear();
  std::erase_if(sources.data_directories, std::not_fn(has_ledger_directory));
  sources.report_gap = [](const std::string& gap) { spdlog::warn(describe_gaps({gap})); };
  LedgerContents contents;
  visit_ledger(sources, {}, [&](const ConnectionHistory& history) { contents[history.get_key()] = history; });
  return contents;
}

}  // namespace vuora
