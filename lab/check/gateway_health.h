#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// Two periods of a gateway's uplink samples: a process that runs leaves no such gap.
inline constexpr Duration kMinObservedStall = 20ms;

/// Fills in a gateway's stalls, hangs, interruptions, uplink phases and gray failures, from its faults and samples.
void derive_gateway_health(RunRecords& run, GatewayId gateway_id);

/// Adds to the interruptions of the judged gateways those that only their sessions' frames show.
void add_short_interruptions(RunRecords& run);
/// Adds the gray failures that no event injected, where a healthy gateway exists. It needs all gateways' interruptions.
void add_observed_gray_failures(RunRecords& run);

/// Returns when `gateway` is draining, or has a fault or a gray failure.
[[nodiscard]] IntervalSet find_unhealthy_periods(const GatewayRecords& gateway);
/// The same without the gray failures that no event injected, which the load of a failover may cause.
[[nodiscard]] IntervalSet find_injected_failure_periods(const GatewayRecords& gateway);
/// The same without its gray failures.
[[nodiscard]] IntervalSet find_fault_periods(const GatewayRecords& gateway);

/// Returns the times that `find_periods` returns for every gateway.
[[nodiscard]] IntervalSet find_fleet_outages(const RunRecords& run, IntervalSet (*find_periods)(const GatewayRecords&));

}  // namespace vuora
