#include "gateway/archive/log_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <future>

#include "core/ledger/error_tracker.h"
#include "core/ledger/ledger_reader.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/pending_size_file.h"
#include "gateway/archive/shared_memory.h"

namespace vuora {
namespace {

constexpr std::size_t kWholeSegmentSize = std::numeric_limits<std::size_t>::max();
/// The entries of this many bytes take about 1.5 GB in memory.
constexpr std::size_t kMaxPartitionLogSize = 300'000'000;

std::vector<SegmentFile> list_unskipped_segments(const LogStorage& storage, const WatermarkSizes& skipped_sizes) {
  std::vector<SegmentFile> segments = list_segments(storage);
  std::erase_if(segments, [&](const SegmentFile& segment) {
    return segment.kind != SegmentKind::history || count_skipped_bytes(skipped_sizes, segment) == segment.size;
  });
  return segments;
}

/// Returns what each of up to `thread_count` threads skips. Each reads a run of consecutive segments.
std::vector<WatermarkSizes> divide_segments(const LogStorage& storage, const WatermarkSizes& skipped_sizes,
                                            std::size_t thread_count) {
  const std::vector<SegmentFile> segments = list_unskipped_segments(storage, skipped_sizes);
  WatermarkSizes whole_sizes = skipped_sizes;
  for (const SegmentFile& segment : segments) whole_sizes[segment.id] = kWholeSegmentSize;
  std::vector sizes_by_thread(std::clamp<std::size_t>(segments.size(), 1, thread_count), whole_sizes);
  for (std::size_t index = 0; index < segments.size(); ++index) {
    sizes_by_thread[index * sizes_by_thread.size() / segments.size()][segments[index].id] =
        count_skipped_bytes(skipped_sizes, segments[index]);
  }
  return sizes_by_thread;
}

}  // namespace

LogStore::LogStore(std::vector<std::filesystem::path> data_directories, WatermarkSizes archived_sizes,
                   LedgerFilter filter)
    : data_directories_(std::move(data_directories)),
      archived_sizes_(std::move(archived_sizes)),
      filter_(std::move(filter)) {}

std::size_t LogStore::count_partitions() const {
  if (!needs_minutes() || filter_.session_id) return 1;
  std::size_t size = 0;
  for (const std::filesystem::path& data_directory : data_directories_) {
    ErrorTracker<StorageError>().run_attempt([&] {  // read_partition reports it.
      for (const SegmentFile& segment : list_segments(FileStorage(get_ledger_directory(data_directory))))
        size += segment.size - count_skipped_bytes(archived_sizes_, segment);
    });
  }
  return std::bit_ceil((size / kMaxPartitionLogSize) + 1);
}

std::vector<std::string> LogStore::read_directory(const std::filesystem::path& directory, ConnectionPartition partition,
                                                  std::size_t thread_count, LedgerContents& contents) const {
  const std::optional<SharedMemory> memory = SharedMemory::open_for_reading(directory);
  const FileStorage storage(directory);
  GatewayLedgerView view{.storage = storage, .may_have_partial_append = SharedMemory::has_link(directory)};
  if (memory) {
    view.slot_region = memory->get_region();
    view.is_running = memory->has_running_writer();
    view.read_backlog = [&] { return memory->read_backlog(); };
  }
  // Each thread reads the slots before its segments, so it cannot miss a record that moves to one of them.
  const auto read_segments = [&](const WatermarkSizes& skipped_sizes) {
    LedgerContents part;
    const auto add_entry = [&](const LedgerEntry& entry) {
      const auto [session_id, connection_id] = entry.get_key();
      if (filter_.session_id.value_or(session_id) != session_id || connection_id % partition.count != partition.index)
        return;
      ConnectionHistory& history = part[entry.get_key()];
      history.add_entry(entry);
      history.merge_inner_entries({.end = needs_minutes() ? filter_.minutes.start : Minute::max()});
    };
    std::vector<std::string> names = visit_gateway_entries(view, skipped_sizes, add_entry, filter_.session_id);
    return std::pair(std::move(part), std::move(names));
  };
  std::vector<std::future<std::pair<LedgerContents, std::vector<std::string>>>> results;
  for (const WatermarkSizes& sizes : divide_segments(storage, archived_sizes_, thread_count)) {
    results.push_back(std::async(results.empty() ? std::launch::deferred : std::launch::async, read_segments, sizes));
  }
  std::vector<std::string> damaged_names;
  const WatermarkSizes pending_sizes = read_pending_sizes(directory);
  std::map<std::string, std::size_t> file_sizes = storage.list_files();
  for (const auto& [id, size] : pending_sizes) {
    const SegmentFile segment{.id = id, .size = size};
    if (std::max(file_sizes[segment.get_name()], count_skipped_bytes(archived_sizes_, segment)) < size)
      damaged_names.push_back(segment.get_name());
  }
  for (auto& result : results) {
    auto [part, names] = result.get();
    std::ranges::move(names, std::back_inserter(damaged_names));
    contents.merge(part);
    for (const auto& [key, history] : part) contents[key].add_history(history);
  }
  return damaged_names;
}

LedgerContents LogStore::read_partition(ConnectionPartition partition, std::size_t thread_count,
                                        std::set<std::string>& gaps) const {
  LedgerContents contents;
  for (const std::filesystem::path& data_directory : data_directories_) {
    const std::filesystem::path directory = get_ledger_directory(data_directory);
    try {
      for (const std::string& name : read_directory(directory, partition, thread_count, contents))
        gaps.insert(fmt::format("entries of {}, which is damaged", (directory / name).string()));
    } catch (const std::runtime_error& error) {
      gaps.insert(fmt::format("the entries of an unreadable log ({})", error.what()));
    }
  }
  return contents;
}

}  // namespace vuora
