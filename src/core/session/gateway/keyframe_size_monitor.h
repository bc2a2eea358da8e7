#pragma once

#include "core/transport/path_sender.h"

namespace vuora {

/// Decides whether a started keyframe cannot cross its link within the deadline. A keyframe is the best probe of its
/// own link, so the verdict comes only after most of its time was spent on it.
class KeyframeSizeMonitor {
 public:
  void record_granted_frame(FrameIndex index) { granted_index_ = index; }
  /// Call for every frame, before `path` starts it.
  void record_start(const Frame& frame, const PathSender& path, Timestamp now);
  /// Returns true, once, if the newest started frame is such a keyframe.
  [[nodiscard]] bool poll_oversized_keyframe(const PathSender& path, Timestamp now) {
    return now >= verdict_time_ && judge_keyframe(path);
  }

 private:
  [[nodiscard]] bool judge_keyframe(const PathSender& path);

  Timestamp verdict_time_ = kNever;
  WireBytes size_;
  FrameIndex granted_index_ = 0;
  bool is_granted_ = false;
  WireRate insufficient_rate_;  // At which the previous keyframe that was judged could not cross; 0 if it could.
};

}  // namespace vuora
