#include "media/video_encoder.h"

#include <fmt/core.h>

#include <algorithm>

namespace vuora {
namespace {

/// x264 counts in kbit/s, and takes 0 as no limit.
constexpr std::int64_t kMinBitRate = 100'000;
constexpr std::int64_t kMaxBitRate = 25'000'000;
/// Limits how long one frame occupies the link.
constexpr Duration kRateBufferDuration = 100ms;
/// x264 fills its buffer by frames at this rate, whatever their true times.
constexpr int kNominalFrameRate = 60;
constexpr float kConstantRateFactor = 20;
/// A frame of skipped macroblocks is smaller, also at 4K. At the lowest rates it would count as limited.
constexpr std::int64_t kMaxEmptyFrameBitCount = 2'400;
/// Each thread encodes a slice, and more slices cost bytes.
constexpr int kRowsPerThread = 240;
/// x264 skips an unchanged macroblock if its quantizer is no lower than in the previous picture.
constexpr float kSkippedBlockQuantizerOffset = 51;

std::int64_t compute_bit_count(std::int64_t bit_rate, Duration duration) { return bit_rate * duration / 1s; }

}  // namespace

VideoEncoder::VideoEncoder(const AVFrame& picture, ByteVector keyframe_prefix)
    : keyframe_prefix_(std::move(keyframe_prefix)) {
  x264_param_default_preset(&parameters_, "superfast", "zerolatency");
  parameters_.i_log_level = X264_LOG_ERROR;
  parameters_.i_width = picture.width;
  parameters_.i_height = picture.height;
  parameters_.i_csp = picture.format == AV_PIX_FMT_YUV444P ? X264_CSP_I444 : X264_CSP_I420;
  parameters_.i_threads = std::clamp(picture.height / kRowsPerThread, 1, av_cpu_count());
  parameters_.i_fps_num = kNominalFrameRate;
  parameters_.i_keyint_max = X264_KEYINT_MAX_INFINITE;
  parameters_.i_scenecut_threshold = 0;
  parameters_.analyse.b_mb_info = 1;
  parameters_.analyse.i_weighted_pred = X264_WEIGHTP_NONE;  // It would make x264 analyze unchanged macroblocks.
  parameters_.rc.f_rf_constant = kConstantRateFactor;
  parameters_.vui.i_colmatrix = AVCOL_SPC_SMPTE170M;  // libyuv's matrix. Without the tag, a player has to guess.
  // Chromium ignores the matrix unless these two are set too.
  parameters_.vui.i_colorprim = AVCOL_PRI_BT709;
  parameters_.vui.i_transfer = AVCOL_TRC_IEC61966_2_1;
  parameters_.rc.i_vbv_max_bitrate = kMaxBitRate / 1000;
  parameters_.rc.i_vbv_buffer_size = static_cast<int>(compute_bit_count(kMaxBitRate, kRateBufferDuration) / 1000);
  encoder_.reset(x264_encoder_open(&parameters_));
  if (!encoder_)
    throw std::runtime_error(fmt::format("x264 cannot encode {}x{} pixels", picture.width, picture.height));
  x264_encoder_parameters(encoder_.get(), &parameters_);
}

EncodedPicture VideoEncoder::encode_picture(const AVFrame& picture, const PictureRequest& request) {
  const std::int64_t earned_bit_count = limit_rate(request);
  x264_picture_t input;
  x264_picture_init(&input);
  input.i_type = request.keyframe_budget ? X264_TYPE_IDR : X264_TYPE_AUTO;
  input.i_pts = picture_count_++;
  input.img = {.i_csp = parameters_.i_csp,
               .i_plane = 3,
               .i_stride = {picture.linesize[0], picture.linesize[1], picture.linesize[2]},
               .plane = {picture.data[0], picture.data[1], picture.data[2]}};
  if (request.changed_blocks != nullptr && !request.keyframe_budget) mark_blocks(request, input);
  x264_picture_t output;
  x264_nal_t* units = nullptr;
  int unit_count = 0;
  if (x264_encoder_encode(encoder_.get(), &units, &unit_count, &input, &output) <= 0) {
    throw std::runtime_error("x264 cannot encode a picture");
  }
  const bool is_keyframe = output.b_keyframe != 0;
  payload_.assign(keyframe_prefix_.begin(), is_keyframe ? keyframe_prefix_.end() : keyframe_prefix_.begin());
  for (const x264_nal_t& unit : std::span(units, unit_count)) {
    // x264's own SEI message lists its options in 700 bytes.
    if (unit.i_type != NAL_SEI) payload_.insert(payload_.end(), unit.p_payload, unit.p_payload + unit.i_payload);
  }
  const std::int64_t nominal_bit_count = std::clamp(request.max_bit_rate, kMinBitRate, kMaxBitRate) / kNominalFrameRate;
  return {.payload = payload_,
          .is_keyframe = is_keyframe,
          .is_rate_limited =
              is_keyframe || std::ssize(payload_) * 8 >
                                 std::max(std::min(earned_bit_count, nominal_bit_count) / 2, kMaxEmptyFrameBitCount)};
}

/// No frame exceeds the buffer. After each frame, x264 adds one nominal frame's part of the maximum rate to it, so that
/// rate is scaled by the time since the previous picture.
std::int64_t VideoEncoder::limit_rate(const PictureRequest& request) {
  const std::int64_t bit_rate = std::clamp(request.max_bit_rate, kMinBitRate, kMaxBitRate);
  const Duration interval =
      previous_capture_time_ ? request.capture_time - *previous_capture_time_ : kRateBufferDuration;
  previous_capture_time_ = request.capture_time;
  std::int64_t buffer_bit_count = compute_bit_count(bit_rate, kRateBufferDuration);
  if (request.max_frame_size > 0)
    buffer_bit_count = std::min<std::int64_t>(buffer_bit_count, static_cast<std::int64_t>(request.max_frame_size * 8));
  if (request.keyframe_budget) buffer_bit_count = static_cast<std::int64_t>(*request.keyframe_budget * 8);
  const std::int64_t earned_bit_count =
      std::min(compute_bit_count(bit_rate, std::clamp<Duration>(interval, 1ms, kRateBufferDuration)), buffer_bit_count);
  parameters_.rc.i_vbv_buffer_size = std::max(static_cast<int>(buffer_bit_count / 1000), 1);
  parameters_.rc.i_vbv_max_bitrate = std::max(static_cast<int>(earned_bit_count * kNominalFrameRate / 1000), 1);
  if (x264_encoder_reconfig(encoder_.get(), &parameters_) < 0) throw std::runtime_error("x264 cannot change its rate");
  return earned_bit_count;
}

void VideoEncoder::mark_blocks(const PictureRequest& request, x264_picture_t& input) {
  block_flags_.clear();
  quantizer_offsets_.clear();
  for (const bool has_changed : *request.changed_blocks) {
    block_flags_.push_back(has_changed ? 0 : X264_MBINFO_CONSTANT);
    quantizer_offsets_.push_back(has_changed ? 0 : kSkippedBlockQuantizerOffset);
  }
  input.prop.mb_info = block_flags_.data();
  if (!request.refines_picture) input.prop.quant_offsets = quantizer_offsets_.data();
}

}  // namespace vuora
