#pragma once

// Assigns gateways and sessions to hosts, processes and threads. Every host computes the same result.

#include "lab/runner/run_plan.h"
#include "lab/runner/runner.h"

namespace vuora {

struct HostPlacement {
  std::vector<std::uint32_t> gateway_hosts;
  std::vector<std::uint32_t> session_hosts;
  std::vector<EndpointProcessPlan> endpoint_processes;
  std::uint32_t relay_thread_count = 1;  // 0 without a relay.
  bool has_full_host = false;            // Whether the estimated load of a host exceeds its cores.
  bool delivers_whole_bursts = false;    // See RelayConfig.
  Duration wake_interval{};              // See RelayConfig.
};

/// The last host runs etcd and PostgreSQL, which need it for themselves in a large fleet.
[[nodiscard]] inline std::uint32_t count_session_hosts(std::uint32_t host_count) {
  constexpr std::uint32_t kMaxSharedHostCount = 12;
  return host_count > kMaxSharedHostCount ? host_count - 1 : host_count;
}

[[nodiscard]] inline std::uint32_t get_gateway_host(GatewayId gateway, std::uint32_t host_count) {
  return gateway % count_session_hosts(host_count);
}

/// Returns what a session of the group offers during its busiest activity.
[[nodiscard]] PayloadRate estimate_peak_rate(const Scenario& scenario, std::size_t group_index);

/// If at least half of the hosts have no gateway, they take all sessions. Otherwise they take the light sessions with
/// no `gateway` key, and every other session runs beside its initial gateway, so that its video stays on loopback. The
/// process and thread counts follow from the offered load, within `core_count` for each host.
[[nodiscard]] HostPlacement compute_placement(const Scenario& scenario, std::uint32_t host_count,
                                              std::uint32_t core_count, NetworkMode mode);

}  // namespace vuora
