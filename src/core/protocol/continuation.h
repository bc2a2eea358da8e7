#pragma once

// An epoch that continues the previous one: the decoder keeps its references, and the previous primary is suspended.
// See journal/rerouting.md.

#include <optional>
#include <vector>

#include "core/protocol/heartbeat.h"
#include "core/protocol/types.h"

namespace vuora {

/// Why an epoch continues the previous one.
///   planned_move    a drain or a balancing move, which needs a keyframe only if it loses a frame
///   failover        the previous primary has failed or is degraded, so a keyframe follows
///   reroute         the previous primary is late, and the session may return to it
///   reroute_return  that return
///   forced_return   a return from a gateway that may have failed itself, so a keyframe follows
VUORA_ENUM(ContinuationKind, planned_move, failover, reroute, reroute_return, forced_return);

/// Returns whether an epoch of `kind` counts as a move from its start.
[[nodiscard]] constexpr bool is_move(ContinuationKind kind) {
  return kind == ContinuationKind::planned_move || kind == ContinuationKind::failover;
}

/// A reroute that has not returned after this time is a move.
inline constexpr Duration kMaxRerouteDuration = 5s;

/// What both the new primary and the client know of such an epoch.
struct Continuation {
  static constexpr bool kIsExtensible = true;

  ContinuationKind kind = ContinuationKind::planned_move;
  /// The desktop has given the frames before this index to the previous primary. It resends those from the epoch's
  /// first index on, so the client may get them twice.
  FrameIndex resent_end_index = 0;
  /// The previous primary's last frame occupies the client's link for this long, so the new one sends none meanwhile.
  ShortDuration start_delay;
};

/// Makes the primary a standby. It finishes the frames before `end_index`, and discards the others without a notice.
struct SuspendFlow {
  FrameIndex end_index = 0;
  bool may_return = false;  // The gateway keeps the session's slot for kMaxRerouteDuration.
};

/// The fault behind the current epoch's reroute was longer than a stall, so a keyframe is due.
struct ConfirmReroute {
  std::optional<MoveCause> move_cause;  // Set if the session will not return.
};

}  // namespace vuora
