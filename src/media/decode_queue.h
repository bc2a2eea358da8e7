#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace vuora {

struct DecodableFrame {
  ByteVector payload;
  bool is_shown = false;  // A late frame is only decoded.
  bool is_keyframe = false;
  Timestamp arrival_time;
  Timestamp capture_time;
  std::uint32_t monitor_id = 0;
};

/// Keeps the picture of a viewer current when its decoder is slower than the stream. Sans-I/O.
class DecodeQueue {
 public:
  /// A frame that has waited this long is skipped as soon as a later keyframe permits it.
  static constexpr Duration kMaxWait = 250ms;

  void push_frame(DecodableFrame frame);
  [[nodiscard]] bool is_empty() const { return frames_.empty(); }
  /// Returns the next frame to decode.
  [[nodiscard]] std::optional<DecodableFrame> pop_frame(Timestamp now);
  /// Returns true, once until the next keyframe, if only a new keyframe would let the decoder catch up.
  [[nodiscard]] bool poll_keyframe_request(Timestamp now);

  /// Returns the frames per second that the decoder sustains, after each series of measurements.
  [[nodiscard]] std::optional<std::uint32_t> record_decode_duration(Duration duration);

 private:
  [[nodiscard]] bool is_behind(Timestamp now) const;

  std::deque<DecodableFrame> frames_;
  std::vector<Duration> decode_durations_;
  bool has_requested_keyframe_ = false;
};

}  // namespace vuora
