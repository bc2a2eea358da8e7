#pragma once

#include "lab/simulator/simulated_gateway.h"

namespace vuora {

/// Stands for what the gateways learn of each other. They exchange their loads directly. The members are static, or
/// with `services = "external"` those that have renewed a lease in etcd.
class SimulatedDirectory {
 public:
  SimulatedDirectory(VirtualClock& clock, std::deque<SimulatedGateway>& gateways);

  /// Call once, when the gateways exist.
  void start_updates();
  /// While etcd is unavailable, each gateway keeps its cached list.
  void set_available(bool is_available);
  void wipe_leases();

 private:
  struct Member {
    Timestamp lease_expiry = Timestamp::min();
    bool is_listed = true;
    std::optional<GatewayLoad> load;  // It reaches the other gateways with the next update.
    Timestamp load_time;
  };

  void poll_leases();
  void spread_loads();
  void publish_fleet();

  const VirtualClock& clock_;
  std::deque<SimulatedGateway>& gateways_;
  std::vector<Member> members_;  // By gateway id.
  std::shared_ptr<const std::vector<FleetEntry>> fleet_;
  VirtualTimer lease_timer_;
  VirtualTimer load_timer_;
};

}  // namespace vuora
