#include "core/session/endpoint/input_receiver.h"

#include <algorithm>

namespace vuora {

void InputReceiver::handle_batch(const InputBatch& batch, Timestamp now) {
  record_contact(now, now);
  if (batch.stream_id != stream_id_) return;
  // The events that the client abandoned may include a key release.
  if (next_index_ && *next_index_ < batch.base_index) observer_.handle_input_reset(now);
  std::uint64_t next_index = std::max(next_index_.value_or(0), batch.base_index);
  for (; next_index >= batch.first_index && next_index - batch.first_index < batch.events.size(); ++next_index) {
    observer_.handle_input(batch.events[next_index - batch.first_index], now);
  }
  next_index_ = next_index;
  acknowledgment_time_ = std::max(now, earliest_acknowledgment_time_);
}

void InputReceiver::record_contact(Timestamp time, Timestamp now) {
  expire_stream(now);
  if (now - time < kInputTimeout) contact_time_ = std::max(contact_time_.value_or(time), time);
}

void InputReceiver::reset_stream(Timestamp now) {
  ++stream_id_;
  next_index_.reset();
  contact_time_.reset();
  acknowledgment_time_ = kNever;
  observer_.handle_input_reset(now);
}

void InputReceiver::expire_stream(Timestamp now) {
  if (contact_time_ && now - *contact_time_ >= kInputTimeout) reset_stream(now);
}

Timestamp InputReceiver::get_next_timeout() const {
  return std::min(acknowledgment_time_, contact_time_ ? *contact_time_ + kInputTimeout : kNever);
}

std::optional<InputAcknowledgment> InputReceiver::handle_timeout(Timestamp now) {
  expire_stream(now);
  if (now < acknowledgment_time_ || !next_index_) return std::nullopt;
  acknowledgment_time_ = kNever;
  earliest_acknowledgment_time_ = now + kInputAcknowledgmentInterval;
  return InputAcknowledgment{stream_id_, *next_index_};
}

}  // namespace vuora
