#include "lab/runner/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "core/session/endpoint/common/gateway_ranking.h"

namespace vuora {
namespace {

/// The approximate cost of each of the desktop, the client and the relay; see journal/test-rig.md.
constexpr Duration kCpuTimePerEvent = 40us;  // For a frame, a cursor update, an input event or an audio message.
constexpr double kCoresPerGbps = 0.2;
/// A busier thread queues work, which adds to the measured frame delay.
constexpr double kTargetCoresPerThread = 0.35;
/// A thread with more work for each wake-up needs less CPU time for it. So the relay and the heavy sessions use only
/// this many threads, until each has this estimated load, at which it is half busy; see journal/rig-cost.md.
constexpr double kBulkThreadCount = 5;
constexpr double kMaxBulkCoresPerThread = 1.35;
/// The gateway, the desktop, the client and the relay.
constexpr double kRoleCount = 4;
/// The heartbeats, echoes and checkpoints of a session that has a standby.
constexpr double kFailoverEventHz = 50;
/// Without the relay, a desktop or client costs this part of the estimate; see journal/direct-rig.md.
constexpr double kDirectCostFraction = 0.5;
/// A session takes up to 8 descriptors of a process while it changes gateways, and a usual limit is 20,000.
constexpr std::size_t kMaxProcessSessionCount = 2'000;
/// Without the relay, a late wake-up delays a frame, but changes no arrival time that a client measures.
constexpr Duration kDirectWakeInterval = 500us;
/// A virtual machine pays most for a wake-up, and the real network between hosts is no more precise than this.
constexpr Duration kFleetWakeInterval = 1ms;
/// Faster sessions stay on their gateway's host: they load the network between hosts more than they load a core.
constexpr PayloadRate kMaxLightSessionRate = PayloadRate::from_mbps(2);
/// Above this rate, dividing bursts into chunks of 1 ms takes over 3% of a host's CPU time.
constexpr PayloadRate kMaxChunkedRatePerCore = PayloadRate::from_mbps(500);
/// After a failover, the relay carries the keyframes of several uplinks at once, so it gets more of any spare cores.
constexpr double kRelayPeakFactor = 1.5;
/// Each relay thread has a UDP socket for each gateway. This leaves most of a usual descriptor limit to the sessions.
constexpr std::uint32_t kMaxRelaySocketCount = 4'096;

/// A gateway's sessions run on about this many spare hosts. A VM's tunnel batches its packets for each peer, so more
/// peers cost it time. With fewer, one slow host would look like a fault of the gateway; see journal/host-network.md.
constexpr std::uint32_t kPodHostCount = 12;

PayloadRate compute_mean_rate(const FrameTrace& trace, double size_scale) {
  PayloadBytes total_size;
  for (const TraceFrame& frame : trace.frames) total_size += frame.size;
  return total_size / trace.period * size_scale;
}

PayloadRate compute_initial_rate(const Group& group) {
  return group.trace ? compute_mean_rate(*group.trace, group.size_scale) : group.max_rate;
}

/// Returns the cores that one session of the group needs in one role, during its busiest activity.
double estimate_session_load(const Scenario& scenario, std::size_t group_index) {
  const Group& group = scenario.groups[group_index];
  const double frame_hz =
      group.trace ? static_cast<double>(group.trace->frames.size()) / to_seconds(group.trace->period) : 60;
  const double failover_hz = scenario.cluster.gateway_count > 1 ? kFailoverEventHz : 0;
  const double event_hz =
      (frame_hz * group.monitor_count) + failover_hz + group.cursor_hz + group.input_hz + (2 * group.audio_hz);
  const double load = (event_hz * to_seconds(kCpuTimePerEvent)) +
                      (kCoresPerGbps * estimate_peak_rate(scenario, group_index).to_mbps() / 1'000);
  // A desktop also serves its observers, whose own desktop processes are idle.
  return load * (group.observed_group_index ? 0.5 : 1 + (0.5 * group.observer_count));
}

/// On a host with spare cores, coalescing wake-ups only adds delay. On a full one it saves a quarter of the rig's CPU
/// time, and threads would wait longer for a core without it. Many threads also wait longer, so that they do not
/// multiply the cost; see journal/test-rig.md.
Duration choose_wake_interval(double utilization, double thread_count) {
  constexpr Duration kWakeIntervalPerThread = 30us;
  constexpr Duration kMaxWakeInterval = 600us;
  constexpr double kLowUtilization = 0.5;
  const double fraction = std::clamp(utilization - kLowUtilization, 0.0, 1.0);
  return from_seconds(std::clamp(to_seconds(kWakeIntervalPerThread) * thread_count,
                                 to_seconds(kMaxWakeInterval) * fraction, to_seconds(kMaxWakeInterval)));
}

/// Returns the gateways in the order in which a session chooses its primary and its standby.
std::vector<GatewayId> rank_session_gateways(SessionId session_id, std::uint32_t gateway_count) {
  std::vector<GatewayId> gateways(gateway_count);
  std::iota(gateways.begin(), gateways.end(), 0);
  std::ranges::sort(gateways, std::greater{},
                    [&](GatewayId gateway) { return compute_rendezvous_score(session_id, gateway); });
  return gateways;
}

bool is_killed(const Scenario& scenario, GatewayId gateway) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    return event.action == Action::kill_gateway && event.gateway == gateway;
  });
}

/// Returns nothing for a session that belongs on a host without a gateway.
std::optional<std::uint32_t> find_gateway_host(const Scenario& scenario, const SessionPlan& session,
                                               std::uint32_t host_count, bool is_heavy) {
  const std::uint32_t gateway_count = scenario.cluster.gateway_count;
  if (host_count >= 2 * gateway_count) return std::nullopt;
  if (const auto& gateway = scenario.groups[session.group_index].gateway) return *gateway % host_count;
  if (host_count > gateway_count && !is_heavy) return std::nullopt;
  if (host_count == 1) return 0;
  const std::vector<GatewayId> gateways = rank_session_gateways(session.session_id, gateway_count);
  if (is_heavy) return gateways.front() % host_count;
  // A killed gateway's sessions run beside their successors, or all their keyframes would cross one network interface.
  const auto survivor = std::ranges::find_if_not(gateways, [&](GatewayId id) { return is_killed(scenario, id); });
  return (survivor == gateways.end() ? gateways.front() : *survivor) % host_count;
}

/// Divides the hosts without a gateway into pods, each of which takes the sessions of some primaries. In one of several
/// pods, the standby chooses the host, so that a failover adds no peer.
class SpareHosts {
 public:
  SpareHosts(const Scenario& scenario, std::uint32_t host_count)
      : scenario_(scenario),
        gateway_count_(scenario.cluster.gateway_count),
        host_count_(host_count - std::min(host_count, gateway_count_)),
        link_counts_(std::max(std::min(host_count_, gateway_count_) / kPodHostCount, 1U)) {}

  std::uint32_t assign_host(const SessionPlan& session) {
    const auto pod_count = static_cast<std::uint32_t>(link_counts_.size());
    if (pod_count == 1) return gateway_count_ + (link_counts_.front()++ % host_count_);
    const std::vector<GatewayId> ranking = rank_session_gateways(session.session_id, gateway_count_);
    const GatewayId primary = scenario_.groups[session.group_index].gateway.value_or(ranking[0]);
    const GatewayId standby = ranking[ranking[0] == primary ? 1 : 0];
    const std::uint32_t pod_index = primary % pod_count;
    const std::uint32_t pod_size = (host_count_ - pod_index + pod_count - 1) / pod_count;
    // Unless `pod_size` divides `gateway_count_`, a standby must alternate between hosts to load them evenly.
    const std::uint32_t position = (standby + (link_counts_[pod_index]++ % pod_size * gateway_count_)) % pod_size;
    return gateway_count_ + pod_index + (position * pod_count);
  }

 private:
  const Scenario& scenario_;
  std::uint32_t gateway_count_;
  std::uint32_t host_count_;
  std::vector<std::uint32_t> link_counts_;  // By pod.
};

/// Returns whether events signal the group's processes, or its simultaneous frames would delay other groups.
bool needs_own_processes(const Scenario& scenario, std::size_t group_index) {
  return scenario.groups[group_index].aligned || std::ranges::any_of(scenario.events, [&](const Event& event) {
           return event.group_index == group_index && event.action != Action::set_link &&
                  event.action != Action::rebind;
         });
}

/// The estimated load of one host's desktops, which is also that of its clients and that of its relay.
struct RigLoad {
  double total_cores = 0;
  std::uint32_t host_core_count = 1;

  [[nodiscard]] double get_utilization() const { return total_cores * kRoleCount / host_core_count; }

  /// Desktops, clients and the relay each get a third of the cores. More threads than that only add wake-ups.
  [[nodiscard]] double get_max_thread_count() const {
    return std::clamp(std::ceil(total_cores / kTargetCoresPerThread), 1.0,
                      std::max(std::round(host_core_count / 3.0), 1.0));
  }

  /// Returns the load of a thread with light sessions.
  [[nodiscard]] double get_light_thread_load() const {
    return std::max(total_cores / get_max_thread_count(), kTargetCoresPerThread);
  }

  /// Returns the load of a thread of the relay, or with heavy sessions.
  [[nodiscard]] double get_bulk_thread_load() const {
    return std::max(get_light_thread_load(), std::min(total_cores / kBulkThreadCount, kMaxBulkCoresPerThread));
  }

  [[nodiscard]] double count_threads(double cores, double thread_load) const {
    constexpr double kOverloadTolerance = 0.01;
    return std::clamp(std::ceil((cores / thread_load) - kOverloadTolerance), 1.0, get_max_thread_count());
  }
};

/// Sessions that may share processes.
struct SessionSet {
  std::vector<SessionId> session_ids;
  double load = 0;
};

/// Sets the relay's threads and timing for `load`.
void adjust_relay(const Scenario& scenario, std::uint32_t host_index, const RigLoad& load, PayloadRate total_rate,
                  HostPlacement& placement) {
  const bool is_full = load.get_utilization() > 1;
  const bool has_several_uplinks = std::ranges::count(placement.gateway_hosts, host_index) > 1;
  const double thread_count = load.count_threads(load.total_cores, load.get_bulk_thread_load()) *
                              (has_several_uplinks && !is_full ? kRelayPeakFactor : 1);
  const std::uint32_t max_thread_count = std::max(kMaxRelaySocketCount / scenario.cluster.gateway_count, 1U);
  placement.relay_thread_count =
      std::clamp(static_cast<std::uint32_t>(thread_count), placement.relay_thread_count, max_thread_count);
  placement.wake_interval =
      std::max(placement.wake_interval, choose_wake_interval(load.get_utilization(), load.get_max_thread_count()));
  placement.has_full_host |= is_full;
  placement.delivers_whole_bursts |= is_full && total_rate > kMaxChunkedRatePerCore * load.host_core_count;
}

/// Divides `set` among `process_count` processes like `process`. The sessions of an access link stay together unless a
/// relay models it.
void add_processes(const Scenario& scenario, const SessionSet& set, const EndpointProcessPlan& process,
                   std::size_t process_count, HostPlacement& placement) {
  process_count =
      std::max(process_count, (set.session_ids.size() + kMaxProcessSessionCount - 1) / kMaxProcessSessionCount);
  std::vector<EndpointProcessPlan> processes(process_count, process);
  std::size_t index = 0;
  std::optional<std::size_t> link_index;
  for (const SessionId session_id : set.session_ids) {
    const std::optional<std::size_t> previous_link_index =
        std::exchange(link_index, scenario.sessions[session_id].link_index);
    if (previous_link_index && (placement.relay_thread_count > 0 || previous_link_index != link_index)) ++index;
    processes[index % process_count].session_ids.push_back(session_id);
  }
  std::ranges::copy_if(processes, std::back_inserter(placement.endpoint_processes),
                       [](const EndpointProcessPlan& item) { return !item.session_ids.empty(); });
}

/// `group_sessions` holds one host's sessions, by group.
void add_host_processes(const Scenario& scenario, std::uint32_t host_index, std::uint32_t host_count,
                        const std::vector<std::vector<SessionId>>& group_sessions, std::uint32_t core_count,
                        HostPlacement& placement) {
  const bool has_relay = placement.relay_thread_count > 0;
  std::vector<double> group_loads;
  RigLoad load{.host_core_count = core_count};
  PayloadRate total_rate;
  for (const std::vector<SessionId>& sessions : group_sessions) {
    total_rate =
        total_rate + compute_initial_rate(scenario.groups[group_loads.size()]) * static_cast<double>(sessions.size());
    group_loads.push_back(static_cast<double>(sessions.size()) * estimate_session_load(scenario, group_loads.size()) *
                          (has_relay ? 1 : kDirectCostFraction));
    load.total_cores += group_loads.back();
  }
  if (has_relay) adjust_relay(scenario, host_index, load, total_rate, placement);

  // By EndpointProcessPlan::group_index, and by whether the sessions are heavy.
  std::map<std::pair<std::optional<std::size_t>, bool>, SessionSet> sets;
  for (std::size_t index = 0; index < group_sessions.size(); ++index) {
    const bool is_shared = (!has_relay || load.get_utilization() > 1) && !needs_own_processes(scenario, index);
    const bool is_heavy =
        !(is_shared && has_relay) && compute_initial_rate(scenario.groups[index]) > kMaxLightSessionRate;
    SessionSet& set = sets[{is_shared ? std::nullopt : std::optional(index), is_heavy}];
    std::ranges::copy(group_sessions[index], std::back_inserter(set.session_ids));
    set.load += group_loads[index];
  }
  for (const auto& [key, set] : sets) {
    const auto& [group_index, is_heavy] = key;
    const double thread_load = is_heavy && has_relay ? load.get_bulk_thread_load() : load.get_light_thread_load();
    Duration wake_interval =
        std::chrono::round<Duration>(choose_wake_interval(load.get_utilization(), load.get_max_thread_count()) *
                                     thread_load / load.get_light_thread_load());
    if (!has_relay) wake_interval = host_count > 1 ? kFleetWakeInterval : kDirectWakeInterval;
    add_processes(scenario, set, {host_index, group_index, {}, wake_interval},
                  static_cast<std::size_t>(load.count_threads(set.load, thread_load)), placement);
  }
}

}  // namespace

PayloadRate estimate_peak_rate(const Scenario& scenario, std::size_t group_index) {
  const Group& group = scenario.groups[group_index];
  PayloadRate rate = compute_initial_rate(group);
  PayloadBytes forced_size;
  for (const Event& event : scenario.events) {
    if (event.group_index != scenario.get_desktop_group_index(group_index)) continue;
    if (event.trace) rate = std::max(rate, compute_mean_rate(*event.trace, event.size_scale));
    forced_size += event.keyframe_size;
  }
  rate = rate * group.monitor_count;
  if (group.adaptive) rate = std::min(rate, group.max_rate);
  return rate + forced_size / scenario.duration;
}

HostPlacement compute_placement(const Scenario& scenario, std::uint32_t host_count, std::uint32_t core_count,
                                NetworkMode mode) {
  HostPlacement placement{.relay_thread_count = mode == NetworkMode::relay ? 1U : 0U};
  for (GatewayId gateway = 0; gateway < scenario.cluster.gateway_count; ++gateway) {
    placement.gateway_hosts.push_back(get_gateway_host(gateway, host_count));
  }
  std::vector<PayloadRate> group_rates(scenario.groups.size());
  std::ranges::transform(scenario.groups, group_rates.begin(), compute_initial_rate);
  std::vector sessions_by_host(host_count, std::vector<std::vector<SessionId>>(scenario.groups.size()));
  const std::uint32_t session_host_count = count_session_hosts(host_count);
  SpareHosts spare_hosts(scenario, session_host_count);
  std::vector<std::uint32_t> link_hosts;  // A shared access link is modelled on the host of its first session.
  for (const SessionPlan& session : scenario.sessions) {
    if (session.link_index == link_hosts.size()) {
      const bool is_heavy = group_rates[session.group_index] > kMaxLightSessionRate;
      const std::optional<std::uint32_t> host_index =
          session.observed_session_id ? placement.session_hosts[*session.observed_session_id]
                                      : find_gateway_host(scenario, session, session_host_count, is_heavy);
      link_hosts.push_back(host_index ? *host_index : spare_hosts.assign_host(session));
    }
    placement.session_hosts.push_back(link_hosts.at(session.link_index));
    sessions_by_host[placement.session_hosts.back()][session.group_index].push_back(session.session_id);
  }
  for (std::uint32_t host_index = 0; host_index < host_count; ++host_index) {
    add_host_processes(scenario, host_index, host_count, sessions_by_host[host_index], core_count, placement);
  }
  return placement;
}

}  // namespace vuora
