#pragma once

#include <filesystem>
#include <optional>
#include <thread>

#include "core/scheduler/cpu_meter.h"

namespace vuora {

/// Returns the lowest CPU quota, in cores, of the process's cgroup and its visible ancestors, in cgroup v1 or v2.
/// `root_directory` holds `proc` and `sys`.
[[nodiscard]] std::optional<double> read_cpu_quota(const std::filesystem::path& root_directory = "/");

/// Tells a CpuMeter how much of its quota the process uses. A process that exceeds the quota is stopped for the rest
/// of each period, so the workers' idle time gives no warning. The quota may change at any time.
class CpuQuotaMonitor {
 public:
  /// Starts a thread. `meter` must outlive the monitor.
  explicit CpuQuotaMonitor(CpuMeter& meter);

 private:
  std::jthread thread_;
};

}  // namespace vuora
