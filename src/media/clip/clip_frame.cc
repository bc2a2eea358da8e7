#include "media/clip/clip_frame.h"

#include "core/base/error.h"
#include "core/protocol/codec.h"

namespace vuora {

std::vector<ClipFrame> parse_frame_file(ByteView content) {
  std::vector<ClipFrame> frames;
  for (Decoder decoder(content); !decoder.get_remaining_bytes().empty();) {
    const std::optional<ClipFrame> frame = decoder.decode_value<ClipFrame>();
    if (!frame) throw InputError("the frame file is damaged at frame " + std::to_string(frames.size()));
    frames.push_back(*frame);
  }
  return frames;
}

ClipFrame convert_to_keyframe(const ClipFrame& frame, ByteVector& storage) {
  static constexpr std::array<std::uint8_t, 6> kHevcEndOfSequence{0, 0, 0, 1, 36 << 1, 1};
  if (frame.type != ClipFrameType::hevc_cra) return frame;
  storage.assign(kHevcEndOfSequence.begin(), kHevcEndOfSequence.end());
  storage.insert(storage.end(), frame.payload.begin(), frame.payload.end());
  return {.interval = frame.interval, .type = ClipFrameType::keyframe, .payload = storage};
}

}  // namespace vuora
