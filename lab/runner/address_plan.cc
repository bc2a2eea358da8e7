#include "lab/runner/address_plan.h"

#include <fmt/core.h>

#include <set>

#include "lab/process/socket_blackhole.h"
#include "lab/runner/network_mode.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// What one host tells the others.
struct AdvertisedAddresses {
  struct Gateway {
    GatewayAddresses addresses;
    GatewayRoute route;
    std::string peer_address;
  };

  std::vector<Gateway> gateways;
};

std::string format_advertised_address(const RunOptions& options, const SocketAddress& address) {
  if (is_one_machine(options)) return format_address(address);
  return fmt::format("{}:{}", options.hosts[options.host_index], address.port);
}

/// Returns the gateways with a fault that only the network model can apply to their desktops.
std::set<GatewayId> find_impaired_gateways(const Scenario& scenario) {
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

/// `is_impaired` says whether the gateway's desktops cross the network model, as its clients always do.
GatewayRoute allocate_route(const RunOptions& options, const RunPlan& plan, bool is_impaired, IpVersion ip_version,
                            PortAllocator& ports) {
  GatewayRoute route{.host_index = options.host_index};
  for (const Role role : kEnumValues<Role>) {
    PortRoute& port = route.ports[role];
    port.gateway_address = ports.allocate_address(ip_version);
    if (!plan.is_loopback) port.gateway_address = get_shared_bind_address(options, port.gateway_address.port);
    port.is_modelled = role == Role::client || is_impaired;
    if (port.is_modelled && plan.has_relay()) port.relay_address = ports.allocate_address(ip_version);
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
                                     .has_priority = placement.has_full_host && placement.relay_thread_count > 0,
                                     .delivers_whole_bursts = placement.delivers_whole_bursts,
                                     .enable_gro = options.enable_relay_gro,
                                     .session_hosts = std::move(placement.session_hosts)},
                           .gateways = std::vector<GatewayAddresses>(gateway_count),
                           .endpoint_processes = std::move(placement.endpoint_processes),
                           .is_loopback = is_one_machine(options),
                           .is_tapped = needs_tap(scenario, options)},
                   .control_addresses = std::vector<ControlAddresses>(gateway_count)};
  RelayConfig& relay = plan.run.relay;
  relay.gateways.resize(gateway_count);
  AdvertisedAddresses local;
  const std::set<GatewayId> impaired_gateways = find_impaired_gateways(scenario);
  for (GatewayId gateway = 0; gateway < gateway_count; ++gateway) {
    if (placement.gateway_hosts[gateway] != options.host_index) continue;
    const GatewayRoute route =
        allocate_route(options, plan.run, impaired_gateways.contains(gateway), scenario.cluster.ip_version, ports);
    ControlAddresses& control = plan.control_addresses[gateway];
    control = {ports.allocate_address(), get_shared_bind_address(options, ports.allocate_address().port)};
    const auto format_port = [&](const PortRoute& port) {
      return format_advertised_address(options, port.relay_address.value_or(port.gateway_address));
    };
    local.gateways.push_back(
        {{gateway, format_port(route.ports[Role::desktop]), format_port(route.ports[Role::client])},
         route,
         format_advertised_address(options, control.peer_bind_address)});
  }

  for (const AdvertisedAddresses& host : hosts.exchange_values(local)) {
    for (const auto& [addresses, route, peer_address] : host.gateways) {
      relay.gateways.at(addresses.gateway_id) = route;
      plan.run.gateways.at(addresses.gateway_id) = addresses;
      plan.control_addresses.at(addresses.gateway_id).peer_address = peer_address;
    }
  }

  return plan;
}

SocketAddress get_shared_bind_address(const RunOptions& options, std::uint16_t port) {
  return parse_numeric_address({is_one_machine(options) ? "127.0.0.1" : "0.0.0.0", port}).value();
}

}  // namespace vuora
