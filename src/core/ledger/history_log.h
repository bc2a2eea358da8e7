#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <random>
#include <set>

#include "core/ledger/entry_backlog.h"
#include "core/ledger/log_format.h"

namespace vuora {

/// A gateway's `history` segments and their durable sizes. Thread-safe, with one thread calling append_batches.
/// The getters never wait for I/O. Methods that use the disk throw StorageError.
class HistoryLog {
 public:
  /// See LedgerConfig::pending_sizes. A segment keeps such a size, whatever remains of its file.
  HistoryLog(LogStorage& storage, std::uint64_t seed, const WatermarkSizes& pending_sizes = {});

  /// Adopts the `history` segments among `segments`. They are never appended to, because one may end in a torn frame.
  void load_segments(const std::vector<SegmentFile>& segments);
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }

  void append_batches(const std::vector<EntryBatch>& batches, WallTime now);
  /// Writes `entries` as a complete segment with the age of `time`. Writes no file if there are none.
  SegmentFile write_segment(const std::vector<LedgerEntry>& entries, WallTime time);
  void remove_segment(SegmentId id);
  /// Stops appends to a segment. Returns false if one is in progress, or if it has grown beyond `segment.size`.
  [[nodiscard]] bool seal_segment(const SegmentFile& segment);

  [[nodiscard]] std::map<SegmentId, SegmentFile> get_segments() const;
  /// Returns the closed records and handovers of segment `id` that are still cached in memory.
  [[nodiscard]] std::vector<SharedEntries> get_cached_batches(SegmentId id) const;
  /// Returns whether those are all that the segment had.
  [[nodiscard]] bool is_fully_cached(SegmentId id) const;
  /// Returns a random id within the second before `time`, which makes a collision with a lost segment negligible.
  [[nodiscard]] SegmentId create_segment_id(WallTime time);
  /// The same, for a segment that only the archive will hold.
  [[nodiscard]] SegmentId reserve_segment_id(WallTime time);
  [[nodiscard]] bool is_reserved_id(SegmentId id) const;
  /// Returns whether a closed record or a handover was appended since the last call.
  [[nodiscard]] bool take_upload_request() { return has_upload_request_.exchange(false); }

  void count_damage(SegmentDamage damage);
  void collect_health(LedgerHealth& health) const;

 private:
  struct CachedBatch {
    SegmentId segment_id;
    SharedEntries entries;
  };

  void cache_batches(SegmentId id, const std::vector<EntryBatch>& batches, bool is_new_segment);
  void append_bytes(SegmentFile& segment, ByteView bytes);

  LogStorage& storage_;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<bool> has_upload_request_ = false;

  std::mutex append_mutex_;
  std::optional<SegmentFile> active_segment_;

  mutable std::mutex mutex_;
  std::map<SegmentId, SegmentFile> segments_;
  std::set<SegmentId> reserved_ids_;
  std::set<SegmentId> fully_cached_ids_;
  std::deque<CachedBatch> cached_batches_;
  std::size_t cached_entry_count_ = 0;
  EnumArray<SegmentDamage, std::uint64_t> damage_counts_;
  std::mt19937_64 random_;
};

/// Appends to `segment` and updates its size. Removes a new file if its first write fails.
void append_to_segment(LogStorage& storage, SegmentFile& segment, ByteView bytes);

}  // namespace vuora
