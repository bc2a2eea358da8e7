#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// A period, and an upper bound on a flow's pacing rate in it.
struct PacingPeriod {
  Interval interval;
  WireRate rate;
  bool is_pause = false;  // It repeats the rate of the previous period.

  bool operator<(const PacingPeriod& other) const { return rate < other.rate; }
};

/// A frame's `pacing_mbps` applies from the previous frame's last send to its own. In a longer pause than
/// kPacingRateWindow, the previous frame's applies first.
[[nodiscard]] std::vector<PacingPeriod> collect_pacing_periods(const RunRecords& run, const SessionRecords& session,
                                                               GatewayId gateway);

}  // namespace vuora
