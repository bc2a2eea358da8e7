#include "media/audio_mixer.h"

namespace vuora {
namespace {

/// Capture times have jitter, which would leave clicks between packets. A larger error is a pause or the clocks' drift.
constexpr Duration kMaxCaptureJitter = 60ms;
/// Bounds the memory that a false capture time or index can take.
constexpr Duration kMaxMixedDuration = 10min;

}  // namespace

void AudioMixer::add_packet(const AudioPacket& packet) {
  Source& source = sources_.at(static_cast<std::size_t>(packet.source));
  const SampleView samples = source.decoder.decode_packet(packet.payload);
  const auto lost_count = static_cast<std::int64_t>(
      std::min<std::uint64_t>(packet.index - source.next_index, kMaxMixedDuration / kAudioPacketDuration));
  Timestamp time = source.next_time + (lost_count * kAudioPacketDuration);
  if (abs(time - packet.capture_time) > kMaxCaptureJitter) time = packet.capture_time;
  source.next_index = packet.index + 1;
  source.next_time = time + (Duration{1s} * std::ssize(samples) / (kAudioSampleRate * kAudioChannelCount));
  if (abs(time - next_time_) > kMaxMixedDuration) return;
  std::int64_t position =
      av_rescale((time - next_time_).count(), kAudioSampleRate, Duration::period::den) * kAudioChannelCount;
  samples_.resize(std::max(std::ssize(samples_), position + std::ssize(samples)));
  for (const std::int16_t sample : samples) {
    if (position >= 0) samples_[position] += sample;
    ++position;
  }
}

ByteView AudioMixer::encode_packet() {
  std::array<std::int16_t, std::size_t{kPacketSampleCount} * kAudioChannelCount> samples{};
  for (std::int16_t& sample : samples) {
    if (samples_.empty()) break;
    sample = static_cast<std::int16_t>(std::clamp<std::int32_t>(samples_.front(), INT16_MIN, INT16_MAX));
    samples_.pop_front();
  }
  next_time_ += kAudioPacketDuration;
  return encoder_.encode_packet(samples);
}

}  // namespace vuora
