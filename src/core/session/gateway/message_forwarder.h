#pragma once

#include "core/session/gateway/session_peers.h"

namespace vuora {

class VideoFlow;

/// Forwards one session's PeerMessages between its attached desktop and client.
class MessageForwarder {
 public:
  MessageForwarder(ShardContext& context, SessionPeers& peers, Timestamp now);

  /// Returns false for an oversized message, or a reliable one over the rate limit, which cannot be dropped silently.
  /// `flow` is null on a standby.
  [[nodiscard]] bool forward_message(SessionPeer& sender, const PeerMessage& message, VideoFlow* flow, Timestamp now);

 private:
  struct StoredKeyShare {
    std::optional<StreamId> stream_id;
    ByteVector payload;
    std::optional<DesktopStart> desktop_start;
    Timestamp arrival_time;
  };

  void exchange_key_shares(SessionPeer& sender, SessionPeer* receiver, const PeerMessage& message, Timestamp now);
  /// Returns false for audio beyond its part of `max_rate`, the limit of the session's tokens.
  [[nodiscard]] bool admit_audio(const PeerMessage& message, WireRate max_rate, Timestamp now);
  void send_datagram_message(const PeerMessage& message, bool is_admitted, Timestamp now);
  void send_bulk_to_client(const PeerMessage& message);
  void send_bulk_to_desktop(const PeerMessage& message, VideoFlow& flow, Timestamp now);

  ShardContext& context_;
  SessionPeers& peers_;
  TokenBucket upstream_bulk_limit_;
  TokenBucket audio_limit_;
  std::size_t unconfirmed_bulk_size_ = 0;  // Written to the desktop since its stream was last seen writable.
  EnumArray<Role, StoredKeyShare> key_shares_;
};

}  // namespace vuora
