#pragma once

#include "core/base/bytes.h"
#include "media/libav.h"

namespace vuora {

/// Decodes H.264 with no delay beyond the stream's own.
class VideoDecoder {
 public:
  VideoDecoder();

  /// Returns the newest picture that `access_unit` completes, or null. Throws InputError if it is not valid H.264.
  [[nodiscard]] AvPointer<AVFrame> decode_picture(ByteView access_unit);
  [[nodiscard]] const AVCodecContext& get_context() const { return *codec_; }

 private:
  AvPointer<AVCodecContext> codec_;
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
};

}  // namespace vuora
