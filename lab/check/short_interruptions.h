#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// Returns the periods of 5 ms or more in which `gateway` of a real run did not run, or was cut off from all desktops.
/// A hypervisor takes its time in such pieces. Each is a lower bound, and only those are returned that, with the
/// gateway's other interruptions, exceed a lone stall within promise 5's window.
[[nodiscard]] std::vector<Interval> find_short_interruptions(const RunRecords& run, const GatewayRecords& gateway);

}  // namespace vuora
