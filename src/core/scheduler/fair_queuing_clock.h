#pragma once

#include <limits>

namespace vuora {

/// Service in wire bytes per unit of weight.
using VirtualTime = double;

/// The finish tag of a queue in which no flow may send.
inline constexpr VirtualTime kNoFinishTag = std::numeric_limits<VirtualTime>::infinity();

/// The gateway-wide position of fair queuing.
struct FairQueuingClock {
  VirtualTime time = 0;         // The start tag of a backlogged flow that is exactly on its share. It never decreases.
  VirtualTime lookahead = 0;    // How far a flow may run ahead of its share to empty its queue.
  VirtualTime credit_unit = 0;  // The lookahead, but less at once when many flows get a large frame together.
  VirtualTime guaranteed_time = 0;  // The service of a flow that gets its max-min part of all that is sent.
  /// After a stall, the flows under their share would clear their backlogs first, and the flows over it would bear the
  /// whole debt: 10% of their second if they use 40% of the uplink. While this is set, they follow `guaranteed_time`.
  bool is_debt_split = false;
};

}  // namespace vuora
