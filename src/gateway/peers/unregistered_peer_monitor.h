#pragma once

#include <map>

#include "gateway/access/policy_store.h"
#include "gateway/peers/fleet.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Keeps the Fleet's unregistered peers current. A gateway that loses etcd leaves the directory and keeps its sessions,
/// so it is probed until it stops answering. While the local gateway lacks etcd, it announces itself to random peers.
class UnregisteredPeerMonitor {
 public:
  UnregisteredPeerMonitor(Fleet& fleet, const PolicyStore& policy);

 private:
  struct ProbeState {
    Timestamp due_time;
    int timeout_count = 0;  // Consecutive ones.
  };

  void probe_peers();

  Fleet& fleet_;
  const PolicyStore& policy_;
  std::map<GatewayId, ProbeState> states_;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
