#include "core/ledger/log_writer.h"

namespace vuora {
namespace {

/// An unreadable `open` segment does not stop new writes, so it is retried rarely.
constexpr Duration kRecoveryRetryInterval = 10s;

}  // namespace

bool LogWriter::write_pending(LedgerTime now) {
  return write_errors_.run_attempt([&] {
    if (!history_.is_loaded()) load_log();
    if (!unrecovered_segments_.empty() && now.monotonic >= next_recovery_time_) {
      next_recovery_time_ = now.monotonic + kRecoveryRetryInterval;
      recovery_errors_.run_attempt([&] { recover_open_segments(now.wall); });
    }
    has_recovered_log_ = unrecovered_segments_.empty();
    // In this order, a connection that the snapshot omits is in the history before compaction deletes its entries.
    if (SharedEntries snapshot = backlog_.take_open_snapshot()) pending_snapshot_ = std::move(snapshot);
    if (const std::vector<EntryBatch> batches = backlog_.get_unlogged_batches(); !batches.empty()) {
      history_.append_batches(batches, now.wall);
      backlog_.mark_logged(batches.back().sequence);
    }
    if (pending_snapshot_) write_open_snapshot(*pending_snapshot_, now.wall);
    pending_snapshot_.reset();
  });
}

void LogWriter::load_log() {
  unrecovered_segments_ = list_segments(storage_);
  history_.load_segments(unrecovered_segments_);
  std::erase_if(unrecovered_segments_, [](const SegmentFile& segment) { return segment.kind != SegmentKind::open; });
}

void LogWriter::recover_open_segments(WallTime now) {
  for (; !unrecovered_segments_.empty(); unrecovered_segments_.pop_back()) {
    const SegmentFile& segment = unrecovered_segments_.back();
    std::vector<LedgerEntry> entries;
    const SegmentDamage damage = scan_segment(storage_, segment, 0, [&](LedgerEntry& entry, std::size_t) {
      mark_interrupted(entry);
      entries.push_back(std::move(entry));
    });
    if (!entries.empty()) {
      const auto newest_entries = std::make_shared<const std::vector<LedgerEntry>>(merge_by_connection(entries));
      history_.append_batches({{.entries = newest_entries}}, now);
    }
    storage_.remove_file(segment.get_name());
    history_.count_damage(damage);
  }
}

void LogWriter::write_open_snapshot(const std::vector<LedgerEntry>& entries, WallTime now) {
  // The segment stays obsolete unless it receives this snapshot.
  std::optional<SegmentFile> segment = std::exchange(open_segment_, std::nullopt);
  if (segment) obsolete_segments_.push_back(*segment);
  if (!entries.empty()) {
    const bool reuses_segment = segment && segment->size < kMaxSegmentSize;
    if (!reuses_segment) segment = SegmentFile{.kind = SegmentKind::open, .id = history_.create_segment_id(now)};
    ByteVector bytes;
    for (const LedgerEntry& entry : entries) append_frame(entry, segment->id, bytes);
    append_to_segment(storage_, *segment, bytes);
    if (reuses_segment) obsolete_segments_.pop_back();
    open_segment_ = segment;
  }
  for (; !obsolete_segments_.empty(); obsolete_segments_.pop_back()) {
    storage_.remove_file(obsolete_segments_.back().get_name());
  }
}

void LogWriter::collect_health(LedgerHealth& health) const {
  write_errors_.add_to_status(health.disk);
  recovery_errors_.add_to_status(health.disk);
}

}  // namespace vuora
