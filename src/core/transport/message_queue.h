#pragma once

#include "core/transport/datagram_format.h"

namespace vuora {

/// Encoded messages that wait for the pacer, packed into datagram payloads in order of arrival.
class MessageQueue {
 public:
  /// Returns false if `message` fits no datagram, or the queue is full.
  bool push_message(ByteView message) {
    if (message.size() > kMaxPayloadSize) return false;
    if (payload_sizes_.empty() || payload_sizes_.back() + message.size() > kMaxPayloadSize) {
      if (payload_sizes_.size() == kMaxPayloadCount) return false;
      payload_sizes_.push_back(0);
    }
    payload_sizes_.back() += message.size();
    bytes_.insert(bytes_.end(), message.begin(), message.end());
    return true;
  }

  [[nodiscard]] bool is_empty() const { return payload_sizes_.empty(); }
  [[nodiscard]] ByteView get_first_payload() const { return ByteView(bytes_).first(payload_sizes_.front()); }

  void pop_payload() {
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(payload_sizes_.front()));
    payload_sizes_.erase(payload_sizes_.begin());
  }

 private:
  static constexpr std::size_t kMaxPayloadSize = kMinDatagramSize - kControlOverhead;
  /// More would be stale by the time that a slow link had carried them.
  static constexpr std::size_t kMaxPayloadCount = 16;

  std::vector<std::size_t> payload_sizes_;
  ByteVector bytes_;
};

}  // namespace vuora
