#include "media/monitor_encoder.h"

#include <utility>

namespace vuora {
namespace {

/// Longer than the frame interval of a film, whose next picture would replace what was refined.
constexpr Duration kRefinementInterval = 50ms;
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

std::optional<EncodedPicture> MonitorEncoder::encode_picture(Timestamp now, std::int64_t max_bit_rate,
                                                             std::optional<std::size_t> keyframe_budget) {
  const std::vector<bool>& blocks = picture_.get_changed_blocks();
  const std::ptrdiff_t changed_count = std::ranges::count(blocks, true);
  if (changed_count == 0 && !keyframe_budget && now < refinement_time_) return std::nullopt;
  const bool is_small_change = changed_count > 0 && changed_count * kSmallChangeDivisor <= std::ssize(blocks);
  const bool refines_picture = !is_small_change || now >= refinement_time_;
  const EncodedPicture frame = encoder_.encode_picture(picture_.get_picture(), {.capture_time = now,
                                                                                .max_bit_rate = max_bit_rate,
                                                                                .keyframe_budget = keyframe_budget,
                                                                                .changed_blocks = &blocks,
                                                                                .refines_picture = refines_picture});
  picture_.clear_changes();
  recent_frames_.push_back({now, frame.payload.size()});
  if (frame.is_rate_limited) refinement_end_time_ = now + kRefinementDuration;
  if (refines_picture || refinement_time_ == kNever) {
    refinement_time_ = now < refinement_end_time_ ? now + kRefinementInterval : kNever;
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
