#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace vuora {

/// Returns the wire rate that a flow's encoder should produce. `queue_delay` is the time that its backlog needs.
[[nodiscard]] inline WireRate compute_rate_target(WireRate fair_share, WireRate sustainable_path_rate,
                                                  Duration queue_delay) {
  constexpr double kShareFraction = 0.95;
  constexpr Duration kNormalQueueDelay = 25ms;  // One frame interval, and the usual variation of frame sizes.
  constexpr Duration kDrainTime = 100ms;
  constexpr double kMinFactor = 0.25;
  const double factor = 1 - (to_seconds(queue_delay - kNormalQueueDelay) / to_seconds(kDrainTime));
  return std::min(fair_share * kShareFraction, sustainable_path_rate) * std::clamp(factor, kMinFactor, 1.0);
}

}  // namespace vuora
