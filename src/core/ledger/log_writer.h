#pragma once

#include "core/ledger/error_tracker.h"
#include "core/ledger/history_log.h"
#include "core/ledger/ledger_config.h"

namespace vuora {

/// Writes the backlog to `history` segments, and snapshots of the open connections to `open` segments.
class LogWriter {
 public:
  LogWriter(LogStorage& storage, HistoryLog& history, EntryBacklog& backlog)
      : storage_(storage), history_(history), backlog_(backlog) {}

  /// Returns whether everything pending was written. The first call also recovers the predecessor's log.
  bool write_pending(LedgerTime now);
  /// Whether all of the predecessor's entries are in the history. Thread-safe, as is the next.
  [[nodiscard]] bool has_recovered_log() const { return has_recovered_log_; }
  void collect_health(LedgerHealth& health) const;

 private:
  void load_log();
  /// Moves the newest entry of each connection in the predecessor's `open` segments to the history.
  void recover_open_segments(WallTime now);
  void write_open_snapshot(const std::vector<LedgerEntry>& entries, WallTime now);

  LogStorage& storage_;
  HistoryLog& history_;
  EntryBacklog& backlog_;
  ErrorTracker<StorageError> write_errors_;
  ErrorTracker<StorageError> recovery_errors_;
  SharedEntries pending_snapshot_;
  std::optional<SegmentFile> open_segment_;
  std::vector<SegmentFile> obsolete_segments_;  // Deleted once a later snapshot is durable.
  std::vector<SegmentFile> unrecovered_segments_;
  std::atomic<bool> has_recovered_log_ = false;
  Timestamp next_recovery_time_ = Timestamp::min();
};

}  // namespace vuora
