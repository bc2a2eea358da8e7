#include "media/audio_devices.h"

#include <algorithm>
#include <utility>

#include "media/session_time.h"

namespace vuora {
namespace {

constexpr std::size_t kPacketSampleSize = sizeof(std::int16_t) * kPacketSampleCount * kAudioChannelCount;
/// Covers the 37 ms of the library's repair, and some jitter.
constexpr std::uint64_t kPlayoutPacketCount = 3;
/// A longer queue comes from a burst after a stall or from the clocks' drift, and packets are then dropped.
constexpr std::uint64_t kMaxQueuedPacketCount = 8;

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

AudioRecorder::AudioRecorder(PacketHandler handle_packet) : handle_packet_(std::move(handle_packet)) {
  const SDL_AudioCallback callback = [](void* self, std::uint8_t* samples, int size) {
    static_cast<AudioRecorder*>(self)->encode_samples(
        {reinterpret_cast<std::int16_t*>(samples), size / sizeof(std::int16_t)});
  };
  device_.emplace(true, callback, this);
}

void AudioRecorder::encode_samples(SampleView samples) {
  const Timestamp capture_time = get_session_time() - kAudioPacketDuration;
  if (const ByteView packet = encoder_.encode_packet(samples); !packet.empty()) handle_packet_(packet, capture_time);
}

void AudioPlayer::play_frame(const vuora_audio_frame& frame) {
  const std::uint64_t lost_count = frame.index - std::exchange(next_index_, frame.index + 1);
  const SampleView samples = decoder_.decode_packet({frame.data, frame.size});
  const std::size_t queued_size = SDL_GetQueuedAudioSize(device_.get_id());
  if (samples.empty() || queued_size > kMaxQueuedPacketCount * kPacketSampleSize) return;
  queue_silence(queued_size == 0 ? kPlayoutPacketCount : std::min(lost_count, kPlayoutPacketCount));
  SDL_QueueAudio(device_.get_id(), samples.data(), samples.size_bytes());
}

void AudioPlayer::queue_silence(std::uint64_t packet_count) {
  const ByteVector silence(packet_count * kPacketSampleSize);
  SDL_QueueAudio(device_.get_id(), silence.data(), silence.size());
}

}  // namespace vuora
