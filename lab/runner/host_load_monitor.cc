#include "lab/runner/host_load_monitor.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "lab/runner/core_allocation.h"

namespace vuora {
namespace {

/// The counters advance in ticks of 10 ms, so this resolves 4% of one core.
constexpr Duration kLoadSampleInterval = 250ms;

double compute_percent(std::int64_t part_count, std::int64_t other_count) {
  return part_count <= 0 ? 0 : 100.0 * static_cast<double>(part_count) / static_cast<double>(part_count + other_count);
}

}  // namespace

HostLoadMonitor::HostLoadMonitor(const std::filesystem::path& run_directory, std::uint32_t host_index,
                                 Duration scenario_time)
    : table_(run_directory, "runner-" + std::to_string(host_index)),
      host_index_(host_index),
      sample_time_(scenario_time) {}

void HostLoadMonitor::sample_load(Duration scenario_time) {
  if (scenario_time < sample_time_ + kLoadSampleInterval) return;
  const CpuTicks previous = std::exchange(ticks_, read_cpu_ticks());
  const std::int64_t busy_count = ticks_.busy_count - previous.busy_count;
  const std::int64_t steal_count = ticks_.steal_count - previous.steal_count;
  table_.append_row({.host_index = host_index_,
                     .start_time = std::exchange(sample_time_, scenario_time),
                     .end_time = scenario_time,
                     .idle_percent = compute_percent(ticks_.idle_count - previous.idle_count, busy_count + steal_count),
                     .steal_percent = compute_percent(steal_count, busy_count)});
}

HostLoadMonitor::CpuTicks HostLoadMonitor::read_cpu_ticks() {
  const CoreIds cores = get_thread_affinity();
  std::ifstream file("/proc/stat");
  std::string line;
  if (!std::getline(file, line)) throw std::runtime_error("cannot read /proc/stat");  // The sum of all cores.
  CpuTicks ticks;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::array<std::int64_t, 9> values{};
    std::istringstream fields(line.substr(3));
    for (std::int64_t& value : values) fields >> value;
    const auto [core, user, nice, system, idle, io_wait, irq, soft_irq, steal] = values;
    if (!std::ranges::binary_search(cores, core)) continue;
    ticks.busy_count += user + nice + system + irq + soft_irq;
    ticks.idle_count += idle + io_wait;
    ticks.steal_count += steal;
  }
  return ticks;
}

}  // namespace vuora
