#include "lab/runner/host_load_monitor.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "lab/runner/core_allocation.h"

namespace vuora {
namespace {

/// The counters advance in ticks of 10 ms, so this resolves 4% of one core.
constexpr Duration kLoadSampleInterval = 250ms;

double compute_share_percent(double part, double others) { return part <= 0 ? 0 : 100 * part / (part + others); }

void read_network_counters(HostTimeRow& counters) {
  std::ifstream file("/proc/net/dev");
  for (std::string line; std::getline(file, line);) {
    const std::size_t name_end = line.find(':');
    if (name_end == std::string::npos || line.substr(0, name_end).ends_with(" lo")) continue;
    std::array<std::int64_t, 12> values{};
    std::istringstream fields(line.substr(name_end + 1));
    for (std::int64_t& value : values) fields >> value;
    // A tunnel's bytes also cross the device below it, so only the highest counters count.
    counters.received_bytes = std::max(counters.received_bytes, values[0]);
    counters.received_packets = std::max(counters.received_packets, values[1]);
    counters.sent_bytes = std::max(counters.sent_bytes, values[8]);
    counters.sent_packets = std::max(counters.sent_packets, values[9]);
    counters.dropped_packets += values[3] + values[11];
  }
}

}  // namespace

HostLoadMonitor::HostLoadMonitor(const std::filesystem::path& run_directory, std::uint32_t host_index,
                                 Duration scenario_time)
    : time_table_(run_directory, "runner-" + std::to_string(host_index)),
      table_(run_directory, "runner-" + std::to_string(host_index)),
      host_index_(host_index),
      sample_time_(scenario_time) {}

void HostLoadMonitor::sample_load(Duration scenario_time) {
  if (scenario_time < sample_time_ + kLoadSampleInterval) return;
  const HostTimeRow previous = std::exchange(counters_, read_counters());
  const HostTimeRow row{.host_index = host_index_,
                        .start_time = std::exchange(sample_time_, scenario_time),
                        .end_time = scenario_time,
                        .user_s = counters_.user_s - previous.user_s,
                        .kernel_s = counters_.kernel_s - previous.kernel_s,
                        .disk_wait_s = counters_.disk_wait_s - previous.disk_wait_s,
                        .steal_s = counters_.steal_s - previous.steal_s,
                        .idle_s = counters_.idle_s - previous.idle_s,
                        .sent_bytes = counters_.sent_bytes - previous.sent_bytes,
                        .received_bytes = counters_.received_bytes - previous.received_bytes,
                        .sent_packets = counters_.sent_packets - previous.sent_packets,
                        .received_packets = counters_.received_packets - previous.received_packets,
                        .dropped_packets = counters_.dropped_packets - previous.dropped_packets};
  time_table_.append_row(row);
  const double busy_s = row.user_s + row.kernel_s;
  table_.append_row({.host_index = host_index_,
                     .start_time = row.start_time,
                     .end_time = row.end_time,
                     .idle_percent = compute_share_percent(row.idle_s + row.disk_wait_s, busy_s + row.steal_s),
                     .steal_percent = compute_share_percent(row.steal_s, busy_s)});
}

HostTimeRow HostLoadMonitor::read_counters() {
  const CoreIds cores = get_thread_affinity();
  std::ifstream file("/proc/stat");
  std::string line;
  if (!std::getline(file, line)) throw std::runtime_error("cannot read /proc/stat");  // The sum of all cores.
  HostTimeRow counters;
  const auto convert_ticks = [](std::int64_t count) {
    return static_cast<double>(count) / static_cast<double>(::sysconf(_SC_CLK_TCK));
  };
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::array<std::int64_t, 9> values{};
    std::istringstream fields(line.substr(3));
    for (std::int64_t& value : values) fields >> value;
    const auto [core, user, nice, system, idle, io_wait, irq, soft_irq, steal] = values;
    if (!std::ranges::binary_search(cores, core)) continue;
    counters.user_s += convert_ticks(user + nice);
    counters.kernel_s += convert_ticks(system + irq + soft_irq);
    counters.disk_wait_s += convert_ticks(io_wait);
    counters.steal_s += convert_ticks(steal);
    counters.idle_s += convert_ticks(idle);
  }
  read_network_counters(counters);
  return counters;
}

}  // namespace vuora
