#include "gateway/admin/pause_monitor.h"

#include <utility>

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// Just under the timeout of a peer's call.
constexpr Duration kMinPauseDuration = 900ms;
constexpr Duration kPauseCheckInterval = 200ms;

}  // namespace

PauseMonitor::PauseMonitor()
    : activity_time_(get_monotonic_time()), task_("vuora-pause", [this] {
        std::ignore = is_table_stale();
        return kPauseCheckInterval;
      }) {}

bool PauseMonitor::is_table_stale() {
  const std::scoped_lock lock(mutex_);
  const Timestamp now = get_monotonic_time();
  if (now - std::exchange(activity_time_, now) >= kMinPauseDuration) pause_end_time_ = now;
  return reconciliation_start_time_ < pause_end_time_;
}

void PauseMonitor::record_reconciliation(Timestamp start_time) {
  const std::scoped_lock lock(mutex_);
  reconciliation_start_time_ = start_time;
  reconciliation_condition_.notify_all();
}

bool PauseMonitor::wait_for_reconciliation(Duration timeout) {
  if (!is_table_stale()) return true;
  std::unique_lock lock(mutex_);
  const Timestamp pause_end_time = pause_end_time_;
  return reconciliation_condition_.wait_for(lock, timeout,
                                            [&] { return reconciliation_start_time_ >= pause_end_time; });
}

}  // namespace vuora
