#include "archive/ledger_sources.h"

#include <fmt/core.h>

#include <future>

#include "archive/archive_schema.h"
#include "archive/file_storage.h"
#include "archive/shared_memory.h"
#include "archive/sql_archive.h"
#include "base/error.h"
#include "ledger/ledger_reader.h"

namespace vuora {
namespace {

/// Log entries are merged in memory, at about 750 bytes each.
constexpr std::size_t kMaxLogEntryCount = 2'000'000;

bool is_missing_archive(const std::string& location) {
  if (location.empty()) return false;
  validate_archive_location(location);
  return !is_postgres_uri(location) && !std::filesystem::is_regular_file(location);
}

std::set<SegmentId> find_skipped_segments(const LedgerSources& sources, std::optional<SqlArchive>& archive) {
  std::set<SegmentId> skipped_ids;
  std::map<SegmentId, std::size_t> sizes;
  for (const std::filesystem::path& data_directory : sources.data_directories) {
    for (const SegmentFile& segment : list_segments(FileStorage(get_ledger_directory(data_directory)))) {
      if (segment.kind != SegmentKind::history) continue;
      if (segment.id + kMaxSegmentAge < sources.log_start_time) {
        skipped_ids.insert(segment.id);
      } else {
        sizes[segment.id] = segment.size;
      }
    }
  }
  if (!archive || sizes.empty()) return skipped_ids;
  archive->visit_watermarks(sizes.begin()->first, [&](SegmentId id, std::size_t archived_size) {
    if (sizes.contains(id) && sizes.at(id) <= archived_size) skipped_ids.insert(id);
  });
  return skipped_ids;
}

/// Collects the matching log entries, and merges those that the filter does not need separately.
class LogCollector {
 public:
  explicit LogCollector(const LedgerFilter& filter) : filter_(filter) {}

  [[nodiscard]] LedgerContents& get_contents() { return contents_; }

  void add_entry(const LedgerEntry& entry) {
    if (!filter_.matches_connection(entry)) return;
    ConnectionHistory& history = contents_[entry.get_key()];
    entry_count_ -= history.get_entries().size();
    history.add_entry(entry);
    history.merge_inner_entries({.end = filter_.minutes.start});
    if (!filter_.needs_every_minute) history.merge_inner_entries(filter_.minutes);
    history.merge_inner_entries({.start = filter_.minutes.end});
    entry_count_ += history.get_entries().size();
    if (entry_count_ > kMaxLogEntryCount) {
      throw InputError(
          fmt::format("more than {} log entries match: add a filter, or read the archive", kMaxLogEntryCount));
    }
  }

 private:
  const LedgerFilter& filter_;
  LedgerContents contents_;
  std::size_t entry_count_ = 0;
};

LedgerContents read_data_directories(const LedgerSources& sources, const LedgerFilter& filter,
                                     const std::set<SegmentId>& skipped_ids) {
  LogCollector collector(filter);
  for (const std::filesystem::path& data_directory : sources.data_directories) {
    const std::filesystem::path directory = get_ledger_directory(data_directory);
    const std::optional<SharedMemory> memory = SharedMemory::open_for_reading(directory);
    const FileStorage storage(directory);
    const GatewayLedgerView view{storage, memory ? memory->get_region() : ByteView{},
                                 memory && memory->has_running_writer()};
    const auto add_entry = [&](const LedgerEntry& entry) { collector.add_entry(entry); };
    for (const std::string& name : visit_gateway_entries(view, skipped_ids, add_entry, filter.session_id)) {
      sources.report_damaged_file(directory / name);
    }
  }
  return std::move(collector.get_contents());
}

std::optional<SqlArchive> open_archive(const LedgerSources& sources) {
  if (sources.archive.empty()) return std::nullopt;
  return SqlArchive(sources.archive, {.timeout = sources.archive_timeout});
}

/// `log_contents` holds the same partition.
void visit_partition(std::optional<SqlArchive> archive, LedgerContents& log_contents, const LedgerFilter& filter,
                     ConnectionPartition partition, const HistoryVisitor& visit_history) {
  const auto visit_with_log_entries = [&](ConnectionHistory& history) {
    if (const auto log_history = log_contents.extract(history.get_key())) {
      for (const auto& [minute, entry] : log_history.mapped().get_entries()) history.add_entry(entry);
    }
    visit_history(history);
  };
  if (archive) archive->visit_histories(filter, visit_with_log_entries, partition);
  for (auto& [key, history] : log_contents) visit_history(history);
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

void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history) {
  visit_ledger_in_parallel(sources, filter, {&visit_history, 1});
}

void visit_ledger_in_parallel(const LedgerSources& sources, const LedgerFilter& filter,
                              std::span<const HistoryVisitor> visitors) {
  std::optional<SqlArchive> archive = open_archive(sources);
  const std::size_t count = visitors.size();
  std::vector<LedgerContents> log_partitions(count);
  for (auto& [key, history] : read_data_directories(sources, filter, find_skipped_segments(sources, archive))) {
    log_partitions[key.second % count][key] = std::move(history);
  }
  for (const LedgerEntry& entry : sources.peer_entries) {
    log_partitions[entry.get_key().second % count][entry.get_key()].add_entry(entry);
  }
  std::vector<std::future<void>> results;
  for (std::size_t index = 1; index < count; ++index) {
    results.push_back(std::async(std::launch::async, [&, index] {
      visit_partition(open_archive(sources), log_partitions[index], filter, {index, count}, visitors[index]);
    }));
  }
  visit_partition(std::move(archive), log_partitions[0], filter, {0, count}, visitors[0]);
  for (std::future<void>& result : results) result.get();
}

LedgerContents read_stopped_ledgers(LedgerSources sources) {
  if (is_missing_archive(sources.archive)) sources.archive.clear();
  std::erase_if(sources.data_directories, std::not_fn(has_ledger_directory));
  LedgerContents contents;
  visit_ledger(sources, {}, [&](const ConnectionHistory& history) { contents[history.get_key()] = history; });
  return contents;
}

}  // namespace vuora
