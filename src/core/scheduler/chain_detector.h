#pragma once

#include "core/protocol/monitors.h"

namespace vuora {

/// Infers from a flow's descriptors that it has several reference chains that no monitor id tells apart. A keyframe
/// replaces only the frames of its own chain, and does not name that chain.
class ChainDetector {
 public:
  /// `is_granted` marks the answer to a grant.
  void add_frame(const FrameDescriptor& frame, bool is_granted) {
    if (frame.is_keyframe() && is_granted) {
      answer_time_ = frame.capture_time;
      had_several_keyframes_ = std::exchange(has_several_keyframes_, false);
    } else if (frame.is_keyframe()) {
      has_several_keyframes_ = frame.capture_time < answer_time_ + kMaxAnswerSpread;
    }
    // A recovery frame or a temporal layer also skips its predecessor, but not twice in a row.
    const bool skips_frame = !frame.is_keyframe() && !is_granted && frame.get_reference_index() < newest_index_;
    const bool skips_only_keyframes = skips_frame && frame.get_reference_index() == newest_delta_index_;
    if ((skips_frame && has_skipped_frame_) || skips_only_keyframes)
      interleaving_end_index_ = frame.index + kMaxReferenceDistance;
    if (!frame.is_keyframe()) newest_delta_index_ = frame.index;
    if (frame.is_keyframe() || frame.get_reference_index() == keyframe_chain_end_index_)
      keyframe_chain_end_index_ = frame.index;
    has_skipped_frame_ = skips_frame;
    newest_index_ = frame.index;
  }

  [[nodiscard]] bool has_several_chains() const { return newest_index_ < interleaving_end_index_; }

  /// Returns whether the newest frame is in another chain than the newest keyframe.
  [[nodiscard]] bool is_in_other_chain() const {
    return has_several_chains() && newest_index_ != keyframe_chain_end_index_;
  }

  /// Returns whether `frame` is another chain's keyframe for the grant that an earlier keyframe has answered.
  [[nodiscard]] bool continues_answer(const FrameDescriptor& frame) const {
    return frame.is_keyframe() &&
           frame.capture_time <
               answer_time_ + (has_several_chains() || had_several_keyframes_ ? kMaxAnswerSpread : kMinTickInterval);
  }

 private:
  /// One chain's frames are further apart, up to 240 Hz.
  static constexpr Duration kMinTickInterval = 4ms;

  Timestamp answer_time_ = Timestamp::min();  // The capture time of the newest answer's first keyframe.
  FrameIndex newest_index_ = 0;
  std::optional<FrameIndex> newest_delta_index_;
  FrameIndex keyframe_chain_end_index_ = 0;  // The last frame that descends from the newest keyframe.
  FrameIndex interleaving_end_index_ = 0;
  bool has_skipped_frame_ = false;
  // Whether the newest answer, and the one before it, had further keyframes and no storm after them. Static monitors
  // show their chains in no other way.
  bool has_several_keyframes_ = false;
  bool had_several_keyframes_ = false;
};

}  // namespace vuora
