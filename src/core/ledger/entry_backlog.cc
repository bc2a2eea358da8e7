#include "core/ledger/entry_backlog.h"

namespace vuora {

std::optional<std::uint64_t> EntryBacklog::append_batch(BatchKind kind, std::vector<LedgerEntry> entries,
                                                        Timestamp now) {
  if (entries.empty()) return 0;
  const auto shared_entries = std::make_shared<const std::vector<LedgerEntry>>(std::move(entries));
  const std::scoped_lock lock(mutex_);
  if ((kind == BatchKind::opened || kind == BatchKind::minute) && entry_count_ >= kMaxEntryCount / 2) {
    if (kind == BatchKind::minute) skipped_snapshot_count_ += shared_entries->size();
    return std::nullopt;
  }
  if (kind == BatchKind::handover && entry_count_ >= kMaxEntryCount) return std::nullopt;
  entry_count_ += shared_entries->size();
  batches_.push_back({++last_sequence_, kind, now, shared_entries});
  return last_sequence_;
}

std::vector<EntryBatch> EntryBacklog::get_unlogged_batches() const {
  const std::scoped_lock lock(mutex_);
  return {batches_.begin(), batches_.end()};
}

std::vector<EntryBatch> EntryBacklog::get_unsaved_batches() const {
  std::vector<EntryBatch> batches = get_unlogged_batches();
  std::erase_if(batches, [&](const EntryBatch& batch) { return is_saved(batch.sequence); });
  return batches;
}

void EntryBacklog::mark_logged(std::uint64_t sequence) { remove_saved_batches(sequence, 0); }

void EntryBacklog::mark_archived(std::uint64_t sequence) { remove_saved_batches(sequence, kMaxEntryCount / 4); }

void EntryBacklog::remove_saved_batches(std::uint64_t sequence, std::size_t max_entry_count) {
  std::vector<EntryBatch> removed_batches;  // Freed after the lock is released.
  const std::scoped_lock lock(mutex_);
  saved_sequence_ = std::max(saved_sequence_.load(), sequence);
  while (entry_count_ > max_entry_count && batches_.front().sequence <= sequence) {
    entry_count_ -= batches_.front().entries->size();
    removed_batches.push_back(std::move(batches_.front()));
    batches_.pop_front();
  }
}

void EntryBacklog::set_open_snapshot(std::vector<LedgerEntry> entries) {
  auto snapshot = std::make_shared<const std::vector<LedgerEntry>>(std::move(entries));
  const std::scoped_lock lock(mutex_);
  open_snapshot_.swap(snapshot);
}

SharedEntries EntryBacklog::take_open_snapshot() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(open_snapshot_, nullptr);
}

void EntryBacklog::collect_health(LedgerHealth& health, Timestamp now) const {
  for (const EntryBatch& batch : get_unlogged_batches()) {
    if (!is_saved(batch.sequence)) health.unsaved_entry_count += batch.entries->size();
    health.disk_backlog_age = std::max(health.disk_backlog_age, now - batch.enqueue_time);
  }
  health.skipped_snapshot_count = skipped_snapshot_count_;
}

}  // namespace vuora
