#include "lab/simulator/simulated_fleet.h"

namespace vuora {

SimulatedFleet::SimulatedFleet(SimulationContext& context) : directory(context, gateways) {
  const Scenario& scenario = context.scenario;
  for (GatewayId gateway_id = 0; gateway_id < scenario.cluster.gateway_count; ++gateway_id) {
    gateways.emplace_back(context, gateway_id, archive.get_connector()).start_process(/*wipe=*/false);
  }
  directory.set_available(scenario.cluster.services == ServiceMode::external);
  for (std::size_t group_index = 0; group_index < scenario.groups.size(); ++group_index) {
    desktops.emplace_back(context, Role::desktop, group_index).start_process();
    clients.emplace_back(context, Role::client, group_index).start_process();
  }
}

}  // namespace vuora
