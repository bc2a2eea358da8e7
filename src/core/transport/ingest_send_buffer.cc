#include "core/transport/ingest_send_buffer.h"

#include <algorithm>

namespace vuora {

std::int64_t IngestSendBuffer::add_message(ByteView message, ByteView payload, bool is_on_stream, Timestamp now) {
  Message& copy =
      messages_.emplace_back(Message{.payload_offset = message.size(), .send_time = now, .is_on_stream = is_on_stream});
  copy.bytes.reserve(message.size() + payload.size());
  for (const ByteView part : {message, payload}) copy.bytes.insert(copy.bytes.end(), part.begin(), part.end());
  size_ += copy.bytes.size() + kIngestBufferOverhead;
  return get_next_sequence() - 1;
}

void IngestSendBuffer::queue_fragments(std::int64_t sequence, std::size_t max_size, Duration max_acknowledgment_delay) {
  Message& message = messages_[sequence - first_sequence_];
  message.is_in_datagrams = true;
  const auto count = static_cast<std::uint16_t>((message.bytes.size() + max_size - 1) / max_size);
  for (std::uint16_t index = 0; index < count; ++index) {
    queue_.push_back({.fragment = {sequence, count, index}, .max_acknowledgment_delay = max_acknowledgment_delay});
  }
}

void IngestSendBuffer::queue_stream_messages(std::size_t max_size) {
  for (std::int64_t sequence = first_sequence_; sequence < get_next_sequence(); ++sequence) {
    if (!messages_[sequence - first_sequence_].is_in_datagrams) queue_fragments(sequence, max_size, {});
  }
}

void IngestSendBuffer::queue_retransmission(const QueuedFragment& lost) {
  queue_.push_front({.fragment = lost.fragment, .loss_count = lost.loss_count + 1});
}

std::optional<IngestSendBuffer::QueuedFragment> IngestSendBuffer::take_fragment() {
  while (!queue_.empty()) {
    const QueuedFragment queued = queue_.front();
    queue_.pop_front();
    if (queued.fragment.sequence >= first_sequence_) return queued;
  }
  return std::nullopt;
}

ByteView IngestSendBuffer::get_bytes(const IngestFragment& fragment) const {
  const ByteView bytes = messages_[fragment.sequence - first_sequence_].bytes;
  const std::size_t size = (bytes.size() + fragment.count - 1) / fragment.count;
  const std::size_t offset = std::min(size * fragment.index, bytes.size());
  return bytes.subspan(offset, std::min(size, bytes.size() - offset));
}

void IngestSendBuffer::move_to_stream(const RecordSender& send_record) {
  queue_.clear();
  std::int64_t sequence = first_sequence_;
  for (Message& message : messages_) {
    message.is_in_datagrams = false;
    if (!std::exchange(message.is_on_stream, true)) {
      const ByteView bytes = message.bytes;
      send_record(sequence, bytes.first(message.payload_offset), bytes.subspan(message.payload_offset));
    }
    ++sequence;
  }
}

void IngestSendBuffer::release_messages(std::int64_t end_sequence) {
  for (; first_sequence_ < end_sequence; ++first_sequence_, messages_.pop_front()) {
    size_ -= messages_.front().bytes.size() + kIngestBufferOverhead;
  }
}

}  // namespace vuora
