#pragma once

#include <limits>

namespace vuora {

/// Service in wire bytes per unit of weight.
using VirtualTime = double;

/// The finish tag of a queue in which no flow may send.
inline constexpr VirtualTime kNoFinishTag = std::numeric_limits<VirtualTime>::infinity();

/// The gateway-wide position of fair queuing.
struct FairQueuingClock {
  VirtualTime frontier = 0;   // The finish tag of a backlogged flow that is exactly on its share. It never decreases.
  VirtualTime lookahead = 0;  // How far a flow may run ahead of its share to finish a frame.

  /// Returns the start tag of a flow that becomes backlogged now. No queued flow starts before it, credit aside.
  [[nodiscard]] VirtualTime get_time() const { return frontier - lookahead; }
};

}  // namespace vuora
