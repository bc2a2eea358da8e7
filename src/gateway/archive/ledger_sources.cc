#include "gateway/archive/ledger_sources.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "core/base/error.h"
#include "core/ledger/ledger_reader.h"
#include "gateway/archive/archive_schema.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/shared_memory.h"
#include "gateway/archive/sql_archive.h"

namespace vuora {
namespace {

/// Log entries are merged in memory, at about 750 bytes each.
constexpr std::ptrdiff_t kMaxLogEntryCount = 2'000'000;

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
  /// `entry_count` is shared by all collectors of a query.
  LogCollector(const LedgerFilter& filter, std::atomic<std::ptrdiff_t>& entry_count)
      : filter_(filter), entry_count_(entry_count) {}

  [[nodiscard]] LedgerContents& get_contents() { return contents_; }

  void add_entry(const LedgerEntry& entry) {
    if (!filter_.matches_connection(entry)) return;
    ConnectionHistory& history = contents_[entry.get_key()];
    const std::ptrdiff_t previous_count = std::ssize(history.get_entries());
    history.add_entry(entry);
    history.merge_inner_entries({.end = filter_.minutes.start});
    if (!filter_.needs_every_minute) history.merge_inner_entries(filter_.minutes);
    history.merge_inner_entries({.start = filter_.minutes.end});
    const std::ptrdiff_t added_count = std::ssize(history.get_entries()) - previous_count;
    if (added_count != 0 && (entry_count_ += added_count) > kMaxLogEntryCount) {
      throw InputError(
          fmt::format("more than {} log entries match: add a filter, or read the archive", kMaxLogEntryCount));
    }
  }

 private:
  const LedgerFilter& filter_;
  LedgerContents contents_;
  std::atomic<std::ptrdiff_t>& entry_count_;
};

/// Returns the segments that each of up to `thread_count` threads skips. Each reads a run of consecutive ones.
std::vector<std::set<SegmentId>> divide_segments(const LogStorage& storage, const std::set<SegmentId>& skipped_ids,
                                                 std::size_t thread_count) {
  std::vector<SegmentFile> segments = list_segments(storage);
  std::erase_if(segments, [&](const SegmentFile& segment) {
    return segment.kind != SegmentKind::history || skipped_ids.contains(segment.id);
  });
  std::set<SegmentId> all_ids = skipped_ids;
  for (const SegmentFile& segment : segments) all_ids.insert(segment.id);
  std::vector ids_by_thread(std::clamp<std::size_t>(segments.size(), 1, thread_count), all_ids);
  for (std::size_t index = 0; index < segments.size(); ++index) {
    ids_by_thread[index * ids_by_thread.size() / segments.size()].erase(segments[index].id);
  }
  return ids_by_thread;
}

/// May visit an entry several times, because each thread reads the open connections.
void visit_data_directories(const LedgerSources& sources, const LedgerFilter& filter,
                            const std::set<SegmentId>& skipped_ids, std::size_t thread_count,
                            const EntryVisitor& visit_entry) {
  std::atomic<std::ptrdiff_t> entry_count = 0;
  for (const std::filesystem::path& data_directory : sources.data_directories) {
    const std::filesystem::path directory = get_ledger_directory(data_directory);
    const std::optional<SharedMemory> memory = SharedMemory::open_for_reading(directory);
    const FileStorage storage(directory);
    const GatewayLedgerView view{storage, memory ? memory->get_region() : ByteView{},
                                 memory && memory->has_running_writer()};
    const auto read_segments = [&](const std::set<SegmentId>& thread_skipped_ids) {
      LogCollector collector(filter, entry_count);
      const auto add_entry = [&](const LedgerEntry& entry) { collector.add_entry(entry); };
      std::vector<std::string> names = visit_gateway_entries(view, thread_skipped_ids, add_entry, filter.session_id);
      return std::pair(std::move(collector.get_contents()), std::move(names));
    };
    std::vector<std::future<std::pair<LedgerContents, std::vector<std::string>>>> results;
    for (const std::set<SegmentId>& ids : divide_segments(storage, skipped_ids, thread_count)) {
      results.push_back(std::async(results.empty() ? std::launch::deferred : std::launch::async, read_segments, ids));
    }
    std::set<std::string> damaged_names;
    for (auto& result : results) {
      auto [contents, names] = result.get();
      damaged_names.insert(names.begin(), names.end());
      for (auto position = contents.begin(); position != contents.end(); position = contents.erase(position)) {
        for (const auto& [minute, entry] : position->second.get_entries()) visit_entry(entry);
      }
    }
    for (const std::string& name : damaged_names) sources.report_damaged_file(directory / name);
  }
}

std::optional<SqlArchive> open_archive(const LedgerSources& sources) {
  if (sources.archive.empty()) return std::nullopt;
  return SqlArchive(sources.archive, {.timeout = sources.archive_timeout, .is_cancelled = sources.is_cancelled});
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
  const auto add_log_entry = [&](const LedgerEntry& entry) {
    log_partitions[entry.get_key().second % count][entry.get_key()].add_entry(entry);
  };
  visit_data_directories(sources, filter, find_skipped_segments(sources, archive), count, add_log_entry);
  std::ranges::for_each(sources.peer_entries, add_log_entry);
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
