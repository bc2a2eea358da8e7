#pragma once

#include <deque>
#include <optional>

#include "core/protocol/messages.h"
#include "core/protocol/token.h"

namespace vuora {

/// Keeps a shard's newest DeferredMessages, also after their sessions have left it.
class DeferredMessageStore {
 public:
  static constexpr std::size_t kMaxMessageCount = 1'024;
  /// One session cannot displace the messages of the others.
  static constexpr std::ptrdiff_t kMaxSessionMessageCount = 4;

  /// `claims` are the desktop's.
  void store_message(const TokenClaims& claims, const DeferredMessage& message);
  /// `claims` are the client's. The result is valid until the next store_message.
  [[nodiscard]] std::optional<ByteView> find_payload(const TokenClaims& claims, std::uint64_t instance_id) const;

 private:
  struct Entry {
    SessionId session_id = 0;
    std::uint64_t client_instance_id = 0;
    std::string account;
    ByteVector payload;
  };

  std::deque<Entry> entries_;  // The oldest is first.
};

}  // namespace vuora
