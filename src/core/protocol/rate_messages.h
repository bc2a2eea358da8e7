#pragma once

// What a desktop and a gateway tell each other about the encoder and the client's access link.

#include <optional>

#include "core/protocol/types.h"

namespace vuora {

/// What a gateway has learned of the client's access link. The desktop carries it to the next gateway.
struct PathEstimate {
  WireRate capacity;  // 0 until measured.
  std::uint16_t max_datagram_size = 0;
  std::uint32_t loss_per_million = 0;
  WireRate share_limit;   // The flow's part of a shared or policed link; 0 if only `capacity` limits it.
  WireBytes bucket_size;  // What a shaper passes faster than `capacity`; 0 if there is none.
};

struct EncoderCapabilities {
  bool obeys_targets = true;                 // Follows rate targets and keyframe byte budgets.
  bool supports_reference_recovery = false;  // Can predict from an acknowledged frame.
};

/// Permits one recovery frame: predicted from `reference_index` if that is set, and otherwise a keyframe.
struct KeyframeGrant {
  PayloadBytes byte_budget;
  std::optional<FrameIndex> reference_index;
  std::optional<MonitorId> monitor_id;  // Unset for all open monitors, which divide the budget.
};

}  // namespace vuora
