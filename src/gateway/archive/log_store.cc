#include "gateway/archive/log_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "core/ledger/ledger_reader.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/shared_memory.h"

namespace vuora {
namespace {

constexpr std::size_t kWholeSegmentSize = std::numeric_limits<std::size_t>::max();

class CollectorLimitError : public EntryLimitError {
 public:
  using EntryLimitError::EntryLimitError;
};

/// Collects the entries that a request needs, and merges those that it does not need separately.
class LogCollector {
 public:
  /// `entry_count` is shared by all collectors of a request.
  LogCollector(const StoreRequest& request, bool reads_all_entries, std::atomic<std::size_t>& entry_count)
      : request_(request), reads_all_entries_(reads_all_entries), entry_count_(entry_count) {}

  [[nodiscard]] LedgerContents& get_contents() { return contents_; }
  [[nodiscard]] std::optional<SessionId> get_session_id() const { return request_.filter.session_id; }

  void add_entry(const LedgerEntry& entry) {
    if (!is_requested(entry)) return;
    ConnectionHistory& history = contents_[entry.get_key()];
    const std::size_t previous_count = history.get_entries().size();
    history.add_entry(entry);
    const bool needs_minutes = reads_all_entries_ || request_.round == StoreRound::minutes;
    history.merge_inner_entries({.end = needs_minutes ? request_.filter.minutes.start : Minute::max()});
    if (history.get_entries().size() > previous_count && ++entry_count_ > kMaxQueryEntryCount) {
      throw CollectorLimitError(kMaxQueryEntryCount);
    }
  }

 private:
  [[nodiscard]] bool is_requested(const LedgerEntry& entry) const {
    const LedgerFilter& filter = request_.filter;
    if (reads_all_entries_) return !filter.session_id || filter.session_id == entry.get_identity().session_id;
    if (request_.round != StoreRound::keys) return std::ranges::binary_search(request_.keys, entry.get_key());
    return filter.may_match_entry(entry);
  }

  const StoreRequest& request_;
  bool reads_all_entries_;
  std::atomic<std::size_t>& entry_count_;
  LedgerContents contents_;
};

std::vector<SegmentFile> list_unskipped_segments(const LogStorage& storage, const WatermarkSizes& skipped_sizes) {
  std::vector<SegmentFile> segments = list_segments(storage);
  std::erase_if(segments, [&](const SegmentFile& segment) {
    return segment.kind != SegmentKind::history || count_skipped_bytes(skipped_sizes, segment) == segment.size;
  });
  return segments;
}

/// Adds the log files before `sources.log_start_time` to `skipped_sizes`, and returns the size of what remains.
std::size_t select_log_bytes(const LedgerSources& sources, WatermarkSizes& skipped_sizes) {
  std::size_t size = 0;
  for (const std::filesystem::path& data_directory : sources.data_directories) {
    const FileStorage storage(get_ledger_directory(data_directory));
    for (const SegmentFile& segment : list_unskipped_segments(storage, skipped_sizes)) {
      if (segment.id + kMaxSegmentAge < sources.log_start_time) skipped_sizes[segment.id] = kWholeSegmentSize;
      size += segment.size - count_skipped_bytes(skipped_sizes, segment);
    }
  }
  return size;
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

/// Merges one gateway's entries into `contents`. Returns its damaged files.
std::set<std::filesystem::path> collect_log_entries(const std::filesystem::path& directory,
                                                    const WatermarkSizes& skipped_sizes, std::size_t thread_count,
                                                    const LogCollector& empty_collector, LedgerContents& contents) {
  const std::optional<SharedMemory> memory = SharedMemory::open_for_reading(directory);
  const FileStorage storage(directory);
  GatewayLedgerView view{.storage = storage, .may_have_partial_append = SharedMemory::has_link(directory)};
  if (memory) {
    view.slot_region = memory->get_region();
    view.is_running = memory->has_running_writer();
    view.read_backlog = [&] { return memory->read_backlog(); };
  }
  // Each thread reads the slots before its segments, so it cannot miss a record that moves to one of them.
  const auto read_segments = [&](const WatermarkSizes& thread_skipped_sizes) {
    LogCollector collector = empty_collector;
    const auto add_entry = [&](const LedgerEntry& entry) { collector.add_entry(entry); };
    std::vector<std::string> names =
        visit_gateway_entries(view, thread_skipped_sizes, add_entry, collector.get_session_id());
    return std::pair(std::move(collector.get_contents()), std::move(names));
  };
  std::vector<std::future<std::pair<LedgerContents, std::vector<std::string>>>> results;
  for (const WatermarkSizes& sizes : divide_segments(storage, skipped_sizes, thread_count)) {
    results.push_back(std::async(results.empty() ? std::launch::deferred : std::launch::async, read_segments, sizes));
  }
  std::set<std::filesystem::path> damaged_paths;
  for (auto& result : results) {
    auto [part, names] = result.get();
    for (const std::string& name : names) damaged_paths.insert(directory / name);
    contents.merge(part);
    for (const auto& [key, history] : part) contents[key].add_history(history);
  }
  return damaged_paths;
}

StoreReply read_data_directories(const LedgerSources& sources, WatermarkSizes skipped_sizes,
                                 const StoreRequest& request, std::size_t thread_count) {
  const bool is_small = select_log_bytes(sources, skipped_sizes) < sources.small_log_size;
  StoreReply reply{.has_all_entries = request.round == StoreRound::keys && (is_small || request.filter.session_id)};
  std::atomic<std::size_t> entry_count = 0;
  const LogCollector collector(request, reply.has_all_entries, entry_count);
  LedgerContents contents;
  for (const std::filesystem::path& data_directory : sources.data_directories) {
    for (const std::filesystem::path& path :
         collect_log_entries(get_ledger_directory(data_directory), skipped_sizes, thread_count, collector, contents)) {
      reply.gaps.push_back(fmt::format("entries of {}, which is damaged", path.string()));
    }
  }
  for (auto position = contents.begin(); position != contents.end(); position = contents.erase(position)) {
    if (request.round == StoreRound::keys && !reply.has_all_entries) {
      reply.keys.push_back(position->first);
    } else {
      reply.add_history(position->second, request);
    }
  }
  return reply;
}

/// Halves the list of keys until the collected entries fit in memory. The reply has far fewer.
StoreReply read_in_key_batches(const LedgerSources& sources, const WatermarkSizes& skipped_sizes, StoreRequest request,
                               std::size_t thread_count) {
  StoreReply result{.has_all_entries = true};
  for (std::vector key_lists{request.keys}; !key_lists.empty();) {
    request.keys = key_lists.back();
    key_lists.pop_back();
    try {
      result.merge_reply(read_data_directories(sources, skipped_sizes, request, thread_count), request);
    } catch (const CollectorLimitError&) {
      if (!push_key_halves(key_lists, request.keys)) throw;
    }
  }
  return result;
}

StoreReply describe_unreadable_log(const std::exception& error) {
  return {.has_all_entries = true, .gaps = {fmt::format("the entries of an unreadable log ({})", error.what())}};
}

}  // namespace

StoreReply read_log_store(const LedgerSources& sources, const WatermarkSizes& archived_sizes,
                          const StoreRequest& request, std::size_t thread_count) {
  try {
    return read_in_key_batches(sources, archived_sizes, request, thread_count);
  } catch (const StorageError& error) {
    return describe_unreadable_log(error);
  } catch (const std::system_error& error) {
    return describe_unreadable_log(error);
  }
}

}  // namespace vuora
