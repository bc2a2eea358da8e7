#pragma once

#include "core/session/endpoint/peer_messages.h"

namespace vuora {

/// Numbers outgoing audio messages, and filters duplicated and reordered incoming ones.
class AudioChannel {
 public:
  explicit AudioChannel(std::uint32_t source_id) : source_id_(source_id) {}

  [[nodiscard]] AudioMessage create_message(ByteView payload) { return {source_id_, next_send_index_++, payload}; }

  /// Returns whether `message` is newer than every message accepted from its source.
  [[nodiscard]] bool accept_message(const AudioMessage& message) {
    if (message.source_id == peer_source_id_ && message.index < next_receive_index_) return false;
    peer_source_id_ = message.source_id;
    next_receive_index_ = message.index + 1;
    return true;
  }

 private:
  std::uint32_t source_id_;
  std::uint32_t peer_source_id_ = 0;
  std::uint64_t next_send_index_ = 0;
  std::uint64_t next_receive_index_ = 0;
};

}  // namespace vuora
