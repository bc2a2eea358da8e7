#include "core/transport/ingest_reorder_buffer.h"

namespace vuora {
namespace {

/// The sender's limit and one more message, with the overhead of their fragments.
constexpr std::size_t kMaxHeldIngestSize = (kMaxUnacknowledgedIngestSize + kMaxIngestMessageSize) * 5 / 4;

}  // namespace

bool IngestReorderBuffer::add_fragment(const IngestFragment& fragment, ByteView bytes) {
  has_failed_ = has_failed_ || fragment.index >= fragment.count;
  if (has_failed_ || fragment.sequence < delivered_count_) return false;
  if (fragment.sequence == delivered_count_ && fragment.count == 1) {
    if (!messages_.empty()) erase_message(fragment.sequence);
    ++delivered_count_;
    return true;
  }
  if (const auto entry = messages_.find(fragment.sequence); entry != messages_.end()) {
    if (entry->second.is_complete()) return false;
    // The message has been sent again, on the stream or in datagrams of another size.
    if (entry->second.fragment_count != fragment.count) erase_message(fragment.sequence);
  }
  Message& message = messages_[fragment.sequence];
  message.fragment_count = fragment.count;
  if (!message.fragments.try_emplace(fragment.index, bytes.begin(), bytes.end()).second) return false;
  message.size += bytes.size();
  held_size_ += bytes.size() + kIngestBufferOverhead;
  has_failed_ = message.size > kMaxIngestMessageSize || held_size_ > kMaxHeldIngestSize;
  return false;
}

std::optional<ByteVector> IngestReorderBuffer::take_message() {
  if (has_failed_ || messages_.empty()) return std::nullopt;
  const auto& [sequence, message] = *messages_.begin();
  if (sequence != delivered_count_ || !message.is_complete()) return std::nullopt;
  ByteVector bytes;
  bytes.reserve(message.size);
  for (const auto& [index, fragment] : message.fragments) bytes.insert(bytes.end(), fragment.begin(), fragment.end());
  erase_message(delivered_count_++);
  return bytes;
}

void IngestReorderBuffer::erase_message(std::int64_t sequence) {
  if (const auto node = messages_.extract(sequence)) {
    held_size_ -= node.mapped().size + (node.mapped().fragments.size() * kIngestBufferOverhead);
  }
}

}  // namespace vuora
