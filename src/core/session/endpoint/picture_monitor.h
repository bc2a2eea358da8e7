#pragma once

#include "core/session/endpoint/client_session.h"

namespace vuora {

/// Counts a client's frame outcomes and smooth seconds for its ledger records.
/// A second is smooth if the picture on screen was never more than 150 ms old, beyond the one-way delay.
class PictureMonitor {
 public:
  void record_outcome(const FrameOutcome& outcome, Duration one_way_delay, Timestamp now);
  /// Adds the counts since the previous call to `record`.
  void flush_counts(ClientRecord& record, Timestamp now);

  /// Only the frame counters are set.
  [[nodiscard]] const SessionStatistics& get_statistics() const { return statistics_; }

 private:
  void advance_time(Timestamp now);

  SessionStatistics statistics_;
  ClientRecord unflushed_;
  Timestamp second_end_time_ = kNever;  // Seconds count from the first frame shown.
  Timestamp stale_time_ = kNever;       // When the picture on screen becomes too old.
  bool is_second_smooth_ = true;
};

}  // namespace vuora
