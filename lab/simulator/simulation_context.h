#pragma once

#include "core/base/buffer_pool.h"
#include "core/protocol/messages.h"
#include "core/protocol/token.h"
#include "lab/simulator/simulator.h"
#include "lab/simulator/virtual_network.h"

namespace vuora {

/// The scenario's time 0. It is shortly before a minute ends, so that short runs also span two minutes of history.
inline constexpr WallTime kVirtualStartWallTime = std::chrono::sys_days{std::chrono::year{2030} / 1 / 1} + 57s;

/// What the processes of one domain of a simulation share.
struct SimulationContext {
  const Scenario& scenario;
  const SimulationOptions& options;
  std::filesystem::path run_directory;
  std::vector<GatewayAddresses> gateways;  // Each address is the gateway's id in decimal.
  PacketExchange& exchange;
  std::size_t domain_index = 0;
  ClusterKey cluster_key{.key_id = 1};
  BufferPool pool = BufferPool();
  VirtualClock clock;
  VirtualNetwork network{scenario, exchange, domain_index, clock};
};

}  // namespace vuora
