#include "lab/simulator/simulated_fleet.h"

namespace vuora {

SimulatedFleet::SimulatedFleet(const DomainPlan& plan, std::deque<SimulationContext>& domains,
                               VirtualClock& control_clock)
    : archives(plan.get_gateway_domain_count()), directory(control_clock, gateways) {
  const ClusterSettings& cluster = domains.front().scenario.cluster;
  for (GatewayId gateway_id = 0; gateway_id < cluster.gateway_count; ++gateway_id) {
    const std::size_t index = plan.get_gateway_domain(gateway_id);
    gateways.emplace_back(domains[index], gateway_id, archives[index].get_connector()).start_process(/*wipe=*/false);
  }
  directory.start_updates();
  directory.set_available(cluster.services == ServiceMode::external);
  for (const auto& [sessions, domain_index] : plan.get_slices()) {
    desktops.emplace_back(domains[domain_index], Role::desktop, desktops.size(), sessions).start_process();
    clients.emplace_back(domains[domain_index], Role::client, clients.size(), sessions).start_process();
  }
}

}  // namespace vuora
