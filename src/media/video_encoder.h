#pragma once

#include <cstdint>
// x264.h needs the integer types first.
#include <x264.h>

#include <optional>

#include "core/base/time.h"
#include "media/libav.h"

namespace vuora {

struct PictureRequest {
  Timestamp capture_time;
  std::int64_t max_bit_rate = 0;
  /// Unless 0, a delta frame has at most about this many bytes.
  std::size_t max_frame_size = 0;
  /// If set, the result is a keyframe of at most about this many bytes.
  std::optional<std::size_t> keyframe_budget;
  /// Row by row, whether each macroblock differs from the previous picture's. If null, all may.
  const std::vector<bool>* changed_blocks = nullptr;
  /// Whether the other macroblocks may take bytes to become sharper.
  bool refines_picture = true;
};

struct EncodedPicture {
  ByteView payload;  // Valid until the next call of the encoder.
  bool is_keyframe = false;
  bool is_rate_limited = false;  // It is a keyframe, or has used much of its part of the rate.
};

/// Encodes H.264 with x264, with no delay and no keyframe that was not requested, except the first picture.
class VideoEncoder {
 public:
  /// Takes the size and the format from `picture`, which has even sizes and is YUV420P or YUV444P in BT.601.
  /// Each keyframe starts with `keyframe_prefix`.
  explicit VideoEncoder(const AVFrame& picture, ByteVector keyframe_prefix = {});

  /// Pictures may come at any intervals.
  [[nodiscard]] EncodedPicture encode_picture(const AVFrame& picture, const PictureRequest& request);

 private:
  /// Returns the bits that the time since the previous picture has earned.
  std::int64_t limit_rate(const PictureRequest& request);
  void mark_blocks(const PictureRequest& request, x264_picture_t& input);

  x264_param_t parameters_{};
  std::unique_ptr<x264_t, void (*)(x264_t*)> encoder_{nullptr, x264_encoder_close};
  ByteVector keyframe_prefix_;
  ByteVector payload_;
  std::vector<std::uint8_t> block_flags_;
  std::vector<float> quantizer_offsets_;
  std::optional<Timestamp> previous_capture_time_;
  std::int64_t picture_count_ = 0;
};

}  // namespace vuora
