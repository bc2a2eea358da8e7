#pragma once

#include "lab/simulator/simulated_gateway.h"

namespace vuora {

/// Stands for etcd with `services = "external"`: running gateways renew leases and poll the list of members.
class SimulatedDirectory {
 public:
  SimulatedDirectory(VirtualClock& clock, std::deque<SimulatedGateway>& gateways);

  /// It starts unavailable. Meanwhile each gateway keeps its cached list.
  void set_available(bool is_available);
  void wipe_leases();

 private:
  void poll_members();

  const VirtualClock& clock_;
  std::deque<SimulatedGateway>& gateways_;
  std::map<GatewayId, Timestamp> lease_expiries_;
  VirtualTimer timer_;
};

}  // namespace vuora
