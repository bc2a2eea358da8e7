#include "archive/ledger_sources.h"

#include <fmt/core.h>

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
      sizes[segment.id] = segment.size;
      if (segment.id + kMaxSegmentAge < sources.log_start_time) skipped_ids.insert(segment.id);
    }
  }
  if (!archive || sources.log_start_time || sizes.empty()) return skipped_ids;
  archive->visit_watermarks([&](SegmentId id, std::size_t archived_size) {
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
    for (const std::string& name : visit_gateway_entries(view, skipped_ids, add_entry)) {
      sources.report_damaged_file(directory / name);
    }
  }
  return std::move(collector.get_contents());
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
  for (const std::filesystem::path& directory : sources.data_directories) {
    if (has_ledger_directory(directory)) continue;
    throw InputError(
        fmt::format("{} is not a gateway's data directory: it has no ledger subdirectory", directory.string()));
  }
}

void visit_ledger(const LedgerSources& sources, const LedgerFilter& filter, const HistoryVisitor& visit_history) {
  std::optional<SqlArchive> archive;
  if (!sources.archive.empty()) archive.emplace(sources.archive, SqlOptions{.timeout = sources.archive_timeout});
  LedgerContents log_contents = read_data_directories(sources, filter, find_skipped_segments(sources, archive));
  for (const LedgerEntry& entry : sources.peer_entries) log_contents[entry.get_key()].add_entry(entry);
  if (archive) {
    archive->visit_histories(filter, [&](ConnectionHistory& history) {
      if (const auto log_history = log_contents.extract(history.get_key())) {
        for (const auto& [minute, entry] : log_history.mapped().get_entries()) history.add_entry(entry);
      }
      visit_history(history);
    });
  }
  for (auto& [key, history] : log_contents) visit_history(history);
}

LedgerContents read_stopped_ledgers(LedgerSources sources) {
  if (is_missing_archive(sources.archive)) sources.archive.clear();
  std::erase_if(sources.data_directories, std::not_fn(has_ledger_directory));
  LedgerContents contents;
  visit_ledger(sources, {}, [&](const ConnectionHistory& history) { contents[history.get_key()] = history; });
  return contents;
}

}  // namespace vuora
