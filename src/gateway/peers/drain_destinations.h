#pragma once

#include <map>

#include "gateway/access/policy_store.h"
#include "gateway/peers/fleet.h"

namespace vuora {

/// The gateways that a draining gateway's sessions may move to. Not thread-safe.
class DrainDestinations {
 public:
  DrainDestinations(const Fleet& fleet, const PolicyStore& policy) : fleet_(fleet), policy_(policy) {}

  /// Returns false only if each peer is full, is draining or refuses the call. One that is silent, degraded or catching
  /// up may have room soon. Blocks for about the timeout of one call.
  [[nodiscard]] bool probe_peers();

 private:
  const Fleet& fleet_;
  const PolicyStore& policy_;
  std::map<GatewayId, FleetMember> peers_;  // Since the first probe, because a paused peer leaves the directory.
};

}  // namespace vuora
