#pragma once

#include <string>

#include "media/clip/clip_frame.h"

namespace vuora {

VUORA_ENUM(VideoCodec, h264, hevc);

/// Classifies the access units of one stream, and makes each keyframe decodable by a client that joins there.
class AccessUnitParser {
 public:
  explicit AccessUnitParser(VideoCodec codec) : codec_(codec) {}

  /// The result has no interval. Its payload is valid until the next call, and while `access_unit` is.
  /// With `starts_stream` it is a keyframe whatever its picture type, as the first picture of an open GOP must be.
  [[nodiscard]] ClipFrame parse_access_unit(ByteView access_unit, bool starts_stream = false);

 private:
  void store_parameter_set(std::string_view nal_unit);

  VideoCodec codec_;
  std::vector<std::string> parameter_sets_;  // Oldest first, so that the newest set of each id takes effect.
  std::string payload_;
};

}  // namespace vuora
