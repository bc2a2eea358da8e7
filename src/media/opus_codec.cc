#include "media/opus_codec.h"

#include <cstring>

namespace vuora {
namespace {

constexpr std::int64_t kOpusBitRate = 64'000;

AvPointer<AVCodecContext> open_opus_codec(const AVCodec* codec) {
  if (codec == nullptr) throw std::runtime_error("libavcodec has no libopus");
  AvPointer<AVCodecContext> context(check_allocation(avcodec_alloc_context3(codec)));
  context->sample_rate = kAudioSampleRate;
  context->request_sample_fmt = context->sample_fmt = AV_SAMPLE_FMT_S16;
  context->bit_rate = kOpusBitRate;
  av_channel_layout_default(&context->ch_layout, kAudioChannelCount);
  check_av_call(avcodec_open2(context.get(), codec, nullptr), "cannot open libopus");
  return context;
}

}  // namespace

OpusEncoder::OpusEncoder() : codec_(open_opus_codec(avcodec_find_encoder_by_name("libopus"))) {
  frame_->format = codec_->sample_fmt;
  frame_->nb_samples = kPacketSampleCount;
  frame_->pts = 0;
  av_channel_layout_default(&frame_->ch_layout, kAudioChannelCount);
  check_av_call(av_frame_get_buffer(frame_.get(), 0), "cannot allocate audio samples");
}

ByteView OpusEncoder::encode_packet(SampleView samples) {
  if (samples.size() != std::size_t{kPacketSampleCount} * kAudioChannelCount) return {};
  if (av_frame_make_writable(frame_.get()) < 0) return {};
  std::memcpy(frame_->data[0], samples.data(), samples.size_bytes());
  frame_->pts += kPacketSampleCount;
  if (avcodec_send_frame(codec_.get(), frame_.get()) < 0) return {};
  if (avcodec_receive_packet(codec_.get(), packet_.get()) < 0) return {};
  return {packet_->data, static_cast<std::size_t>(packet_->size)};
}

OpusDecoder::OpusDecoder() : codec_(open_opus_codec(avcodec_find_decoder_by_name("libopus"))) {}

SampleView OpusDecoder::decode_packet(ByteView packet) {
  if (packet.empty()) return {};
  copy_to_packet(packet, *packet_);
  if (avcodec_send_packet(codec_.get(), packet_.get()) < 0) return {};
  if (avcodec_receive_frame(codec_.get(), frame_.get()) < 0) return {};
  return {reinterpret_cast<std::int16_t*>(frame_->data[0]),
          static_cast<std::size_t>(frame_->nb_samples) * kAudioChannelCount};
}

}  // namespace vuora
