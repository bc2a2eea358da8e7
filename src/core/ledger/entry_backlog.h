#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "core/ledger/ledger_entry.h"
#include "core/ledger/ledger_health.h"

namespace vuora {

/// `closed` batches are always accepted, because their number is bounded by the slots that they still occupy.
enum class BatchKind : std::uint8_t { opened, closed, handover, minute };

using SharedEntries = std::shared_ptr<const std::vector<LedgerEntry>>;

struct EntryBatch {
  std::uint64_t sequence = 0;
  BatchKind kind = BatchKind::closed;
  Timestamp enqueue_time;
  SharedEntries entries;
};

/// The bounded queue of entries that the log does not hold yet. Thread-safe. No entry is copied under the lock.
class EntryBacklog {
 public:
  /// About 23 MB. Per-minute snapshots may use half, which is 8 minutes of a full gateway with its standbys.
  static constexpr std::size_t kMaxEntryCount = 32'768;

  /// Returns the batch's sequence number, or nothing if there is no room for this `kind`.
  std::optional<std::uint64_t> append_batch(BatchKind kind, std::vector<LedgerEntry> entries, Timestamp now);

  [[nodiscard]] std::vector<EntryBatch> get_unlogged_batches() const;
  /// Returns the batches that are in neither the log nor the archive.
  [[nodiscard]] std::vector<EntryBatch> get_unsaved_batches() const;

  /// Each of these applies to every batch up to `sequence`.
  void mark_logged(std::uint64_t sequence);
  /// Archived batches stay queued for the log while there is room.
  void mark_archived(std::uint64_t sequence);
  [[nodiscard]] bool is_saved(std::uint64_t sequence) const { return sequence <= saved_sequence_; }

  /// The newest snapshot of the open connections replaces an earlier one that was not taken.
  void set_open_snapshot(std::vector<LedgerEntry> entries);
  [[nodiscard]] SharedEntries take_open_snapshot();

  void collect_health(LedgerHealth& health, Timestamp now) const;

 private:
  /// Marks the batches up to `sequence` as saved, and removes saved ones until `max_entry_count` entries remain.
  void remove_saved_batches(std::uint64_t sequence, std::size_t max_entry_count);

  mutable std::mutex mutex_;
  std::deque<EntryBatch> batches_;
  SharedEntries open_snapshot_;
  std::size_t entry_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::atomic<std::uint64_t> saved_sequence_ = 0;
  std::atomic<std::uint64_t> skipped_snapshot_count_ = 0;
};

}  // namespace vuora
