#pragma once

#include "lab/records/table_writer.h"

namespace vuora {

/// Writes the `host_load` table, from the kernel's counters for the cores on which the run may execute.
class HostLoadMonitor {
 public:
  HostLoadMonitor(const std::filesystem::path& run_directory, std::uint32_t host_index, Duration scenario_time);

  /// Appends a row if a sampling interval has passed since the last one.
  void sample_load(Duration scenario_time);

 private:
  struct CpuTicks {
    std::int64_t busy_count = 0;
    std::int64_t idle_count = 0;
    std::int64_t steal_count = 0;
  };

  [[nodiscard]] static CpuTicks read_cpu_ticks();

  TableWriter<HostLoadRow> table_;
  std::uint32_t host_index_;
  Duration sample_time_;
  CpuTicks ticks_ = read_cpu_ticks();
};

}  // namespace vuora
