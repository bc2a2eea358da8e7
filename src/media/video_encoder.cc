#include "media/video_encoder.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr const char* kEncoderOptions =
    "preset=superfast,tune=zerolatency,crf=20,forced-idr=1,x264-params=keyint=infinite:scenecut=0";
/// x264 counts in kbit/s, and takes 0 as no limit.
constexpr std::int64_t kMinBitRate = 100'000;
constexpr std::int64_t kMaxBitRate = 25'000'000;
/// The rate control buffer holds 100 ms, which limits how long one frame occupies the link.
constexpr std::int64_t kBuffersPerSecond = 10;

}  // namespace

VideoEncoder::VideoEncoder(int width, int height, int frame_rate) {
  const AVCodec* encoder = avcodec_find_encoder_by_name("libx264");
  if (encoder == nullptr) throw std::runtime_error("libavcodec has no libx264 encoder");
  codec_.reset(check_allocation(avcodec_alloc_context3(encoder)));
  frame_->width = codec_->width = width & ~1;
  frame_->height = codec_->height = height & ~1;
  frame_->format = codec_->pix_fmt = AV_PIX_FMT_YUV420P;
  codec_->colorspace = AVCOL_SPC_SMPTE170M;  // libswscale's default matrix. Without the tag, a player has to guess.
  // Chromium ignores the matrix unless these two are set too.
  codec_->color_primaries = AVCOL_PRI_BT709;
  codec_->color_trc = AVCOL_TRC_IEC61966_2_1;
  frame_->pts = 0;
  codec_->time_base = {1, frame_rate};
  codec_->framerate = {frame_rate, 1};
  limit_rate(kMaxBitRate, std::nullopt);
  check_av_call(av_set_options_string(codec_->priv_data, kEncoderOptions, "=", ","), "cannot configure libx264");
  check_av_call(avcodec_open2(codec_.get(), encoder, nullptr), "cannot open libx264");
  check_av_call(av_frame_get_buffer(frame_.get(), 0), "cannot allocate a picture");
  scaler_.reset(
      check_allocation(sws_getContext(codec_->width, codec_->height, AV_PIX_FMT_BGR0, codec_->width, codec_->height,
                                      codec_->pix_fmt, SWS_BILINEAR, nullptr, nullptr, nullptr)));
}

EncodedPicture VideoEncoder::encode_picture(const std::uint8_t* pixels, int row_size, std::int64_t max_bit_rate,
                                            std::optional<std::size_t> keyframe_budget) {
  limit_rate(max_bit_rate, keyframe_budget);
  check_av_call(av_frame_make_writable(frame_.get()), "cannot allocate a picture");
  sws_scale(scaler_.get(), std::array<const std::uint8_t*, 4>{pixels}.data(), std::array<int, 4>{row_size}.data(), 0,
            frame_->height, frame_->data, frame_->linesize);
  frame_->pict_type = keyframe_budget ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  check_av_call(avcodec_send_frame(codec_.get(), frame_.get()), "cannot encode a picture");
  check_av_call(avcodec_receive_packet(codec_.get(), packet_.get()), "cannot encode a picture");
  ++frame_->pts;
  const bool is_keyframe = (packet_->flags & AV_PKT_FLAG_KEY) != 0;
  const std::int64_t frame_bit_count = codec_->rc_max_rate / codec_->framerate.num;
  return {.payload = {packet_->data, static_cast<std::size_t>(packet_->size)},
          .is_keyframe = is_keyframe,
          .is_rate_limited = is_keyframe || std::int64_t{packet_->size} * 8 > frame_bit_count / 2};
}

/// libavcodec passes changed limits to x264 with the next picture. No frame exceeds the buffer, but x264 enlarges a
/// buffer that is smaller than one frame at the maximum rate.
void VideoEncoder::limit_rate(std::int64_t max_bit_rate, std::optional<std::size_t> keyframe_budget) {
  const std::int64_t bit_rate = std::clamp(max_bit_rate, kMinBitRate, kMaxBitRate);
  const std::int64_t buffer_bits =
      keyframe_budget ? static_cast<std::int64_t>(*keyframe_budget * 8) : bit_rate / kBuffersPerSecond;
  codec_->rc_buffer_size = static_cast<int>(buffer_bits);
  codec_->rc_max_rate = std::min(bit_rate, buffer_bits * codec_->framerate.num);
}

}  // namespace vuora
