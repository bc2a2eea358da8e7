#pragma once

#include "core/ledger/error_tracker.h"
#include "core/ledger/history_log.h"
#include "core/ledger/ledger_config.h"

namespace vuora {

/// Uploads the backlog directly while the disk is slow or failing. It never uses the disk.
///
/// Each upload commits a watermark for a segment that does not exist, so the ArchiveSynchronizer later downloads the
/// entries into the log, also if the backlog dropped them or the process crashed.
class DiskBypass {
 public:
  DiskBypass(GatewayId gateway_id, EntryBacklog& backlog, HistoryLog& history, ArchiveConnector connect_archive)
      : gateway_id_(gateway_id), backlog_(backlog), history_(history), connect_archive_(std::move(connect_archive)) {}

  /// Uploads the unsaved entries if the oldest has waited for `min_age`. Entries that only the archive has are uploaded
  /// again if it has lost them, which a negative `min_age` checks at once. Returns false if the upload failed.
  bool upload_backlog(Duration min_age, LedgerTime now);
  /// Thread-safe.
  void collect_health(LedgerHealth& health) const { errors_.add_to_status(health.archive); }

 private:
  void upload_batches(Archive& archive, const std::vector<EntryBatch>& batches, const WatermarkSizes& required_sizes,
                      WallTime now);

  GatewayId gateway_id_;
  EntryBacklog& backlog_;
  HistoryLog& history_;
  ArchiveConnector connect_archive_;
  ErrorTracker<ArchiveError> errors_;
  std::optional<Minute> segment_minute_;
  SegmentId segment_id_;
  Watermark watermark_;  // Its size counts the uploads.
  Timestamp verification_time_ = kNever;
};

}  // namespace vuora
