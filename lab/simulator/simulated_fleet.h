#pragma once

#include "core/ledger/memory_archive.h"
#include "lab/simulator/simulated_directory.h"
#include "lab/simulator/simulated_group.h"

namespace vuora {

/// Every process and service of a scenario.
struct SimulatedFleet {
  /// Starts them all. `control_clock` runs between the steps of the domains.
  SimulatedFleet(const DomainPlan& plan, std::deque<SimulationContext>& domains, VirtualClock& control_clock);

  /// One for each domain with gateways, as each host of a real run has its own.
  std::vector<MemoryArchive> archives;
  std::deque<SimulatedGateway> gateways;
  SimulatedDirectory directory;
  std::deque<SimulatedGroup> desktops;  // Both by slice.
  std::deque<SimulatedGroup> clients;
};

}  // namespace vuora
