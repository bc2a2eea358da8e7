#pragma once

#include "platform/io/periodic_task.h"

namespace vuora {

/// Detects that the process was paused for so long that a peer's broadcast may have timed out. The policy table is
/// then stale until the next reconciliation. Thread-safe.
class PauseMonitor {
 public:
  PauseMonitor();

  [[nodiscard]] bool is_table_stale();
  /// A reconciliation that began at `start_time` has ended.
  void record_reconciliation(Timestamp start_time);
  /// Returns false if the table is still stale after `timeout`.
  [[nodiscard]] bool wait_for_reconciliation(Duration timeout);

 private:
  std::mutex mutex_;
  std::condition_variable reconciliation_condition_;
  Timestamp activity_time_;
  Timestamp pause_end_time_;
  Timestamp reconciliation_start_time_;
  PeriodicTask task_;
};

}  // namespace vuora
