#pragma once

#include "core/protocol/frame.h"
#include "core/protocol/heartbeat.h"

namespace vuora {

/// How long a desktop delays a delta frame or a cursor. When either delay ends, it sends the waiting frames and the
/// newest cursor together, so that the gateway reads them with one system call.
struct BatchDelays {
  ShortDuration frame;  // Only for an encoder whose frames are more frequent than this.
  ShortDuration cursor;
};

/// How far the primary has come. A reroute decides from it which frames to resend.
struct FlowProgress {
  FrameIndex unsent_index = 0;       // Every earlier frame has left once, or was discarded.
  bool is_feedback_overdue = false;  // The client's, for a datagram that it should have confirmed.
  bool is_keyframe_pending = false;  // See ClientStatus::unrefreshed_monitors.
  ShortDuration remaining_duration;  // Of frame `unsent_index` on the client's link. It is 0 unless that has started.

  struct Packed {
    FrameIndex unsent_index = 0;
    std::uint32_t flags = 0;  // With the milliseconds of `remaining_duration` above the two lowest bits.
  };

  [[nodiscard]] Packed pack_members() const {
    return {unsent_index,
            (remaining_duration.milliseconds * 4U) + (is_feedback_overdue ? 2 : 0) + (is_keyframe_pending ? 1 : 0)};
  }
  [[nodiscard]] static FlowProgress unpack_members(const Packed& packed) {
    return {packed.unsent_index,
            (packed.flags & 2) != 0,
            (packed.flags & 1) != 0,
            {static_cast<std::uint16_t>(packed.flags / 4)}};
  }
};

/// How much a desktop may send to its primary gateway. It is part of every SessionUpdate, and zero on a standby.
struct FlowControl {
  PayloadRate rate_target;
  /// Unless 0, the desktop grants keyframes of this budget itself while the next update is overdue. A stall expires an
  /// overloaded flow's queue, and the gateway then finds a keyframe waiting in place of having to ask for one.
  PayloadBytes stall_budget;
  /// Unless 0, the desktop holds a frame over this size, and sends a FrameOffer in its place.
  PayloadBytes frame_credit;
  BatchDelays batch_delays;
};

/// Describes a frame that the desktop holds. The gateway queues or sheds it as it does any frame, but reads only the
/// bodies of those that it sends.
struct FrameOffer {
  FrameDescriptor descriptor;
  PayloadBytes size;  // Of the payload.
};

/// Asks for an offered frame. The desktop sends it as it does any frame, and drops the earlier ones that it holds.
struct FrameRequest {
  FrameIndex index = 0;
};

}  // namespace vuora
