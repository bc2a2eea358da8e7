#pragma once

#include <map>
#include <optional>

#include "core/transport/ingest_format.h"

namespace vuora {

/// Joins the fragments of an IngestChannel's incoming messages, and releases each message once and in order.
class IngestReorderBuffer {
 public:
  /// Returns true if `bytes` is the next message, which the caller must then handle. Otherwise it copies them, unless
  /// they are a duplicate.
  [[nodiscard]] bool add_fragment(const IngestFragment& fragment, ByteView bytes);
  /// Returns the next message if it is complete.
  [[nodiscard]] std::optional<ByteVector> take_message();

  [[nodiscard]] std::int64_t get_delivered_count() const { return delivered_count_; }
  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  /// Returns whether the peer has sent an invalid fragment, or exceeded a size limit. No further message is released.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  struct Message {
    std::uint16_t fragment_count = 0;
    std::size_t size = 0;
    std::map<std::uint16_t, ByteVector> fragments;

    [[nodiscard]] bool is_complete() const { return fragments.size() == fragment_count; }
  };

  void erase_message(std::int64_t sequence);

  std::int64_t delivered_count_ = 0;
  std::size_t held_size_ = 0;
  bool has_failed_ = false;
  std::map<std::int64_t, Message> messages_;  // By sequence number.
};

}  // namespace vuora
