#pragma once

#include "scheduler/uplink_status.h"
#include "transport/path_sender.h"

namespace vuora {

/// Receives one shard's measurements, on that shard's thread. It must not block.
class GatewayTracer {
 public:
  virtual ~GatewayTracer() = default;

  /// Called once for each frame that reached the shard, sent or not.
  virtual void record_frame(SessionId session_id, const FrameTransfer& transfer) = 0;
  /// Called on shard 0 every 10 ms while the gateway has sessions.
  virtual void record_uplink(const UplinkStatus& status, Timestamp now) = 0;
};

}  // namespace vuora
