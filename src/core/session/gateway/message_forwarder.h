#pragma once

#include "core/session/gateway/session_peers.h"

namespace vuora {

/// Forwards one session's PeerMessages between its attached desktop and client.
class MessageForwarder {
 public:
  explicit MessageForwarder(SessionPeers& peers) : peers_(peers) {}

  /// Returns false for an oversized message, or a reliable one over the rate limit, which cannot be dropped silently.
  [[nodiscard]] bool forward_message(SessionPeer& sender, const PeerMessage& message, Timestamp now);

 private:
  SessionPeers& peers_;
};

}  // namespace vuora
