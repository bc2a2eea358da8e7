#pragma once

// The end-to-end messages between a desktop and its client. Each is the payload of one PeerMessage.

#include "core/session/endpoint/placement_messages.h"

namespace vuora {

/// After this long without contact, the desktop releases held keys and the client abandons unacknowledged input.
inline constexpr Duration kInputTimeout = 5s;
/// Each acknowledgment costs the gateway a datagram, so a 1 kHz mouse gets one for every 20 events.
inline constexpr Duration kInputAcknowledgmentInterval = 20ms;

/// Consecutive input events, which the client repeats until they are acknowledged.
struct InputBatch {
  InputStreamId stream_id = 0;
  std::uint64_t base_index = 0;  // Every earlier event was acknowledged or abandoned.
  std::uint64_t first_index = 0;
  std::vector<ByteView> events;
};

struct InputAcknowledgment {
  InputStreamId stream_id = 0;
  std::uint64_t next_index = 0;
};

/// Sent once. The receiver drops it if a newer one has arrived.
struct AudioMessage {
  std::uint32_t source_id = 0;  // Differs on each start of the sender.
  std::uint64_t index = 0;
  ByteView payload;
};

/// The losses that the client has not acknowledged when the desktop closes. SessionEnd follows the last list.
struct LossList {
  static constexpr std::size_t kMaxNoticeCount = 64;

  std::vector<LossNotice> notices;
};

/// The desktop has closed the session, and `end_index` is one past its last frame.
struct SessionEnd {
  FrameIndex end_index = 0;
  /// The reason of the frames in transit, if the client has no primary.
  LossReason interruption_reason = LossReason::connection_lost;
};

/// The client has closed the session, or has settled every frame before SessionEnd. It reports no more outcomes.
struct ClientEnd {
  std::uint64_t instance_id = 0;
  std::optional<FrameIndex> next_frame_index;  // As in ClientStatus.
};

using DesktopToClient =
    std::variant<AudioMessage, DesktopState, InputAcknowledgment, LossList, SessionEnd, PathEstimate>;
using ClientToDesktop = std::variant<AudioMessage, InputBatch, FailureReport, ClientEnd>;

}  // namespace vuora
