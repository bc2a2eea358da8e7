#pragma once

// The system's default audio devices, with one Opus packet for each 20 ms.

#include <SDL.h>
#include <vuora/vuora.h>

#include <functional>
#include <optional>

#include "media/opus_codec.h"

namespace vuora {

/// An SDL device of 48 kHz stereo samples.
class AudioDevice {
 public:
  /// Throws std::runtime_error if there is no such device. `callback` may be null for playback.
  AudioDevice(bool is_capture, SDL_AudioCallback callback, void* user_data);
  AudioDevice(const AudioDevice&) = delete;
  AudioDevice& operator=(const AudioDevice&) = delete;
  ~AudioDevice() { SDL_CloseAudioDevice(id_); }

  [[nodiscard]] SDL_AudioDeviceID get_id() const { return id_; }

 private:
  SDL_AudioDeviceID id_ = 0;
};

class AudioRecorder {
 public:
  using PacketHandler = std::function<void(ByteView packet, Timestamp capture_time)>;

  /// `handle_packet` runs on the device's thread. Throws std::runtime_error if the device or the encoder is missing.
  explicit AudioRecorder(PacketHandler handle_packet);

 private:
  void encode_samples(SampleView samples);

  PacketHandler handle_packet_;
  OpusEncoder encoder_;
  std::optional<AudioDevice> device_;  // Last, so that its thread ends first.
};

/// Its constructor throws std::runtime_error if the device or the decoder is missing.
class AudioPlayer {
 public:
  /// Ignores a packet that is not Opus.
  void play_frame(const vuora_audio_frame& frame);

 private:
  void queue_silence(std::uint64_t packet_count);

  OpusDecoder decoder_;
  std::uint64_t next_index_ = 0;
  AudioDevice device_{false, nullptr, nullptr};
};

}  // namespace vuora
