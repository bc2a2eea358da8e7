#pragma once

#include "core/ledger/history_log.h"
#include "core/ledger/ledger_config.h"

namespace vuora {

/// Notices that another running gateway writes watermarks under this gateway's id.
class DuplicateUploaderDetector {
 public:
  DuplicateUploaderDetector(const HistoryLog& history, Timestamp now) : history_(history), start_time_(now) {}

  /// Call it before each write, which may commit even if it reports a failure.
  void add_known_watermarks(const Watermarks& watermarks);
  void check_stored_watermarks(const Watermarks& watermarks, LedgerTime now);
  /// Thread-safe. It stays true, because the other gateway's segments stay in the archive.
  [[nodiscard]] bool has_duplicate() const { return has_duplicate_; }

 private:
  const HistoryLog& history_;
  Timestamp start_time_;
  std::optional<WatermarkSizes> known_sizes_;  // The largest that each watermark has had. Unset until the first read.
  Timestamp change_time_;                      // Of the last read with a watermark above its known size.
  int change_count_ = 0;
  std::atomic<bool> has_duplicate_ = false;
};

}  // namespace vuora
