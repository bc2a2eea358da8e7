#pragma once

#include <deque>

#include "media/screen_picture.h"
#include "media/video_encoder.h"

namespace vuora {

/// Encodes the changes of one monitor, and sharpens the picture afterwards. An unchanged one gives no frame. Sans-I/O.
class MonitorEncoder {
 public:
  MonitorEncoder(const MonitorLayout& layout, std::size_t monitor_id, AVPixelFormat format);

  /// `area` is in the desktop's pixels, and may be on other monitors.
  void add_damage(const PixelRectangle& area);
  /// Returns the area of the desktop that update_picture needs. It is empty without damage.
  [[nodiscard]] PixelRectangle get_capture_area() const;
  void update_picture(const ScreenImage& image);

  /// Returns when a frame is needed although the monitor does not change.
  [[nodiscard]] Timestamp get_refinement_time() const { return refinement_time_; }
  [[nodiscard]] bool needs_frame(Timestamp now) const;
  /// Sets the request's members about macroblocks itself.
  [[nodiscard]] EncodedPicture encode_picture(PictureRequest request);
  /// Returns the bits per second of the recent frames.
  [[nodiscard]] std::int64_t measure_bit_rate(Timestamp now);

 private:
  struct FrameRecord {
    Timestamp time;
    std::size_t size = 0;
  };

  PixelRectangle area_;
  PixelRectangle damage_;  // In the monitor's pixels.
  ScreenPicture picture_;
  VideoEncoder encoder_;
  std::deque<FrameRecord> recent_frames_;
  Timestamp refinement_end_time_;
  Timestamp refinement_time_ = kNever;
};

/// Returns one monitor's part of the session's rate: what the others leave, and at least an equal part.
[[nodiscard]] std::int64_t compute_monitor_bit_rate(std::vector<MonitorEncoder>& monitors, std::size_t monitor_id,
                                                    std::int64_t session_bit_rate, Timestamp now);

}  // namespace vuora
