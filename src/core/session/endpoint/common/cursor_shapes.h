#pragma once

#include "core/session/endpoint/common/media_channel.h"

namespace vuora {

/// Both ends keep this many recent shapes, so a pointer that returns to one costs a few bytes.
inline constexpr std::size_t kCursorShapeSlotCount = 16;

/// Delivers a desktop's newest cursor shape. One shape is in transit at a time, and later ones replace each other.
class CursorShapeSender {
 public:
  /// Throws InputError over kMaxCursorShapeSize.
  void set_shape(ByteView shape);
  /// Another instance has replaced the client, and needs the current shape.
  void reset_receiver();
  /// Call after either of those, and whenever `channel` has progressed.
  void send_shape(MediaChannel& channel, Timestamp now);

 private:
  std::optional<ByteVector> shape_;
  bool is_sent_ = false;
  std::vector<ByteVector> slots_;
  std::size_t next_slot_ = 0;
};

class CursorShapeReceiver {
 public:
  /// Returns the shape that `record` holds or names, which is valid until the next call.
  [[nodiscard]] ByteView accept_record(const CursorShapeRecord& record);

 private:
  std::vector<ByteVector> slots_;
};

}  // namespace vuora
