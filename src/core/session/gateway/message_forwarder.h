#pragma once

#include "core/session/gateway/session_endpoints.h"

namespace vuora {

class VideoFlow;

/// Forwards one session's EndToEndMessages between its attached desktop and client.
class MessageForwarder {
 public:
  MessageForwarder(ShardContext& context, SessionEndpoints& endpoints, Timestamp now);

  /// Returns false for an oversized message, or a reliable one over the rate limit, which cannot be dropped silently.
  /// `flow` is null on a standby.
  [[nodiscard]] bool forward_message(SessionEndpoint& sender, const EndToEndMessage& message, VideoFlow* flow,
                                     Timestamp now);

 private:
  struct StoredKeyShare {
    std::optional<StreamId> stream_id;
    ByteVector payload;
    std::optional<DesktopStart> desktop_start;
    Timestamp arrival_time;
  };

  void exchange_key_shares(SessionEndpoint& sender, SessionEndpoint* receiver, const EndToEndMessage& message,
                           Timestamp now);
  /// Returns false for audio beyond its part of `max_rate`, the limit of the session's tokens.
  [[nodiscard]] bool admit_audio(const EndToEndMessage& message, WireRate max_rate, Timestamp now);
  void send_datagram_message(const EndToEndMessage& message, bool is_admitted, Timestamp now);
  void send_bulk_to_client(const EndToEndMessage& message);
  void send_bulk_to_desktop(const EndToEndMessage& message, VideoFlow& flow, Timestamp now);

  ShardContext& context_;
  SessionEndpoints& endpoints_;
  TokenBucket upstream_bulk_limit_;
  TokenBucket audio_limit_;
  std::size_t unconfirmed_bulk_size_ = 0;  // Written to the desktop since its stream was last seen writable.
  EnumArray<Role, StoredKeyShare> key_shares_;
};

}  // namespace vuora
