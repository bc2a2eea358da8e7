#pragma once

#include <algorithm>
#include <functional>

#include "core/protocol/types.h"

namespace vuora {

struct LedgerConfig {
  GatewayId gateway_id = 0;
  /// A log segment is deleted once it is this old and the archive holds it.
  Duration log_retention = std::chrono::days{30};
  /// For upload jitter and segment ids. It must differ on each start.
  std::uint64_t seed = 0;
  /// A sending thread calls this to have LedgerTask::urgent run at once. It must not block.
  std::function<void()> wake_urgent_task = [] {};
};

/// Simultaneous readings of both clocks.
struct LedgerTime {
  Timestamp monotonic;
  WallTime wall;
  WallTime retention_limit = WallTime::max();  // From a RetentionClock, if `wall` can step.

  /// Returns the time by which history expires.
  [[nodiscard]] WallTime get_retention_time() const { return std::min(wall, retention_limit); }
};

}  // namespace vuora
