#include "gateway/archive/store_rounds.h"

#include <algorithm>

#include "gateway/archive/log_store.h"

namespace vuora {
namespace {

/// With every minute of 40 days, they stay within kMaxQueryEntryCount.
constexpr std::size_t kWholeHistoryBatchSize = 32;

void sort_unique_keys(std::vector<ConnectionKey>& keys) {
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
}

void visit_key_batches(std::span<const ConnectionKey> keys, std::size_t batch_size,
                       const std::function<void(std::span<const ConnectionKey>)>& visit_batch) {
  for (std::size_t offset = 0; offset < keys.size(); offset += batch_size) {
    visit_batch(keys.subspan(offset, std::min(batch_size, keys.size() - offset)));
  }
}

void add_to_contents(LedgerContents& contents, const std::vector<LedgerEntry>& entries) {
  for (const LedgerEntry& entry : entries) contents[entry.get_key()].add_entry(entry);
}

class StoreRounds {
 public:
  StoreRounds(const LedgerSources& sources, const LedgerFilter& filter, std::optional<ArchiveReader>& archive,
              std::size_t thread_count)
      : sources_(sources), filter_(filter), archive_(archive) {
    WatermarkSizes archived_sizes;
    if (archive && !sources.data_directories.empty()) {
      for (auto& [uploader_id, sizes] : archive->read_watermark_sizes()) archived_sizes.merge(sizes);
    }
    if (sources.read_peers) stores_.emplace_back(std::cref(sources.read_peers));
    stores_.emplace_back([&sources, archived_sizes, thread_count](const StoreRequest& request) {
      return read_log_store(sources, archived_sizes, request, thread_count);
    });
  }

  StoreReply run_rounds() && {
    result_.entries.assign(sources_.peer_entries.begin(), sources_.peer_entries.end());
    read_stores({filter_}, result_);
    add_archived_keys({filter_});
    for (const LedgerEntry& entry : result_.entries) {
      if (filter_.may_match_entry(entry)) result_.keys.push_back(entry.get_key());
    }
    run_round(filter_.needs_every_minute ? StoreRound::minutes : StoreRound::totals);
    if (!filter_.needs_every_minute) {
      // The totals suffice for a connection that is within the time range in every store.
      std::vector<ConnectionKey> held_keys;
      for (const LedgerEntry& entry : result_.entries) {
        (filter_.minutes.contains(entry.get_minute()) ? held_keys : result_.keys).push_back(entry.get_key());
      }
      sort_unique_keys(held_keys);
      if (filter_.minutes != MinuteRange{}) add_archived_keys({filter_, StoreRound::totals, held_keys});
      run_round(StoreRound::minutes);
    }
    reread_interleaved_histories();
    sort_unique_keys(result_.expired_keys);
    return std::move(result_);
  }

 private:
  void read_stores(const StoreRequest& request, StoreReply& result) {
    std::erase_if(stores_, [&](const StoreReader& read_store) {
      StoreReply reply = read_store(request);
      const bool has_all_entries = reply.has_all_entries;
      result.merge_reply(std::move(reply), request);
      return has_all_entries;
    });
  }

  StoreReply read_archive(const StoreRequest& request) {
    return archive_ ? archive_->read_store(request) : StoreReply{};
  }

  void add_archived_keys(const StoreRequest& request) {
    if (!stores_.empty()) std::ranges::move(read_archive(request).keys, std::back_inserter(result_.keys));
  }

  /// Requests the keys that the previous round found.
  void run_round(StoreRound round) {
    std::vector<ConnectionKey> keys = std::exchange(result_.keys, {});
    sort_unique_keys(keys);
    if (!keys.empty()) read_stores({filter_, round, keys}, result_);
  }

  /// Returns the connections of which a store has omitted entries that another store's entries may make relevant.
  std::vector<ConnectionKey> find_interleaved_keys() {
    std::vector<OmittedSpan> spans = std::exchange(result_.omitted_spans, {});
    std::vector<ConnectionKey> keys;
    keys.reserve(spans.size());
    for (const OmittedSpan& span : spans) keys.push_back(span.previous_entry.get_key());
    sort_unique_keys(keys);
    StoreReply archived = read_archive({filter_, StoreRound::minutes, keys});
    std::ranges::move(archived.omitted_spans, std::back_inserter(spans));
    LedgerContents contents;
    add_to_contents(contents, archived.entries);
    for (const LedgerEntry& entry : result_.entries) {
      if (std::ranges::binary_search(keys, entry.get_key())) contents[entry.get_key()].add_entry(entry);
    }
    keys.clear();
    for (const OmittedSpan& span : spans) {
      const ConnectionKey key = span.previous_entry.get_key();
      if (!span.is_redundant_in(contents[key])) keys.push_back(key);
    }
    sort_unique_keys(keys);
    return keys;
  }

  /// Merges every entry of those connections first, and then omits the redundant ones.
  void reread_interleaved_histories() {
    const std::vector<ConnectionKey> keys = find_interleaved_keys();
    LedgerContents known_contents;
    std::erase_if(result_.entries, [&](const LedgerEntry& entry) {
      if (!std::ranges::binary_search(keys, entry.get_key())) return false;
      known_contents[entry.get_key()].add_entry(entry);
      return true;
    });
    LedgerFilter whole_filter = filter_;
    whole_filter.minutes.end = Minute::max();
    whole_filter.needs_every_minute = true;
    visit_key_batches(keys, kWholeHistoryBatchSize, [&](std::span<const ConnectionKey> batch) {
      const StoreRequest request{whole_filter, StoreRound::minutes, batch};
      LedgerContents archived_contents;
      add_to_contents(archived_contents, read_archive(request).entries);
      StoreReply reply;
      read_stores(request, reply);
      add_to_contents(known_contents, std::exchange(reply.entries, {}));
      result_.merge_reply(std::move(reply), request);
      for (const ConnectionKey& key : batch) {
        ConnectionHistory history = std::exchange(known_contents[key], {});
        history.add_history(archived_contents[key]);
        // The caller merges the archive's entries again, so their minutes need the merged entries.
        result_.add_history(history, {filter_, StoreRound::minutes}, archived_contents[key]);
      }
    });
  }

  const LedgerSources& sources_;
  const LedgerFilter& filter_;
  std::optional<ArchiveReader>& archive_;
  std::vector<StoreReader> stores_;  // Those that have more entries.
  StoreReply result_;
};

}  // namespace

StoreReply read_other_stores(const LedgerSources& sources, const LedgerFilter& filter,
                             std::optional<ArchiveReader>& archive, std::size_t thread_count) {
  return StoreRounds(sources, filter, archive, thread_count).run_rounds();
}

}  // namespace vuora
