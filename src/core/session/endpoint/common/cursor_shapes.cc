#include "core/session/endpoint/common/cursor_shapes.h"

#include "core/base/error.h"

namespace vuora {

void CursorShapeSender::set_shape(ByteView shape) {
  if (shape.size() > kMaxCursorShapeSize) {
    throw InputError("a cursor shape's size must be at most " + std::to_string(kMaxCursorShapeSize) + " bytes, got " +
                     std::to_string(shape.size()));
  }
  if (shape_ && std::ranges::equal(*shape_, shape)) return;
  shape_.emplace(shape.begin(), shape.end());
  is_sent_ = false;
}

void CursorShapeSender::reset_receiver() {
  is_sent_ = false;
  slots_.clear();
  next_slot_ = 0;
}

void CursorShapeSender::send_shape(MediaChannel& channel, Timestamp now) {
  if (!shape_ || is_sent_ || channel.get_unsent_size() > PayloadBytes{}) return;
  if (const auto slot = std::ranges::find(slots_, *shape_); slot != slots_.end()) {
    is_sent_ = channel.write_record(CursorShapeRecord{static_cast<std::uint8_t>(slot - slots_.begin())}, now);
    return;
  }
  is_sent_ = channel.write_record(CursorShapeRecord{static_cast<std::uint8_t>(next_slot_), *shape_}, now);
  if (!is_sent_) return;
  slots_.resize(std::max(slots_.size(), next_slot_ + 1));
  slots_[next_slot_] = *shape_;
  next_slot_ = (next_slot_ + 1) % kCursorShapeSlotCount;
}

ByteView CursorShapeReceiver::accept_record(const CursorShapeRecord& record) {
  slots_.resize(kCursorShapeSlotCount);
  ByteVector& slot = slots_[record.slot % kCursorShapeSlotCount];
  if (record.shape) slot.assign(record.shape->begin(), record.shape->end());
  return ByteView(slot).first(std::min(slot.size(), kMaxCursorShapeSize));
}

}  // namespace vuora
