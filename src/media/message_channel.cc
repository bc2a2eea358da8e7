#include "media/message_channel.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

namespace vuora {
namespace {

constexpr std::size_t kMessagePrefixSize = 4;

}  // namespace

void MessageChannel::send_message(const std::string& message) {
  unsent_message_ = std::string(kMessagePrefixSize, '\0') + message;
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(unsent_message_->data()),
                               static_cast<std::uint32_t>(message.size()));
  write_messages();
}

void MessageChannel::write_messages() {
  while (unsent_message_) {
    const vuora_status status =
        vuora_write_channel(session_, channel_, unsent_message_->data(), unsent_message_->size(), nullptr);
    if (status == VUORA_ERROR_QUEUE_FULL) return;
    if (status != VUORA_ERROR_CHANNEL_RESET) unsent_message_.reset();
  }
}

std::optional<std::string> MessageChannel::handle_change() {
  write_messages();
  std::optional<std::string> message;
  std::array<char, 16'384> buffer{};
  while (true) {
    std::size_t read_size = 0;
    if (vuora_read_channel(session_, channel_, buffer.data(), buffer.size(), &read_size) == VUORA_ERROR_CHANNEL_RESET) {
      input_.clear();
      skipped_size_ = 0;
    } else if (read_size == 0) {
      return message;
    }
    input_.append(buffer.data(), read_size);
    while (true) {
      const std::size_t erased_size = std::min(skipped_size_, input_.size());
      input_.erase(0, erased_size);
      skipped_size_ -= erased_size;
      if (input_.size() < kMessagePrefixSize) break;
      const std::size_t size = boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(input_.data()));
      if (size <= kMaxMessageSize && input_.size() < kMessagePrefixSize + size) break;
      if (size <= kMaxMessageSize) message = input_.substr(kMessagePrefixSize, size);
      skipped_size_ = kMessagePrefixSize + size;
    }
  }
}

}  // namespace vuora
