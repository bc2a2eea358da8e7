#pragma once

#include "core/scheduler/uplink_status.h"
#include "core/transport/path_sender.h"

namespace vuora {

/// Receives one shard's measurements, on that shard's thread. It must not block.
class GatewayTracer {
 public:
  virtual ~GatewayTracer() = default;

  /// Called after each burst of a frame and when it is discarded, so that a kill loses no send time. A further call for
  /// the same frame replaces the earlier one.
  virtual void record_frame(SessionId session_id, const FrameTransfer& transfer) = 0;
  /// Called on shard 0 every 10 ms while the gateway has sessions.
  virtual void record_uplink(const UplinkStatus& status, Timestamp now) = 0;
};

}  // namespace vuora
