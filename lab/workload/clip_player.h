#pragma once

#include "lab/workload/frame_source.h"
#include "media/clip/clip_frame.h"

namespace vuora {

/// Plays a recorded clip once. Frame `n` of the clip gets frame index `n`.
/// A recording cannot encode a keyframe, so a grant makes it skip to its next one, if that is too far ahead to wait
/// for.
class ClipPlayer final : public FrameSource {
 public:
  /// `frames` must outlive the player. A restarted desktop continues at `first_index`.
  ClipPlayer(std::span<const ClipFrame> frames, FrameIndex first_index, Duration stop_time);

  [[nodiscard]] EncoderCapabilities get_capabilities() const override { return {.obeys_targets = false}; }
  void handle_rate_target(PayloadRate /*target*/) override {}
  void handle_keyframe_grant(const KeyframeGrant& grant, Duration time) override;
  [[nodiscard]] Duration get_next_tick() const override;
  [[nodiscard]] SourceFrame encode_frame(FrameIndex index) override;

 private:
  std::span<const ClipFrame> remaining_frames_;
  Duration stop_time_;
  Duration next_tick_ = kNoTick;
  std::size_t skip_count_ = 0;  // Skipped frames take no time.
  bool needs_keyframe_ = false;
  ByteVector keyframe_storage_;
};

}  // namespace vuora
