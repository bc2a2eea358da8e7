#pragma once

#include "lab/check/check_context.h"

namespace vuora {

/// The worst values over all judged windows. Each is absent if no window had it.
struct ShareStatistics {
  std::optional<double> max_error;      // Of a flow's wire bytes, relative to its share.
  std::optional<double> max_spread;     // Of an uplink-limited flow's bytes per weight, relative to its gateway's mean.
  std::optional<double> max_shortfall;  // Of what a saturated gateway carried, relative to its pacing rate.
  Duration max_excluded_stall{};        // The stall time taken out of one window.
};

/// Judges promise 3's fair_share and gateway_rate in every sliding window.
ShareStatistics check_shares(const CheckContext& context, ClauseResults& results);

}  // namespace vuora
