#include "lab/check/host_tables.h"

#include <map>

namespace vuora {
namespace {

struct HostTotals {
  double seconds = 0;
  double user_s = 0;
  double kernel_s = 0;
  double disk_wait_s = 0;
  double steal_s = 0;
  double idle_s = 0;
  std::int64_t sent_bytes = 0;
  std::int64_t received_bytes = 0;
  std::int64_t sent_packets = 0;
  std::int64_t received_packets = 0;
  std::int64_t dropped_packets = 0;
  Duration max_lateness{};

  void add_row(const HostTimeRow& row) {
    merge_value(*this, {to_seconds(row.end_time - row.start_time), row.user_s, row.kernel_s, row.disk_wait_s,
                        row.steal_s, row.idle_s, row.sent_bytes, row.received_bytes, row.sent_packets,
                        row.received_packets, row.dropped_packets});
  }
  [[nodiscard]] std::optional<double> compute_share(double part_s) const {
    return compute_percent(part_s, user_s + kernel_s + disk_wait_s + steal_s + idle_s);
  }
};

void add_host_row(ResultTable& table, const std::string& name, const HostTotals& totals) {
  table.add_row({{"host", name},
                 {"computing_percent", totals.compute_share(totals.user_s)},
                 {"kernel_percent", totals.compute_share(totals.kernel_s)},
                 {"disk_percent", totals.compute_share(totals.disk_wait_s)},
                 {"stolen_percent", totals.compute_share(totals.steal_s)},
                 {"waiting_percent", totals.compute_share(totals.idle_s)},
                 {"sent_mbps", compute_mbps(totals.sent_bytes, totals.seconds)},
                 {"received_mbps", compute_mbps(totals.received_bytes, totals.seconds)},
                 {"sent_kpps", compute_ratio(totals.sent_packets, totals.seconds, 1e-3)},
                 {"received_kpps", compute_ratio(totals.received_packets, totals.seconds, 1e-3)},
                 {"dropped_kpps", compute_ratio(totals.dropped_packets, totals.seconds, 1e-3)},
                 {"max_rig_lateness_ms", to_milliseconds(totals.max_lateness)}});
}

}  // namespace

std::optional<double> compute_steal_percent(const RunRecords& run, std::uint32_t host_index, Interval interval) {
  HostTotals totals;
  for (const HostTimeRow& row : run.host_times) {
    if (row.host_index == host_index && interval.intersects({row.start_time, row.end_time})) totals.add_row(row);
  }
  return totals.compute_share(totals.steal_s);
}

ResultTable build_host_table(const RunRecords& run) {
  ResultTable table{"hosts", "Time of the hosts' cores, least idle first (kernel: mostly sending and receiving)"};
  const Interval measured = run.get_measured_interval();
  std::map<std::uint32_t, HostTotals> hosts;
  for (const HostTimeRow& row : run.host_times) {
    if (measured.contains(row.start_time)) hosts[row.host_index].add_row(row);
  }
  if (hosts.empty()) return table;
  std::map<std::uint32_t, std::uint32_t> process_hosts;
  for (const SessionRecords& session : run.sessions) process_hosts[session.process_index] = session.host_index;
  for (const RigDelayRow& row : run.rig_delays) {
    if (!measured.contains(row.time)) continue;
    const bool is_endpoint = row.role == ProcessRole::desktop || row.role == ProcessRole::client;
    Duration& max_lateness = hosts[is_endpoint ? process_hosts[row.index] : row.index].max_lateness;
    max_lateness = std::max(max_lateness, row.lateness);
  }
  HostTotals all;
  std::multimap<std::optional<double>, std::uint32_t> hosts_by_idle_share;
  for (const auto& [index, totals] : hosts) {
    merge_value(all, totals);
    hosts_by_idle_share.emplace(totals.compute_share(totals.idle_s), index);
  }
  if (hosts.size() > 1) add_host_row(table, "mean", all);
  for (const auto& [share, index] : hosts_by_idle_share) add_host_row(table, std::to_string(index), hosts[index]);
  return table;
}

ResultTable build_cpu_table(const RunRecords& run) {
  double session_seconds = 0;
  for (const SessionPlan& plan : run.scenario.sessions) session_seconds += to_seconds(plan.stop_time - plan.start_time);
  std::map<ProcessRole, double> cpu_seconds;
  for (const ProcessRow& row : run.processes) {
    if (row.cpu_s > 0) cpu_seconds[row.role] += row.cpu_s;
  }
  ResultTable table{"cpu", "CPU time by role, over the whole run"};
  for (const auto& [role, seconds] : cpu_seconds) {
    table.add_row({{"role", get_enum_name(role)},
                   {"cores", seconds / to_seconds(run.scenario.duration)},
                   {"ms_per_session_second", compute_ratio(seconds, session_seconds, 1'000)}});
  }
  return table;
}

}  // namespace vuora
