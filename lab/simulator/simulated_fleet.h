#pragma once

#include "core/ledger/memory_archive.h"
#include "lab/simulator/simulated_directory.h"
#include "lab/simulator/simulated_group.h"

namespace vuora {

/// Every process and service of a scenario.
struct SimulatedFleet {
  /// Starts them all.
  explicit SimulatedFleet(SimulationContext& context);

  MemoryArchive archive;
  std::deque<SimulatedGateway> gateways;
  SimulatedDirectory directory;
  std::deque<SimulatedGroup> desktops;  // Both by group.
  std::deque<SimulatedGroup> clients;
};

}  // namespace vuora
