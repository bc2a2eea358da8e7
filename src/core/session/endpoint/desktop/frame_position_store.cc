#include "core/session/endpoint/desktop/frame_position_store.h"

#include "core/session/endpoint/common/reserved_value.h"

namespace vuora {

FramePositionStore::FramePositionStore(SessionId session_id, std::shared_ptr<std::uint8_t> region)
    : session_id_(session_id),
      region_(std::move(region)),
      position_(load_reserved_value<Position>(region_.get(), session_id).value_or(Position{})) {}

bool FramePositionStore::is_skipped(FrameIndex index) const {
  return ((position_.skipped_bits[index % kHistoryLength / 8] >> (index % 8)) & 1) != 0;
}

void FramePositionStore::save_frame(FrameIndex index, bool is_skipped) {
  if (std::exchange(position_.next_index, index + 1) != index) position_.skipped_bits = {};
  position_.has_unconfirmed_end = 0;
  std::uint8_t& bits = position_.skipped_bits[index % kHistoryLength / 8];
  const unsigned mask = 1U << (index % 8);
  bits = static_cast<std::uint8_t>(is_skipped ? bits | mask : bits & ~mask);
  save_reserved_value(region_.get(), session_id_, position_);
}

void FramePositionStore::save_client_id(std::uint64_t client_id) {
  position_.client_id = client_id;
  save_reserved_value(region_.get(), session_id_, position_);
}

bool FramePositionStore::adopt_later_position(const FramePositionStore& other) {
  if (other.get_next_index() <= get_next_index()) return false;
  position_ = other.position_;
  save_reserved_value(region_.get(), session_id_, position_);
  return true;
}

void FramePositionStore::save_end(bool is_unconfirmed) {
  position_.has_unconfirmed_end = is_unconfirmed ? 1 : 0;
  save_reserved_value(region_.get(), session_id_, position_);
}

}  // namespace vuora
