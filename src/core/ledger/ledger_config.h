#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "core/ledger/archive.h"
#include "core/ledger/retention_clock.h"

namespace vuora {

using BacklogPreserver = std::function<void(std::vector<LedgerEntry>)>;

struct LedgerConfig {
  GatewayId gateway_id = 0;
  /// A log segment is deleted once it is this old and the archive holds it.
  Duration log_retention = std::chrono::days{30};
  /// For upload jitter and segment ids. It must differ on each start.
  std::uint64_t seed = 0;
  /// A sending thread calls this to have LedgerTask::urgent run at once. It must not block.
  std::function<void()> wake_urgent_task = [] {};
  /// The archive's retention, or 0 if it has none.
  Duration archive_retention{};
  /// When the archive last held the whole log, if a predecessor stopped with a backlog.
  std::optional<Timestamp> backlog_start_time;
  /// Gets the records that neither endpoint holds, and the minutes that a full backlog refuses, to copy them to another
  /// host. It must not block.
  /// An entry with only a client record is for the metrics of the gateway that had its connection.
  std::function<void(const std::vector<LedgerEntry>&)> copy_urgent_entries = [](const auto&) {};
  /// Gets the entries that are only in memory, before the slots move on to another minute. It must not block.
  BacklogPreserver preserve_backlog = [](const std::vector<LedgerEntry>&) {};
  /// What Ledger::get_pending_sizes of a predecessor returned. A segment that is smaller now has lost entries.
  WatermarkSizes pending_sizes;
};

/// Simultaneous readings of both clocks.
struct LedgerTime {
  Timestamp monotonic;
  WallTime wall;
  WallTime retention_limit = WallTime::max();   // From a RetentionClock, if `wall` can step.
  Duration running_duration = Duration::max();  // From the same RetentionClock.

  /// Returns the time before which history is older than `retention`. Entries from the RetentionClock's calibration may
  /// have any time, so it returns nothing until they are that old by the running time, at the clock's highest rate.
  [[nodiscard]] std::optional<WallTime> compute_expiry_time(Duration retention) const {
    if (running_duration < RetentionClock::kCalibrationDuration + retention - (retention / 5)) return std::nullopt;
    return std::min(wall, retention_limit) - retention;
  }
};

}  // namespace vuora
