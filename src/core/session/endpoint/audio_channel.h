#pragma once

#include "core/session/endpoint/peer_messages.h"

namespace vuora {

/// Numbers outgoing audio messages, and filters duplicated and reordered incoming ones.
class AudioChannel {
 public:
  [[nodiscard]] AudioMessage create_message(ByteView payload) { return {next_send_index_++, payload}; }

  /// Returns whether `message` is newer than every message accepted since reset_receiver.
  [[nodiscard]] bool accept_message(const AudioMessage& message) {
    if (message.index < next_receive_index_) return false;
    next_receive_index_ = message.index + 1;
    return true;
  }

  void reset_receiver() { next_receive_index_ = 0; }

 private:
  std::uint64_t next_send_index_ = 0;
  std::uint64_t next_receive_index_ = 0;
};

}  // namespace vuora
