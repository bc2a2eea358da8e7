#include "lab/workload/clip_player.h"

#include <algorithm>

namespace vuora {
namespace {

/// A longer wait for the clip's next keyframe would use too much of the 2 s that a failover may take.
constexpr Duration kMaxKeyframeWait = 250ms;

}  // namespace

ClipPlayer::ClipPlayer(std::span<const ClipFrame> frames, FrameIndex first_index, Duration stop_time)
    : remaining_frames_(frames.subspan(std::min<std::size_t>(first_index, frames.size()))), stop_time_(stop_time) {}

void ClipPlayer::handle_keyframe_grant(const KeyframeGrant& /*grant*/, Duration time) {
  const bool is_first_grant = next_tick_ == kNoTick;
  if (is_first_grant) next_tick_ = time;
  needs_keyframe_ = true;
  Duration wait_time{};
  for (std::size_t offset = 0; offset < remaining_frames_.size(); ++offset) {
    wait_time += remaining_frames_[offset].interval;
    if (remaining_frames_[offset].type == ClipFrameType::delta) continue;
    if (is_first_grant || wait_time > kMaxKeyframeWait) skip_count_ = offset;
    break;
  }
}

Duration ClipPlayer::get_next_tick() const {
  return remaining_frames_.empty() || next_tick_ >= stop_time_ ? kNoTick : next_tick_;
}

SourceFrame ClipPlayer::encode_frame(FrameIndex /*index*/) {
  ClipFrame frame = remaining_frames_.front();
  remaining_frames_ = remaining_frames_.subspan(1);
  if (skip_count_ > 0) {
    --skip_count_;
    return {};
  }
  if (!remaining_frames_.empty()) next_tick_ += remaining_frames_.front().interval;
  if (needs_keyframe_) {
    frame = convert_to_keyframe(frame, keyframe_storage_);
    needs_keyframe_ = frame.type != ClipFrameType::keyframe;
  }
  return {.payload = frame.payload, .is_keyframe = frame.type == ClipFrameType::keyframe};
}

}  // namespace vuora
