#include "media/decode_queue.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// The median of this many frames ignores a keyframe and a stall.
constexpr std::size_t kDecodeSampleCount = 15;
/// The decoder's part of each second. The rest is for presenting and input.
constexpr Duration kDecodeDurationPerSecond = 800ms;

}  // namespace

void DecodeQueue::push_frame(DecodableFrame frame) {
  if (frame.is_keyframe) has_requested_keyframe_ = false;
  frames_.push_back(std::move(frame));
}

bool DecodeQueue::is_behind(Timestamp now) const {
  return !frames_.empty() && now - frames_.front().arrival_time > kMaxWait;
}

std::optional<DecodableFrame> DecodeQueue::pop_frame(Timestamp now) {
  if (frames_.empty()) return std::nullopt;
  if (is_behind(now)) {
    const auto keyframe = std::ranges::find(frames_.rbegin(), frames_.rend(), true, &DecodableFrame::is_keyframe);
    if (keyframe != frames_.rend()) frames_.erase(frames_.begin(), std::prev(keyframe.base()));
  }
  DecodableFrame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

bool DecodeQueue::poll_keyframe_request(Timestamp now) {
  return is_behind(now) && std::ranges::none_of(frames_, &DecodableFrame::is_keyframe) &&
         !std::exchange(has_requested_keyframe_, true);
}

std::optional<std::uint32_t> DecodeQueue::record_decode_duration(Duration duration) {
  decode_durations_.push_back(duration);
  if (decode_durations_.size() < kDecodeSampleCount) return std::nullopt;
  std::ranges::sort(decode_durations_);
  const Duration median =
      std::clamp<Duration>(decode_durations_[kDecodeSampleCount / 2], 1us, kDecodeDurationPerSecond);
  decode_durations_.clear();
  return static_cast<std::uint32_t>(kDecodeDurationPerSecond / median);
}

}  // namespace vuora
