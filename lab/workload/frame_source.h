#pragma once

#include "core/protocol/messages.h"

namespace vuora {

/// A scenario time that is never reached.
inline constexpr Duration kNoTick = Duration::max();

struct SourceFrame {
  ByteView payload;  // May be empty. Valid until the next encode_frame of any source in the process.
  bool is_keyframe = false;
  std::optional<FrameIndex> reference_index;  // By default, the last frame that was not skipped.
  PayloadRate rate_target;                    // The target that the encoder obeyed; 0 if none.
  bool is_skipped = false;                    // The screen changed, but the rate target left no room for a frame.
  Duration deferral{};                        // Since the first change that defer_tick has left to this frame.
  MonitorId monitor_id = 0;
};

/// The encoder of a scripted desktop. Times count from the scenario's time 0.
class FrameSource {
 public:
  virtual ~FrameSource() = default;

  [[nodiscard]] virtual EncoderCapabilities get_capabilities() const = 0;
  virtual void handle_rate_target(PayloadRate target) = 0;
  /// 0 is no limit.
  virtual void set_frame_size_limit(PayloadBytes /*limit*/) {}
  /// The first grant starts the capture, with a keyframe.
  virtual void handle_keyframe_grant(const KeyframeGrant& grant, Duration time) = 0;

  /// Returns the capture time of the next frame; kNoTick before the first grant and after the last frame.
  [[nodiscard]] virtual Duration get_next_tick() const = 0;
  /// Advances to the following tick without a frame, if one now would exceed `max_frame_rate`, and returns whether it
  /// did. 0 is no limit.
  [[nodiscard]] virtual bool defer_tick(FrameRate /*max_frame_rate*/) { return false; }
  /// Encodes the frame of that tick, which the session will number `index`, and advances to the following tick.
  [[nodiscard]] virtual SourceFrame encode_frame(FrameIndex index) = 0;
};

}  // namespace vuora
