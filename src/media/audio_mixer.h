#pragma once

#include <array>
#include <deque>
#include <optional>

#include "core/base/enum.h"
#include "media/opus_codec.h"

namespace vuora {

VUORA_ENUM(AudioSource, desktop, user);

struct AudioPacket {
  AudioSource source = AudioSource::desktop;
  std::uint64_t index = 0;
  Timestamp capture_time;
  ByteVector payload;
};

/// Mixes both directions of a call into one Opus stream without gaps, since players play one track. Sans-I/O.
class AudioMixer {
 public:
  explicit AudioMixer(Timestamp start_time) : next_time_(start_time) {}

  /// Ignores what is not Opus, and the samples from before get_next_time.
  void add_packet(const AudioPacket& packet);
  /// Returns the capture time of the next packet.
  [[nodiscard]] Timestamp get_next_time() const { return next_time_; }
  /// Returns the next packet, which is silent where nothing was added. It is valid until the next call.
  [[nodiscard]] ByteView encode_packet();
  [[nodiscard]] const AVCodecContext& get_context() const { return encoder_.get_context(); }

 private:
  struct Source {
    OpusDecoder decoder;
    std::uint64_t next_index = 0;
    Timestamp next_time;
  };

  std::array<Source, kEnumSize<AudioSource>> sources_;
  OpusEncoder encoder_;
  Timestamp next_time_;
  std::deque<std::int32_t> samples_;  // From `next_time_` on.
};

}  // namespace vuora
