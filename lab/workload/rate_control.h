#pragma once

#include "core/protocol/types.h"

namespace vuora {

/// Models a low-latency encoder's rate control. Frames keep their size while the content fits the target. Otherwise
/// they shrink in proportion, as under a higher quantizer, and a short buffer (the VBV) limits each single frame.
class RateControl {
 public:
  explicit RateControl(PayloadRate max_rate);

  void set_target(PayloadRate target);
  /// Shortens the buffer to `limit`, unless that is 0.
  void set_buffer_limit(PayloadBytes limit) { buffer_limit_ = limit; }
  [[nodiscard]] PayloadRate get_target() const { return target_; }

  /// Returns the encoded size of content that needs `content_size` without a limit, `interval` after the last frame.
  /// Returns 0 if the buffer has no room for the smallest frame.
  [[nodiscard]] PayloadBytes limit_frame_size(PayloadBytes content_size, Duration interval);
  /// Takes the frame that was really emitted out of the buffer.
  void charge_frame(PayloadBytes size);

  /// Returns the size of a frame of the recent content that is predicted from `distance` frames earlier.
  [[nodiscard]] PayloadBytes estimate_recovery_size(FrameIndex distance) const;

 private:
  [[nodiscard]] double get_scale() const;

  PayloadRate max_rate_;
  PayloadRate target_;
  PayloadBytes buffer_space_;
  PayloadBytes buffer_limit_;
  double recent_content_bytes_ = 0;  // Both decay exponentially.
  double recent_frame_count_ = 0;
};

}  // namespace vuora
