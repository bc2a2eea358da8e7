#pragma once

#include "lab/records/table_writer.h"

namespace vuora {

/// Writes the `host_load` and `host_time` tables, from the kernel's counters for the cores on which the run may
/// execute.
class HostLoadMonitor {
 public:
  HostLoadMonitor(const std::filesystem::path& run_directory, std::uint32_t host_index, Duration scenario_time);

  /// Appends a row if a sampling interval has passed since the last one.
  void sample_load(Duration scenario_time);

 private:
  /// Returns the totals since the host started.
  [[nodiscard]] static HostTimeRow read_counters();

  TableWriter<HostTimeRow> time_table_;
  TableWriter<HostLoadRow> table_;
  std::uint32_t host_index_;
  Duration sample_time_;
  HostTimeRow counters_ = read_counters();
};

}  // namespace vuora
