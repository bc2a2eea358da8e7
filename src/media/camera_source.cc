#include "media/camera_source.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "media/session_time.h"

namespace vuora {
namespace {

constexpr std::int64_t kMaxCameraBitRate = 2'500'000;
/// A picture whose time is further from the clock's, in either direction, moves the schedule.
constexpr Duration kMaxCameraScheduleError = 1s;

}  // namespace

CameraSource::CameraSource(const std::string& path) : input_(path) {
  const AVCodecParameters& parameters = *input_.get_stream().codecpar;
  const AVCodec* codec = avcodec_find_decoder(parameters.codec_id);
  decoder_.reset(check_allocation(avcodec_alloc_context3(codec)));
  check_av_call(avcodec_parameters_to_context(decoder_.get(), &parameters), input_.get_error_prefix());
  check_av_call<InputError>(avcodec_open2(decoder_.get(), codec, nullptr), input_.get_error_prefix());
}

void CameraSource::start_sending(vuora_session* session) {
  thread_ = std::jthread([this, session](const std::stop_token& stop_token) {
    try {
      send_pictures(stop_token, session);
    } catch (const std::exception& error) {
      fmt::print(stderr, "vuora-media: the camera has stopped: {}\n", error.what());
    }
  });
}

void CameraSource::send_pictures(const std::stop_token& stop_token, vuora_session* session) {
  const std::jthread interrupter = input_.interrupt_when([&] { return stop_token.stop_requested(); });
  const AvPointer<AVPacket> packet(check_allocation(av_packet_alloc()));
  const AvPointer<AVFrame> frame(check_allocation(av_frame_alloc()));
  std::optional<Timestamp> start_time;
  while (input_.read_packet(*packet)) {
    if (avcodec_send_packet(decoder_.get(), packet.get()) < 0) continue;  // Cameras produce some damaged pictures.
    while (avcodec_receive_frame(decoder_.get(), frame.get()) == 0) {
      const std::int64_t ticks = frame->best_effort_timestamp != AV_NOPTS_VALUE ? frame->best_effort_timestamp : 0;
      const Duration offset{av_rescale_q(ticks, input_.get_stream().time_base, {1, Duration::period::den})};
      const Timestamp now = get_session_time();
      if (!start_time || abs(*start_time + offset - now) > kMaxCameraScheduleError) start_time = now - offset;
      std::this_thread::sleep_for(*start_time + offset - now);
      send_picture(*frame, session);
    }
  }
}

void CameraSource::send_picture(const AVFrame& source, vuora_session* session) {
  const Timestamp capture_time = get_session_time();
  vuora_camera_target target{.struct_size = sizeof(vuora_camera_target)};
  if (vuora_get_camera_target(session, &target) != VUORA_OK || target.bits_per_second == 0) return;
  if (!picture_) {
    picture_ = allocate_picture(source.width & ~1, source.height & ~1, AV_PIX_FMT_YUV420P);
    encoder_.emplace(*picture_);
  }
  scaler_.reset(check_allocation(sws_getCachedContext(
      scaler_.release(), source.width, source.height, static_cast<AVPixelFormat>(source.format), picture_->width,
      picture_->height, AV_PIX_FMT_YUV420P, SWS_BILINEAR, nullptr, nullptr, nullptr)));
  sws_scale(scaler_.get(), source.data, source.linesize, 0, source.height, picture_->data, picture_->linesize);
  const EncodedPicture encoded = encoder_.value().encode_picture(
      *picture_,
      {.capture_time = capture_time,
       .max_bit_rate = std::min(static_cast<std::int64_t>(target.bits_per_second), kMaxCameraBitRate),
       .keyframe_budget = target.keyframe_budget > 0 ? std::optional(target.keyframe_budget) : std::nullopt});
  const vuora_frame frame{.data = encoded.payload.data(),
                          .size = encoded.payload.size(),
                          .capture_time_ns = capture_time.time_since_epoch().count(),
                          .is_keyframe = encoded.is_keyframe};
  if (vuora_submit_camera_frame(session, &frame, nullptr) == VUORA_ERROR_INVALID_ARGUMENT) {
    throw std::runtime_error(vuora_get_last_error());
  }
}

}  // namespace vuora
