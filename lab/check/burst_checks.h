#pragma once

#include "lab/check/clause.h"
#include "lab/check/rig_health.h"

namespace vuora {

/// The longest bursts, as time at the applicable rate. A flow's excludes the one datagram that it may add.
struct BurstStatistics {
  Duration max_flow_burst{};
  Duration max_gateway_burst{};
};

/// Judges promise 3's two burst ceilings and its limit on a flow's pacing rate.
BurstStatistics check_bursts(const RunRecords& run, const RigHealth& rig, ClauseResults& results);

}  // namespace vuora
