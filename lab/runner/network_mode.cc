#include "lab/runner/network_mode.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "lab/runner/placement.h"

namespace vuora {
namespace {

/// Up to this many sessions, the relay's cost does not matter, and it tests the clients' own sockets too.
constexpr std::size_t kMaxSmallSessionCount = 500;
/// The relay needs up to 8 descriptors for each session, and a usual limit is 20,000.
constexpr std::size_t kMaxRelaySessionCount = 2'500;
/// Above this part of an uplink, its queue adds to the frame delay, and only the relay has that queue.
constexpr double kMaxUnqueuedLoad = 0.25;

bool has_action(const Scenario& scenario, Action action) {
  return std::ranges::count(scenario.events, action, &Event::action) > 0;
}

/// Returns the key of the scenario that only the relay can model or judge.
std::optional<std::string_view> find_relay_key(const Scenario& scenario) {
  for (const Group& group : scenario.groups) {
    if (group.link.block_udp) return "block_udp";
    if (group.receive_buffer_bytes != Group{}.receive_buffer_bytes) return "receive_buffer_kb";
  }
  for (const Event& event : scenario.events) {
    if (event.action == Action::set_link && event.link.block_udp) return "block_udp";
    if (event.action == Action::set_uplink && event.uplink_capacity < scenario.cluster.scheduler.uplink_rate)
      return "capacity_mbps of set_uplink";
  }
  if (scenario.cluster.ip_version == IpVersion::v6) return "ipv6";
  return std::nullopt;
}

bool prefers_relay(const Scenario& scenario) {
  if (scenario.sessions.size() > kMaxRelaySessionCount) return false;
  if (scenario.sessions.size() <= kMaxSmallSessionCount || has_action(scenario, Action::pause_clients) ||
      has_action(scenario, Action::restart_clients))
    return true;
  double offered_mbps = 0;  // As if all sessions came to one gateway.
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    offered_mbps += scenario.groups[index].session_count * estimate_peak_rate(scenario, index).to_mbps();
  }
  return offered_mbps > kMaxUnqueuedLoad * scenario.cluster.scheduler.uplink_rate.to_mbps();
}

}  // namespace

bool is_one_machine(const RunOptions& options) {
  return std::ranges::all_of(options.hosts, [](const std::string& host) { return host == "127.0.0.1"; });
}

NetworkMode choose_network_mode(const Scenario& scenario, const RunOptions& options) {
  const bool has_several_hosts = options.hosts.size() > 1 || !is_one_machine(options);
  if (has_several_hosts && options.network_mode == NetworkMode::relay)
    throw InputError("--network relay runs on one host, without --hosts");
  const std::optional<std::string_view> relay_key = find_relay_key(scenario);
  if (!has_several_hosts && options.network_mode != NetworkMode::direct) {
    return options.network_mode || relay_key || prefers_relay(scenario) ? NetworkMode::relay : NetworkMode::direct;
  }
  if (relay_key) throw InputError(fmt::format("the scenario's {} needs --network relay, on one host", *relay_key));
  return NetworkMode::direct;
}

bool needs_tap(const Scenario& scenario, const RunOptions& options) {
  return choose_network_mode(scenario, options) == NetworkMode::direct &&
         (!is_one_machine(options) || has_action(scenario, Action::restart_clients));
}

}  // namespace vuora
