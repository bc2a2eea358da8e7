#include "core/session/endpoint/desktop/input_receiver.h"

#include <algorithm>

namespace vuora {

void InputReceiver::handle_batch(const InputBatch& batch, Timestamp now) {
  record_contact(now, now);
  acknowledgment_time_ = std::max(now, earliest_acknowledgment_time_);
  if (batch.stream_id != stream_id_) return;
  // The events that the client abandoned may include a key release.
  if (next_index_ && *next_index_ < batch.base_index) observer_.handle_input_reset(now);
  std::uint64_t next_index = std::max(next_index_.value_or(0), batch.base_index);
  for (std::uint64_t index = batch.first_index; const ByteView event : batch.events) {
    if (index == next_index) {
      ++next_index;
      observer_.handle_input(event, now);
    } else if (index > next_index && reordered_events_.size() < kMaxReorderedEventCount) {
      reordered_events_.try_emplace(index, event.begin(), event.end());
    }
    ++index;
  }
  while (!reordered_events_.empty() && reordered_events_.begin()->first <= next_index) {
    const auto event = reordered_events_.extract(reordered_events_.begin());
    if (event.key() < next_index) continue;
    ++next_index;
    observer_.handle_input(event.mapped(), now);
  }
  next_index_ = next_index;
}

void InputReceiver::record_contact(Timestamp time, Timestamp now) {
  expire_stream(now);
  if (now - time >= kInputTimeout) return;
  contact_time_ = std::max(contact_time_.value_or(time), time);
  if (std::exchange(has_expired_, false)) acknowledgment_time_ = now;
}

void InputReceiver::reset_stream(Timestamp now) {
  ++stream_id_;
  next_index_.reset();
  reordered_events_.clear();
  contact_time_.reset();
  acknowledgment_time_ = kNever;
  observer_.handle_input_reset(now);
}

void InputReceiver::expire_stream(Timestamp now) {
  // Before the first contact, events may have waited in a socket throughout a pause of this process.
  const Timestamp previous_time = std::exchange(activity_time_, now).value_or(now);
  if (now - contact_time_.value_or(previous_time) < kInputTimeout) return;
  reset_stream(now);
  has_expired_ = true;
}

Timestamp InputReceiver::get_next_timeout() const {
  return std::min(acknowledgment_time_, contact_time_ ? *contact_time_ + kInputTimeout : kNever);
}

std::optional<InputAcknowledgment> InputReceiver::handle_timeout(Timestamp now) {
  expire_stream(now);
  if (now < acknowledgment_time_) return std::nullopt;
  acknowledgment_time_ = kNever;
  earliest_acknowledgment_time_ = now + kInputAcknowledgmentInterval;
  return InputAcknowledgment{stream_id_, next_index_.value_or(0)};
}

}  // namespace vuora
