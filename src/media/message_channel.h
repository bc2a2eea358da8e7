#pragma once

#include <vuora/vuora.h>

#include <optional>
#include <string>

namespace vuora {

/// Messages on a reliable channel, each after its size. Only the newest one matters, so it replaces an unsent one.
class MessageChannel {
 public:
  /// A larger message is skipped.
  static constexpr std::size_t kMaxMessageSize = 1 << 20;

  MessageChannel(vuora_session* session, std::uint32_t channel) : session_(session), channel_(channel) {}

  void send_message(const std::string& message);
  /// Call after each change of the channel. Continues writing, and returns the newest message that has arrived.
  [[nodiscard]] std::optional<std::string> handle_change();

 private:
  void write_messages();

  vuora_session* session_;
  std::uint32_t channel_;
  std::optional<std::string> unsent_message_;  // With its size.
  std::string input_;
  std::size_t skipped_size_ = 0;  // What remains of a message over the limit.
};

}  // namespace vuora
