#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "media/libav.h"

namespace vuora {

struct EncodedPicture {
  ByteView payload;  // Valid until the next call of the encoder.
  bool is_keyframe = false;
  bool is_rate_limited = false;  // It is a keyframe, or has used much of one frame's part of the rate.
};

/// Encodes H.264 with x264, with no delay and no keyframe that was not requested.
class VideoEncoder {
 public:
  /// An odd `width` or `height` loses its last pixel.
  VideoEncoder(int width, int height, int frame_rate);

  /// `pixels` has rows of `row_size` bytes in BGRX order. If `keyframe_budget` is set, the result is a keyframe of at
  /// most about that many bytes.
  [[nodiscard]] EncodedPicture encode_picture(const std::uint8_t* pixels, int row_size, std::int64_t max_bit_rate,
                                              std::optional<std::size_t> keyframe_budget);

 private:
  void limit_rate(std::int64_t max_bit_rate, std::optional<std::size_t> keyframe_budget);

  AvPointer<AVCodecContext> codec_;
  AvPointer<SwsContext> scaler_;
  AvPointer<AVFrame> frame_{check_allocation(av_frame_alloc())};
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
};

}  // namespace vuora
