#pragma once

#include <vuora/vuora.h>

#include "media/video_encoder.h"
#include "media/video_input.h"

namespace vuora {

/// Sends the pictures of a file or pipe as the session's camera, in real time, on a thread of its own.
class CameraSource {
 public:
  /// Throws InputError.
  explicit CameraSource(const std::string& path);

  /// `session` must outlive this object.
  void start_sending(vuora_session* session);

 private:
  void send_pictures(const std::stop_token& stop_token, vuora_session* session);
  void send_picture(const AVFrame& source, vuora_session* session);

  VideoInput input_;
  AvPointer<AVCodecContext> decoder_;
  AvPointer<SwsContext> scaler_;
  AvPointer<AVFrame> picture_;
  std::optional<VideoEncoder> encoder_;
  std::jthread thread_;
};

}  // namespace vuora
