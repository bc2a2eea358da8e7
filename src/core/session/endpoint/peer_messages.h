#pragma once

// The end-to-end messages between a desktop and its client. Each is the payload of one PeerMessage.

#include "core/protocol/messages.h"

namespace vuora {

/// Names one run of input events. The desktop starts a new one whenever it releases the held keys.
using InputStreamId = std::uint32_t;

/// After this long without contact, the desktop releases held keys and the client abandons unacknowledged input.
inline constexpr Duration kInputTimeout = 5s;
/// Each acknowledgment costs the gateway a datagram, so a 1 kHz mouse gets one for every 20 events.
inline constexpr Duration kInputAcknowledgmentInterval = 20ms;

/// Sent reliably through every gateway that has the client, on attachment and on each change.
struct DesktopState {
  std::uint64_t instance_id = 0;
  Epoch epoch = 0;
  std::uint64_t version = 0;
  InputStreamId input_stream_id = 0;
  bool is_fleet_full = false;
  std::vector<GatewayId> candidates;  // The gateways that the client should be connected to.

  bool operator==(const DesktopState&) const = default;
};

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

/// Connections that the client has lost or that no longer echo. Repeated while the client has no working primary.
struct FailureReport {
  std::vector<ConnectionId> connection_ids;
  PathEstimate path;    // The last one that a desktop sent, which a restarted desktop needs.
  Duration path_age{};  // Since the last frame arrived, until when the desktop kept `path` current.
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
};

using DesktopToClient =
    std::variant<AudioMessage, DesktopState, InputAcknowledgment, LossList, SessionEnd, PathEstimate>;
using ClientToDesktop = std::variant<AudioMessage, InputBatch, FailureReport, ClientEnd>;

}  // namespace vuora
