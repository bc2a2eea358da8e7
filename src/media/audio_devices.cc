#include "media/audio_devices.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "media/media_session.h"

namespace vuora {
namespace {

constexpr int kAudioSampleRate = 48'000;
constexpr int kAudioChannelCount = 2;
constexpr Duration kAudioPacketDuration = 20ms;
constexpr int kPacketSampleCount = 960;
constexpr std::size_t kPacketSampleSize = sizeof(std::int16_t) * kPacketSampleCount * kAudioChannelCount;
constexpr std::int64_t kOpusBitRate = 64'000;
/// Covers the 37 ms of the library's repair, and some jitter.
constexpr std::uint64_t kPlayoutPacketCount = 3;
/// A longer queue comes from a burst after a stall or from the clocks' drift, and packets are then dropped.
constexpr std::uint64_t kMaxQueuedPacketCount = 8;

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

AudioDevice::AudioDevice(bool is_capture, SDL_AudioCallback callback, void* user_data) {
  SDL_SetHint(SDL_HINT_NO_SIGNAL_HANDLERS, "1");
  const SDL_AudioSpec format{.freq = kAudioSampleRate,
                             .format = AUDIO_S16SYS,
                             .channels = kAudioChannelCount,
                             .samples = kPacketSampleCount,
                             .callback = callback,
                             .userdata = user_data};
  if (SDL_InitSubSystem(SDL_INIT_AUDIO) == 0)
    id_ = SDL_OpenAudioDevice(nullptr, is_capture ? 1 : 0, &format, nullptr, 0);
  if (id_ == 0) {
    throw std::runtime_error(std::string("cannot open the audio ") + (is_capture ? "input: " : "output: ") +
                             SDL_GetError());
  }
  SDL_PauseAudioDevice(id_, 0);
}

AudioRecorder::AudioRecorder(PacketHandler handle_packet)
    : handle_packet_(std::move(handle_packet)), codec_(open_opus_codec(avcodec_find_encoder_by_name("libopus"))) {
  frame_->format = codec_->sample_fmt;
  frame_->nb_samples = kPacketSampleCount;
  frame_->pts = 0;
  av_channel_layout_default(&frame_->ch_layout, kAudioChannelCount);
  check_av_call(av_frame_get_buffer(frame_.get(), 0), "cannot allocate audio samples");
  const SDL_AudioCallback callback = [](void* self, std::uint8_t* samples, int size) {
    static_cast<AudioRecorder*>(self)->encode_samples({samples, static_cast<std::size_t>(size)});
  };
  device_.emplace(true, callback, this);
}

void AudioRecorder::encode_samples(ByteView samples) {
  const Timestamp capture_time = get_session_time() - kAudioPacketDuration;
  if (samples.size() != kPacketSampleSize || av_frame_make_writable(frame_.get()) < 0) return;
  std::ranges::copy(samples, frame_->data[0]);
  frame_->pts += kPacketSampleCount;
  if (avcodec_send_frame(codec_.get(), frame_.get()) < 0) return;
  while (avcodec_receive_packet(codec_.get(), packet_.get()) == 0) {
    handle_packet_({packet_->data, static_cast<std::size_t>(packet_->size)}, capture_time);
  }
}

AudioPlayer::AudioPlayer() : codec_(open_opus_codec(avcodec_find_decoder_by_name("libopus"))) {}

void AudioPlayer::play_frame(const vuora_audio_frame& frame) {
  const std::uint64_t lost_count = frame.index - std::exchange(next_index_, frame.index + 1);
  av_packet_unref(packet_.get());
  if (frame.size == 0 || av_new_packet(packet_.get(), static_cast<int>(frame.size)) < 0) return;
  std::memcpy(packet_->data, frame.data, frame.size);
  if (avcodec_send_packet(codec_.get(), packet_.get()) < 0) return;
  while (avcodec_receive_frame(codec_.get(), frame_.get()) == 0) {
    const std::size_t queued_size = SDL_GetQueuedAudioSize(device_.get_id());
    if (queued_size > kMaxQueuedPacketCount * kPacketSampleSize) continue;
    queue_silence(queued_size == 0 ? kPlayoutPacketCount : std::min(lost_count, kPlayoutPacketCount));
    SDL_QueueAudio(device_.get_id(), frame_->data[0], frame_->nb_samples * kPacketSampleSize / kPacketSampleCount);
  }
}

void AudioPlayer::queue_silence(std::uint64_t packet_count) {
  const ByteVector silence(packet_count * kPacketSampleSize);
  SDL_QueueAudio(device_.get_id(), silence.data(), silence.size());
}

}  // namespace vuora
