#include "media/monitor_encoder.h"

#include <utility>

namespace vuora {
namespace {

/// Longer than the frame interval of a film, whose next picture would replace what was refined.
constexpr Duration kRefinementDelay = 50ms;
constexpr Duration kRefinementInterval = 25ms;
/// Refinement continues this long after the last frame that the rate has limited. It also refills the encoder's buffer.
constexpr Duration kRefinementDuration = 300ms;
/// A change of at most one in this many macroblocks, such as a typed character, is sent without waiting for refinement.
constexpr std::ptrdiff_t kSmallChangeDivisor = 100;
constexpr Duration kRateWindow = 250ms;

}  // namespace

MonitorEncoder::MonitorEncoder(const MonitorLayout& layout, std::size_t monitor_id, AVPixelFormat format)
    : area_(layout.monitors.at(monitor_id)),
      damage_{0, 0, area_.width, area_.height},
      picture_(area_.width, area_.height, format),
      encoder_(picture_.get_picture(), layout.encode_sei()) {}

void MonitorEncoder::add_damage(const PixelRectangle& area) {
  const auto [x, y, width, height] = area.compute_intersection(area_);
  if (width > 0 && height > 0)
    damage_ = damage_.compute_union(picture_.align_area({x - area_.x, y - area_.y, width, height}));
}

PixelRectangle MonitorEncoder::get_capture_area() const {
  return {area_.x + damage_.x, area_.y + damage_.y, damage_.width, damage_.height};
}

void MonitorEncoder::update_picture(const ScreenImage& image) {
  picture_.update_area(std::exchange(damage_, {}), image);
}

bool MonitorEncoder::needs_frame(Timestamp now) const {
  return now >= refinement_time_ || std::ranges::count(picture_.get_changed_blocks(), true) > 0;
}

EncodedPicture MonitorEncoder::encode_picture(PictureRequest request) {
  const Timestamp now = request.capture_time;
  const std::vector<bool>& blocks = picture_.get_changed_blocks();
  const bool is_large_change = std::ranges::count(blocks, true) * kSmallChangeDivisor > std::ssize(blocks);
  request.changed_blocks = &blocks;
  request.refines_picture = is_large_change || now >= refinement_time_;
  const EncodedPicture frame = encoder_.encode_picture(picture_.get_picture(), request);
  picture_.clear_changes();
  recent_frames_.push_back({now, frame.payload.size()});
  if (frame.is_rate_limited) refinement_end_time_ = now + kRefinementDuration;
  if (request.refines_picture || refinement_time_ == kNever) {
    refinement_time_ =
        now >= refinement_end_time_ ? kNever : now + (is_large_change ? kRefinementDelay : kRefinementInterval);
  }
  return frame;
}

std::int64_t MonitorEncoder::measure_bit_rate(Timestamp now) {
  std::erase_if(recent_frames_, [&](const FrameRecord& frame) { return now - frame.time >= kRateWindow; });
  std::int64_t bit_count = 0;
  for (const FrameRecord& frame : recent_frames_) bit_count += static_cast<std::int64_t>(frame.size) * 8;
  return bit_count * (1s / kRateWindow);
}

std::int64_t compute_monitor_bit_rate(std::vector<MonitorEncoder>& monitors, std::size_t monitor_id,
                                      std::int64_t session_bit_rate, Timestamp now) {
  std::int64_t remaining_bit_rate = session_bit_rate + monitors[monitor_id].measure_bit_rate(now);
  for (MonitorEncoder& monitor : monitors) remaining_bit_rate -= monitor.measure_bit_rate(now);
  return std::max(remaining_bit_rate, session_bit_rate / std::ssize(monitors));
}

}  // namespace vuora
