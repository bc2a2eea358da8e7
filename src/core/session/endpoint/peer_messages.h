#pragma once

// The end-to-end messages between a desktop and its client. Each is the payload of one PeerMessage.

#include "core/protocol/key_exchange.h"
#include "core/session/endpoint/sealed_messages.h"

namespace vuora {

/// Sent once on each connection. An instance keeps its key pair, so a failover needs no new exchange.
struct KeyShare {
  std::uint64_t instance_id = 0;
  PublicKey public_key{};
  Secret authenticator{};  // Proves that the sender has the session's broker secret, if there is one.
};

/// A SealedContent, sealed by PeerCipher.
struct SealedMessage {
  ByteView bytes;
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

using DesktopToClient = std::variant<KeyShare, SealedMessage, DesktopState, LossList, SessionEnd, PathEstimate>;
using ClientToDesktop = std::variant<KeyShare, SealedMessage, FailureReport, ClientEnd>;

}  // namespace vuora
