#include "core/transport/message_queue.h"

#include "core/transport/message_parts.h"

namespace vuora {

bool MessageQueue::push_message(ByteView message, std::size_t datagram_size, std::uint16_t& payload_id) {
  if (message.size() > kMaxMessageSize) return false;
  const std::size_t max_size = std::min(datagram_size - kControlOverhead, kMaxMessageSize);
  if (!payloads_.empty() && payloads_.back().type == type_ && payloads_.back().size + message.size() <= max_size) {
    append_bytes(message);
    return true;
  }
  if (payloads_.size() >= max_payload_count_) return false;
  if (message.size() <= max_size) {
    payloads_.push_back({.type = type_});
    append_bytes(message);
    return true;
  }
  for (const ByteVector& part : split_payload(message, payload_id++, max_size)) {
    payloads_.push_back({.type = DatagramType::message_part});
    append_bytes(part);
  }
  return true;
}

void MessageQueue::append_bytes(ByteView bytes) {
  payloads_.back().size += static_cast<std::uint16_t>(bytes.size());
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

SentBurst MessageQueue::plan_burst() const {
  const Payload first = payloads_.front();
  const auto end = std::ranges::find_if(payloads_, [&](Payload payload) { return payload != first; });
  return {.datagram_count = static_cast<std::uint16_t>(end - payloads_.begin()),
          .datagram_size = static_cast<std::uint16_t>(kControlOverhead + first.size),
          .kind = kind_,
          .type = first.type};
}

void MessageQueue::pop_payloads(std::size_t count) {
  first_offset_ += static_cast<std::uint32_t>(count * payloads_.front().size);
  payloads_.erase(payloads_.begin(), payloads_.begin() + static_cast<std::ptrdiff_t>(count));
  if (first_offset_ < bytes_.size() / 2) return;
  bytes_.erase(bytes_.begin(), bytes_.begin() + first_offset_);
  first_offset_ = 0;
}

std::size_t MessageQueue::drop_last_payload() {
  const std::size_t size = payloads_.back().size;
  payloads_.pop_back();
  bytes_.resize(bytes_.size() - size);
  return size;
}

}  // namespace vuora
