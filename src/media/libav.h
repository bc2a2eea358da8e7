#pragma once

// Ownership and error handling for FFmpeg's libraries.

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavcodec/bsf.h>
#include <libavformat/avformat.h>
#include <libavutil/cpu.h>
#include <libavutil/opt.h>
#include <libswscale/swscale.h>
}

#include <algorithm>
#include <array>
#include <memory>
#include <stdexcept>
#include <string>

#include "core/base/bytes.h"

namespace vuora {

struct AvDeleter {
  void operator()(AVBSFContext* filter) const { av_bsf_free(&filter); }
  void operator()(AVCodecContext* codec) const { avcodec_free_context(&codec); }
  void operator()(AVFormatContext* format) const { avformat_close_input(&format); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(SwsContext* scaler) const { sws_freeContext(scaler); }
};

template <typename Object>
using AvPointer = std::unique_ptr<Object, AvDeleter>;

/// Returns `result`. Throws `Error` with `message` and the cause if it is negative.
template <typename Error = std::runtime_error>
int check_av_call(int result, const std::string& message) {
  if (result >= 0) return result;
  std::array<char, AV_ERROR_MAX_STRING_SIZE> cause{};
  throw Error(message + ": " + av_make_error_string(cause.data(), cause.size(), result));
}

/// Returns `object`. Throws std::bad_alloc if it is null.
template <typename Object>
Object* check_allocation(Object* object) {
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

[[nodiscard]] inline AvPointer<AVFrame> allocate_picture(int width, int height, AVPixelFormat format) {
  AvPointer<AVFrame> picture(check_allocation(av_frame_alloc()));
  picture->width = width;
  picture->height = height;
  picture->format = format;
  check_av_call(av_frame_get_buffer(picture.get(), 0), "cannot allocate a picture");
  return picture;
}

/// Replaces the content of `packet`, and adds the padding that decoders need.
inline void copy_to_packet(ByteView bytes, AVPacket& packet) {
  av_packet_unref(&packet);
  check_av_call(av_new_packet(&packet, static_cast<int>(bytes.size())), "cannot allocate a packet");
  std::ranges::copy(bytes, packet.data);
}

}  // namespace vuora
