#pragma once

#include "core/protocol/types.h"

namespace vuora {

/// How much a desktop may send to its primary gateway. It is part of every SessionUpdate, and zero on a standby.
struct FlowControl {
  PayloadRate rate_target;
  /// Unless 0, the desktop grants keyframes of this budget itself while the next update is overdue. A stall expires an
  /// overloaded flow's queue, and the gateway then finds a keyframe waiting in place of having to ask for one.
  PayloadBytes stall_budget;
};

}  // namespace vuora
