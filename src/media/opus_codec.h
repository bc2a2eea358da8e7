#pragma once

#include <span>

#include "core/base/time.h"
#include "media/libav.h"

namespace vuora {

inline constexpr int kAudioSampleRate = 48'000;
inline constexpr int kAudioChannelCount = 2;
inline constexpr Duration kAudioPacketDuration = 20ms;
/// For each channel.
inline constexpr int kPacketSampleCount = 960;

/// The channels are interleaved.
using SampleView = std::span<const std::int16_t>;

class OpusEncoder {
 public:
  /// Throws std::runtime_error if libavcodec lacks libopus.
  OpusEncoder();

  /// The result is valid until the next call, and empty unless `samples` has the length of one packet.
  [[nodiscard]] ByteView encode_packet(SampleView samples);
  [[nodiscard]] const AVCodecContext& get_context() const { return *codec_; }

 private:
  AvPointer<AVCodecContext> codec_;
  AvPointer<AVFrame> frame_{check_allocation(av_frame_alloc())};
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
};

class OpusDecoder {
 public:
  /// Throws std::runtime_error if libavcodec lacks libopus.
  OpusDecoder();

  /// The result is valid until the next call, and empty unless `packet` is Opus.
  [[nodiscard]] SampleView decode_packet(ByteView packet);

 private:
  AvPointer<AVCodecContext> codec_;
  AvPointer<AVFrame> frame_{check_allocation(av_frame_alloc())};
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
};

}  // namespace vuora
