#include "media/video_decoder.h"

#include "core/base/error.h"
#include "media/monitor_arrangement.h"

namespace vuora {

constexpr const char* kDecodingError = "cannot decode the stream as H.264";

VideoDecoder::VideoDecoder()
    : codec_(check_allocation(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)))) {
  codec_->thread_type = FF_THREAD_SLICE;  // Frame threads would add a frame of delay each.
  codec_->thread_count = 0;
  codec_->max_pixels = std::int64_t{kMaxPictureWidth} * kMaxPictureHeight;  // By default, a stream can claim gigabytes.
  check_av_call(avcodec_open2(codec_.get(), nullptr, nullptr), "cannot open the H.264 decoder");
}

AvPointer<AVFrame> VideoDecoder::decode_picture(ByteView access_unit) {
  copy_to_packet(access_unit, *packet_);
  check_av_call<InputError>(avcodec_send_packet(codec_.get(), packet_.get()), kDecodingError);
  AvPointer<AVFrame> newest_picture;
  while (true) {
    AvPointer<AVFrame> picture(check_allocation(av_frame_alloc()));
    const int result = avcodec_receive_frame(codec_.get(), picture.get());
    if (result == AVERROR(EAGAIN)) return newest_picture;
    check_av_call<InputError>(result, kDecodingError);
    newest_picture = std::move(picture);
  }
}

}  // namespace vuora
