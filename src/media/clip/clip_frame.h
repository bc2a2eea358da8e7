#pragma once

// Frames of recorded video, and the rule by which a recording answers keyframe grants. No media library is needed.

#include "core/base/bytes.h"
#include "core/base/enum.h"
#include "core/base/time.h"

namespace vuora {

/// `hevc_cra` is an open-GOP keyframe: some frames after it are predicted from frames before it.
VUORA_ENUM(ClipFrameType, delta, keyframe, hevc_cra);

/// One access unit in Annex B format. A frame file is a sequence of these, encoded by protocol/codec.h.
struct ClipFrame {
  Duration interval{};  // From the previous frame, in decoding order.
  ClipFrameType type = ClipFrameType::delta;
  ByteView payload;
};

/// Returns the frames of a frame file, which point into `content`. Throws InputError if it is damaged.
[[nodiscard]] std::vector<ClipFrame> parse_frame_file(ByteView content);

/// Turns an `hevc_cra` frame into a keyframe, stored in `storage`, by making the decoder discard the frames that depend
/// on earlier ones. Returns any other frame unchanged. Use it only to answer a grant.
[[nodiscard]] ClipFrame convert_to_keyframe(const ClipFrame& frame, ByteVector& storage);

}  // namespace vuora
