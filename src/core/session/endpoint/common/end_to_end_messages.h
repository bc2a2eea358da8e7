#pragma once

// The end-to-end messages between a desktop and its client. Each is the payload of one EndToEndMessage.

#include "core/protocol/key_exchange.h"
#include "core/session/endpoint/common/sealed_messages.h"

namespace vuora {

/// Sent once on each connection. An instance keeps its key pair, so a failover needs no new exchange.
struct KeyShare {
  std::uint64_t instance_id = 0;
  PublicKey public_key{};
  Secret authenticator{};  // Proves that the sender has the session's broker secret, if there is one.
};

/// A SealedContent, sealed by EndToEndCipher.
struct SealedMessage {
  ByteView bytes;
};

/// Returns whether `reason` means that a frame was in transit when its epoch or session ended.
[[nodiscard]] constexpr bool is_interruption(LossReason reason) {
  return reason == LossReason::gateway_failed || reason == LossReason::connection_lost ||
         reason == LossReason::session_moved || reason == LossReason::desktop_restarted ||
         reason == LossReason::client_restarted || reason == LossReason::session_closed;
}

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

/// The client has closed the session, or has settled every frame before SessionEnd. It is repeated if the frames
/// in transit have had further outcomes.
struct ClientEnd {
  std::uint64_t instance_id = 0;
  std::optional<FrameIndex> next_frame_index;  // As in ClientStatus.
};

/// The newest runs of frames that the client lost for a reason that satisfies is_interruption. Only the client knows
/// which frames arrived before an interruption. A run may span ticks that the desktop did not send.
/// Sent once in each epoch, when every earlier frame has an outcome, and before ClientEnd.
struct InterruptedFrames {
  static constexpr std::size_t kMaxNoticeCount = 32;

  std::vector<LossNotice> notices;
};

/// The client has accepted a successor of this desktop instance, which must close as `replaced`.
struct DesktopReplaced {
  std::uint64_t instance_id = 0;
};

/// Precedes a keyframe that answers a grant with a picture that was captured before that grant, or just after another
/// keyframe.
struct GrantAnswer {
  FrameIndex first_index = 0;  // The desktop's next index when it received the grant.
};

/// The last frames of a client that has not confirmed its desktop's close or its own replacement. Gateways keep it as a
/// DeferredMessage. A frame without a notice is lost as `session_closed`.
struct FinalOutcomes {
  std::uint64_t desktop_instance_id = 0;
  bool is_replaced = false;
  FrameIndex end_index = 0;
  std::vector<LossNotice> notices;
  /// DesktopStart::wall_time, if the desktop knows the client only from its state file. A frame without a notice is
  /// then lost as `desktop_restarted`.
  std::optional<WallTime> restart_time;
};

/// From a gateway that this client leaves as `replaced`. SessionUpdate names its successor only once that has
/// validated a path.
struct ClientReplaced {
  std::uint64_t instance_id = 0;
};

/// A keyframe has ended the client's request for one. If it was one monitor's own, the others still need a grant.
struct KeyframeRequestEnd {
  FrameIndex request_index = 0;  // The client's next index at the request.
};

/// Sent through a standby while the primary is late, or the client's feedback there.
struct RouteProbe {};

/// The answer, on the same connection.
struct RouteAnswer {
  FrameIndex next_frame_index = 0;  // As in ClientStatus.
  bool is_primary_silent = false;   // No datagram has come from it for kRouteSilence.
};

/// Two probes, each with a copy through the primary, lie within this time.
inline constexpr Duration kRouteSilence = 45ms;

using DesktopToClient = MessageVariant<KeyShare, SealedMessage, DesktopState, LossList, SessionEnd, PathEstimate,
                                       GrantAnswer, FinalOutcomes, OpenMonitors, RouteProbe>;
using ClientToDesktop = MessageVariant<KeyShare, SealedMessage, FailureReport, ClientEnd, InterruptedFrames,
                                       DesktopReplaced, ClientReplaced, KeyframeRequestEnd, RouteAnswer>;

}  // namespace vuora
