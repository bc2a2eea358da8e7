#pragma once

#include "lab/check/result_table.h"
#include "lab/check/run_records.h"

namespace vuora {

/// Returns the part of a host's cores that its hypervisor took in `interval`.
[[nodiscard]] std::optional<double> compute_steal_percent(const RunRecords& run, std::uint32_t host_index,
                                                          Interval interval);

/// Returns how all hosts together, and then each from the least idle on, spent the time after the warm-up.
[[nodiscard]] ResultTable build_host_table(const RunRecords& run);

/// Returns the CPU time of each kind of process.
[[nodiscard]] ResultTable build_cpu_table(const RunRecords& run);

}  // namespace vuora
