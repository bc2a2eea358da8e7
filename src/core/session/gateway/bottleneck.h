#pragma once

#include "core/protocol/types.h"
#include "core/scheduler/uplink_status.h"

namespace vuora {

/// What one flow has observed in a second.
struct BottleneckSignals {
  std::uint32_t frame_count = 0;
  bool is_rate_limited = false;    // Its frames queued or were shed, or its encoder was held to the rate target.
  bool has_late_frames = false;    // They expired in the gateway, or reached the client after their deadline.
  bool has_unsent_frames = false;  // They expired here or earlier, or depend on one that did.
  bool has_network_loss = false;   // The client could not complete a frame.
  bool is_client_slow = false;     // Its socket overflowed.
  bool is_client_silent = false;
  bool is_uplink_limited = false;           // Its share is less than the rate of its path.
  bool is_token_limited = false;            // The `max_rate` of its tokens is less than both.
  bool has_cross_traffic = false;           // Another program keeps a queue on its access link.
  std::optional<FrameRate> max_frame_rate;  // Of the client's decoder.
  std::optional<FrameRate> cpu_frame_rate;  // The gateway's limit, while it lacks CPU time.
};

/// Returns what limits the flow's picture.
[[nodiscard]] Bottleneck find_bottleneck(const BottleneckSignals& signals, const UplinkStatus& uplink);

}  // namespace vuora
