#pragma once

#include <set>

#include "core/ledger/duplicate_uploader_detector.h"
#include "core/ledger/error_tracker.h"
#include "core/ledger/history_log.h"
#include "core/ledger/ledger_config.h"

namespace vuora {

/// Makes the log and the archive complete from each other, by comparing each segment's size with its watermark.
/// A larger segment is uploaded, and a smaller or missing one is downloaded. All progress is in the watermarks, so any
/// step may be interrupted and repeated.
class ArchiveSynchronizer {
 public:
  ArchiveSynchronizer(const LedgerConfig& config, const LogStorage& storage, HistoryLog& history,
                      ArchiveConnector connect_archive, Timestamp now);

  /// Runs one bounded round if it is due. Returns when the next round is due, unless the log requests an upload.
  Timestamp run_due_round(LedgerTime now);
  /// Uploads until the archive holds the whole log, or fails.
  void flush_uploads(LedgerTime now);
  /// The same, but throws ArchiveError or StorageError unless the archive then has what the log had at the call.
  void upload_log(LedgerTime now);
  /// Both are thread-safe.
  [[nodiscard]] WatermarkSizes get_pending_sizes() const;
  void collect_health(LedgerHealth& health, Timestamp now) const;

 private:
  struct Round {
    std::shared_ptr<Archive> archive;
    LedgerTime time;
    std::size_t remaining_segment_count = 0;
    std::string disk_error;
  };

  enum class RoundResult : std::uint8_t { complete, partial, failed };

  RoundResult run_round(LedgerTime now, bool includes_maintenance);
  /// Runs `operation` on one segment if the round's budget permits, and returns whether it succeeded.
  /// A disk error affects only that segment.
  static bool process_segment(Round& round, const std::function<void()>& operation);

  void upload_segments(Round& round);
  void upload_segment(Round& round, const SegmentFile& segment);
  /// Records in the archive that `damage`, in a part of `segment` that it lacks, has cost entries, if it has.
  void report_loss(Round& round, const SegmentFile& segment, SegmentDamage damage, MinuteRange intact_minutes);
  void verify_next_segment(Round& round);
  void rewrite_damaged_segments(Round& round);
  void expire_segments(Round& round);
  void restore_segments(Round& round);
  /// Downloads the entries of segment `id` into a new segment, and lowers the watermark of `id` to `local_size`.
  void download_segment(Round& round, SegmentId id, std::size_t local_size);

  void record_damage(SegmentId id, SegmentDamage damage);
  void commit_batch(Round& round, const std::vector<LedgerEntry>& entries, const Watermarks& watermarks);
  [[nodiscard]] Watermark get_watermark(SegmentId id) const;
  [[nodiscard]] std::size_t compute_backlog_bytes() const;
  [[nodiscard]] bool is_expired(SegmentId id, LedgerTime now) const;
  [[nodiscard]] Duration draw_delay(Duration maximum);

  LedgerConfig config_;
  const LogStorage& storage_;
  HistoryLog& history_;
  ArchiveConnector connect_archive_;
  std::mt19937_64 random_;
  ErrorTracker<ArchiveError> archive_errors_;
  ErrorTracker<StorageError> disk_errors_;
  DuplicateUploaderDetector duplicate_detector_;
  Timestamp next_round_time_;
  /// Of the idle round in each minute. It is constant, so that a wiped archive is noticed within a minute.
  Duration minute_offset_;
  Minute verification_minute_;
  SegmentId verified_id_ = SegmentId::max();
  std::set<SegmentId> damaged_ids_;
  std::set<SegmentId> rewritten_ids_;  // Damaged segments whose intact entries are in another segment.
  WatermarkSizes downloaded_sizes_;
  std::atomic<Timestamp> complete_time_;  // When the archive last held the whole log.
  std::atomic<std::uint64_t> restored_entry_count_ = 0;

  mutable std::mutex watermark_mutex_;
  Watermarks watermarks_;
};

}  // namespace vuora
