#include "lab/runner/address_plan.h"

#include <fmt/core.h>

#include <set>

#include "lab/process/socket_blackhole.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// What one host tells the others.
struct AdvertisedAddresses {
  struct Gateway {
    GatewayAddresses addresses;
    std::string peer_address;
  };

  std::string trunk_address;
  std::vector<Gateway> gateways;
};

std::string format_advertised_address(const RunOptions& options, const SocketAddress& address) {
  if (options.hosts.empty()) return format_address(address);
  return fmt::format("{}:{}", options.hosts[options.host_index], address.port);
}

/// Returns the gateways with a fault that only the relay can apply to their desktops.
std::set<GatewayId> find_relayed_gateways(const Scenario& scenario) {
  const bool has_blackhole = SocketBlackhole::is_supported();
  std::set<GatewayId> gateways;
  for (const Event& event : scenario.events) {
    const bool is_partition = event.action == Action::partition && event.side != PartitionSide::clients;
    if (is_partition || event.action == Action::set_ingest || (event.silent && !has_blackhole)) {
      gateways.insert(event.gateway.value());
    }
  }
  return gateways;
}

GatewayRoute allocate_route(std::uint32_t host_index, bool is_local, bool relays_desktops, IpVersion ip_version,
                            PortAllocator& ports) {
  GatewayRoute route{.host_index = host_index};
  for (const Role role : kEnumValues<Role>) {
    if (is_local) route.ports[role].gateway_address = ports.allocate_address(ip_version);
    if (role == Role::client || relays_desktops) route.ports[role].relay_address = ports.allocate_address(ip_version);
  }
  return route;
}

}  // namespace

AddressPlan plan_addresses(const Scenario& scenario, const RunOptions& options, HostPlacement placement,
                           PortAllocator& ports, HostGroup& hosts) {
  const std::uint32_t gateway_count = scenario.cluster.gateway_count;
  AddressPlan plan{.run = {.relay = {.host_index = options.host_index,
                                     .thread_count = placement.relay_thread_count,
                                     .wake_interval = placement.wake_interval,
                                     .has_priority = placement.has_full_host,
                                     .delivers_whole_bursts = placement.delivers_whole_bursts,
                                     .enable_gro = options.enable_relay_gro,
                                     .session_hosts = std::move(placement.session_hosts)},
                           .gateways = std::vector<GatewayAddresses>(gateway_count),
                           .endpoint_processes = std::move(placement.endpoint_processes)},
                   .control_addresses = std::vector<ControlAddresses>(gateway_count)};
  RelayConfig& relay = plan.run.relay;
  const SocketAddress trunk_bind_address = get_shared_bind_address(options, ports.allocate_address().port);
  AdvertisedAddresses local{.trunk_address = format_advertised_address(options, trunk_bind_address)};

  const std::set<GatewayId> relayed_gateways = find_relayed_gateways(scenario);
  for (GatewayId gateway = 0; gateway < gateway_count; ++gateway) {
    const std::uint32_t host_index = placement.gateway_hosts[gateway];
    const bool is_local = host_index == options.host_index;
    const GatewayRoute& route = relay.gateways.emplace_back(allocate_route(
        host_index, is_local, !is_local || relayed_gateways.contains(gateway), scenario.cluster.ip_version, ports));
    if (!is_local) continue;
    ControlAddresses& control = plan.control_addresses[gateway];
    control = {ports.allocate_address(), get_shared_bind_address(options, ports.allocate_address().port)};
    const auto format_port = [&](const PortRoute& port) {
      return format_advertised_address(options, port.relay_address.value_or(port.gateway_address));
    };
    local.gateways.push_back(
        {{gateway, format_port(route.ports[Role::desktop]), format_port(route.ports[Role::client])},
         format_advertised_address(options, control.peer_bind_address)});
  }

  for (const AdvertisedAddresses& host : hosts.exchange_values(local)) {
    if (options.hosts.size() > 1) relay.trunk_addresses.push_back(resolve_address(host.trunk_address));
    for (const auto& [addresses, peer_address] : host.gateways) {
      plan.run.gateways.at(addresses.gateway_id) = addresses;
      plan.control_addresses.at(addresses.gateway_id).peer_address = peer_address;
    }
  }
  if (options.hosts.size() > 1) relay.trunk_addresses[options.host_index] = trunk_bind_address;
  return plan;
}

SocketAddress get_shared_bind_address(const RunOptions& options, std::uint16_t port) {
  const auto is_loopback = [](const std::string& host) { return host == "127.0.0.1"; };
  return parse_numeric_address({std::ranges::all_of(options.hosts, is_loopback) ? "127.0.0.1" : "0.0.0.0", port})
      .value();
}

}  // namespace vuora
