#pragma once

#include <set>

#include "gateway/peers/fleet.h"
#include "gateway/peers/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Sends this gateway's run to peers, on a thread of its own, until a few have it. See GatewayRunList.
class RunAnnouncer {
 public:
  RunAnnouncer(const Fleet& fleet, const PolicyStore& policy, GatewayRun run);

 private:
  /// Returns the delay until the next call.
  Duration announce_run();

  const Fleet& fleet_;
  const PolicyStore& policy_;
  GatewayRun run_;
  std::set<GatewayId> informed_ids_;
  Duration retry_interval_ = 250ms;
  PeriodicTask task_;
};

}  // namespace vuora
