#include "media/clip/access_unit_parser.h"

#include <algorithm>

namespace vuora {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kStartCode = "\0\0\1"sv;
/// H.264 has 32 SPS ids and 256 PPS ids, and HEVC has fewer.
constexpr std::size_t kMaxParameterSetCount = 288;

enum class NalKind : std::uint8_t { other, sequence_parameters, other_parameters, keyframe_slice, cra_slice };

/// The type numbers are from table 7-1 of each standard.
NalKind classify_nal_unit(VideoCodec codec, std::uint8_t header) {
  if (codec == VideoCodec::h264) {
    const int type = header & 0x1f;
    if (type == 5) return NalKind::keyframe_slice;
    if (type == 7) return NalKind::sequence_parameters;
    return type == 8 ? NalKind::other_parameters : NalKind::other;
  }
  const int type = header >> 1;
  if (type >= 16 && type <= 20) return NalKind::keyframe_slice;
  if (type == 21) return NalKind::cra_slice;
  if (type == 33) return NalKind::sequence_parameters;
  return type == 32 || type == 34 ? NalKind::other_parameters : NalKind::other;
}

/// Removes the first NAL unit from `stream` and returns it, without its start code and trailing zero bytes.
std::string_view take_nal_unit(std::string_view& stream) {
  const std::size_t start = stream.find(kStartCode);
  stream.remove_prefix(start == std::string_view::npos ? stream.size() : start + kStartCode.size());
  const std::string_view nal_unit = stream.substr(0, stream.find(kStartCode));
  stream.remove_prefix(nal_unit.size());
  return nal_unit.substr(0, nal_unit.find_last_not_of('\0') + 1);
}

}  // namespace

ClipFrame AccessUnitParser::parse_access_unit(ByteView access_unit, bool starts_stream) {
  ClipFrame frame{.payload = access_unit};
  bool has_sequence_parameters = false;
  for (std::string_view stream = view_as_text(access_unit); !stream.empty();) {
    const std::string_view nal_unit = take_nal_unit(stream);
    const NalKind kind = nal_unit.empty() ? NalKind::other : classify_nal_unit(codec_, nal_unit.front());
    if (kind == NalKind::keyframe_slice) frame.type = ClipFrameType::keyframe;
    if (kind == NalKind::cra_slice) frame.type = ClipFrameType::hevc_cra;
    if (kind == NalKind::sequence_parameters) has_sequence_parameters = true;
    if (kind == NalKind::sequence_parameters || kind == NalKind::other_parameters) store_parameter_set(nal_unit);
  }
  if (starts_stream) frame.type = ClipFrameType::keyframe;
  if (frame.type == ClipFrameType::delta || has_sequence_parameters) return frame;
  payload_.clear();
  for (const std::string& nal_unit : parameter_sets_) payload_.append(1, '\0').append(kStartCode).append(nal_unit);
  frame.payload = view_as_bytes(payload_.append(view_as_text(access_unit)));
  return frame;
}

void AccessUnitParser::store_parameter_set(std::string_view nal_unit) {
  std::erase(parameter_sets_, nal_unit);
  if (parameter_sets_.size() == kMaxParameterSetCount) parameter_sets_.erase(parameter_sets_.begin());
  parameter_sets_.emplace_back(nal_unit);
}

}  // namespace vuora
