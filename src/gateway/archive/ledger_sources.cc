#include "gateway/archive/ledger_sources.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "core/base/error.h"
#include "core/ledger/log_storage.h"
#include "gateway/archive/archive_reader.h"
#include "gateway/archive/expired_key_mirror.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/log_store.h"

namespace vuora {
namespace {

std::optional<ArchiveReader> open_archive(const LedgerSources& sources) {
  if (sources.archive.empty()) return std::nullopt;
  return ArchiveReader(sources.archive, sources.get_sql_options());
}

/// `other_contents` holds the same partition.
void visit_partition(const LedgerSources& sources, LedgerContents other_contents, const LedgerFilter& filter,
                     ConnectionPartition partition, const HistoryVisitor& visit_history) {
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
  std::vector<ConnectionKey> expired_keys;
  if (std::optional<ArchiveReader> archive = open_archive(sources)) {
    archive->visit_histories(filter, partition, std::move(other_contents), visit_matching_history);
    expired_keys = archive->find_expired_keys(handover_keys);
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

bool is_missing_archive(const std::string& location) {
  if (location.empty()) return false;
  validate_archive_location(location);
  return !is_postgres_uri(location) && !std::filesystem::is_regular_file(location);
}

void LedgerSources::report_gaps(const std::set<std::string>& gaps) const {
  if (!gaps.empty() && !report_gap) throw StorageError(describe_gaps({gaps.begin(), gaps.end()}));
  std::ranges::for_each(gaps, report_gap);
}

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
  const bool reads_both = !sources.archive.empty() && !sources.data_directories.empty();
  const LogStore logs(sources.data_directories,
                      reads_both ? open_archive(sources).value().read_watermark_sizes() : WatermarkSizes{}, filter);
  const std::size_t pass_count = logs.count_partitions();
  std::set<std::string> gaps;
  for (std::size_t pass = 0; pass < pass_count; ++pass) {
    LedgerContents contents = logs.read_partition({pass, pass_count}, visitors.size(), gaps);
    std::vector<LedgerContents> parts(visitors.size());
    while (!contents.empty()) {
      auto node = contents.extract(contents.begin());
      parts[node.key().second / pass_count % parts.size()].insert(std::move(node));
    }
    std::vector<std::future<void>> results;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      results.push_back(std::async(index == 0 ? std::launch::deferred : std::launch::async, [&, index] {
        visit_partition(sources, std::move(parts[index]), filter,
                        {pass + (index * pass_count), pass_count * parts.size()}, visitors[index]);
      }));
    }
    for (std::future<void>& result : results) result.get();
  }
  sources.report_gaps(gaps);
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
