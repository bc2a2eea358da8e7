#pragma once

#include <vector>

#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/common/media_channel.h"

namespace vuora {

/// Numbers a client's camera frames, and gives the media channel only those that it can deliver by their deadline.
/// The channel's pacer keeps the upstream's queue short, so the frames wait here and not in front of input.
/// See journal/webcam.md.
class CameraSender {
 public:
  explicit CameraSender(MediaChannel& channel) : channel_(channel) {}

  /// `round_trip` is unset while there is no path to the desktop.
  [[nodiscard]] CameraTarget compute_target(std::optional<Duration> round_trip, Timestamp now);
  /// Throws InputError unless the payload has 1 to kMaxCameraFrameSize bytes.
  FrameIndex submit_frame(const CameraFrame& frame, std::optional<Duration> round_trip, Timestamp now);
  /// The desktop's decoder has lost its state, or another desktop has taken over.
  void require_keyframe() { needs_keyframe_ = true; }

 private:
  struct WrittenFrame {
    std::uint64_t end_offset = 0;  // In the channel.
    Timestamp capture_time;
  };

  /// Returns whether a frame has passed its deadline without an acknowledgment.
  [[nodiscard]] bool is_stalled(Duration round_trip, Timestamp now);
  [[nodiscard]] std::optional<LossReason> find_loss_reason(const CameraFrame& frame, std::optional<Duration> round_trip,
                                                           Timestamp now);

  MediaChannel& channel_;
  FrameIndex next_index_ = 0;
  bool needs_keyframe_ = true;
  std::vector<WrittenFrame> unacknowledged_frames_;
};

}  // namespace vuora
