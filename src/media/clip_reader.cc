#include "media/clip_reader.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace vuora {
namespace {

/// A longer step between timestamps is a discontinuity, not a pause.
constexpr Duration kMaxFrameInterval = 10s;

}  // namespace

ClipReader::ClipReader(const std::string& path) : input_(path) { open_filter(); }

void ClipReader::open_filter() {
  const std::string codec_name = avcodec_get_name(stream_->codecpar->codec_id);
  const std::optional<VideoCodec> codec = parse_enum<VideoCodec>(codec_name);
  if (!codec) throw InputError(error_prefix_ + ": the codec must be h264 or hevc, got " + codec_name);
  if (!parser_) parser_.emplace(*codec);
  has_new_parameter_sets_ = true;
  AVBSFContext* filter = nullptr;
  check_av_call(av_bsf_list_parse_str((codec_name + "_mp4toannexb").c_str(), &filter), error_prefix_);
  filter_.reset(filter);
  check_av_call(avcodec_parameters_copy(filter->par_in, stream_->codecpar), error_prefix_);
  check_av_call<InputError>(av_bsf_init(filter), error_prefix_);
  // A container stores the parameter sets in its header, and the filter inserts them only before an IDR picture.
  const AVCodecParameters& parameters = *filter->par_out;
  std::ignore = parser_->parse_access_unit({parameters.extradata, static_cast<std::size_t>(parameters.extradata_size)});
}

/// The filter of FFmpeg 5.1 ignores the parameter sets that a container attaches to a packet.
void ClipReader::apply_new_parameter_sets() {
  std::size_t size = 0;
  const std::uint8_t* data = av_packet_get_side_data(packet_.get(), AV_PKT_DATA_NEW_EXTRADATA, &size);
  AVCodecParameters& parameters = *stream_->codecpar;
  if (size == 0 ||
      std::ranges::equal(ByteView(data, size), ByteView(parameters.extradata, parameters.extradata_size))) {
    return;
  }
  av_freep(static_cast<void*>(&parameters.extradata));
  parameters.extradata = static_cast<std::uint8_t*>(check_allocation(av_mallocz(size + AV_INPUT_BUFFER_PADDING_SIZE)));
  parameters.extradata_size = static_cast<int>(size);
  std::copy_n(data, size, parameters.extradata);
  open_filter();
}

std::optional<ClipFrame> ClipReader::read_frame() {
  while (read_filtered_packet()) {
    const bool starts_stream = (packet_->flags & AV_PKT_FLAG_KEY) != 0 && std::exchange(has_new_parameter_sets_, false);
    has_started_ = has_started_ || starts_stream;
    ClipFrame frame =
        parser_->parse_access_unit({packet_->data, static_cast<std::size_t>(packet_->size)}, starts_stream);
    if (!has_started_) continue;
    frame.interval = compute_interval();
    return frame;
  }
  if (!has_started_) throw InputError(error_prefix_ + ": it has no keyframe");
  return std::nullopt;
}

bool ClipReader::read_filtered_packet() {
  while (true) {
    av_packet_unref(packet_.get());
    const int filter_result = av_bsf_receive_packet(filter_.get(), packet_.get());
    if (filter_result == AVERROR_EOF) return false;
    if (filter_result != AVERROR(EAGAIN)) return check_av_call<InputError>(filter_result, error_prefix_) == 0;
    const bool has_packet = input_.read_packet(*packet_);
    if (input_.is_interrupted()) return false;
    if (has_packet) apply_new_parameter_sets();
    // At the end, the filter releases any buffered packet.
    check_av_call<InputError>(av_bsf_send_packet(filter_.get(), has_packet ? packet_.get() : nullptr), error_prefix_);
  }
}

Duration ClipReader::compute_interval() {
  const auto convert_time = [&](std::int64_t time) {
    return Duration{av_rescale_q(time, stream_->time_base, {1, Duration::period::den})};
  };
  const std::int64_t previous_time = std::exchange(previous_decode_time_, packet_->dts);
  const Duration previous_duration = convert_time(std::exchange(previous_duration_, packet_->duration));
  if (previous_time == AV_NOPTS_VALUE || packet_->dts == AV_NOPTS_VALUE) return previous_duration;
  const Duration interval = convert_time(av_sat_sub64(packet_->dts, previous_time));
  return interval > 0s && interval <= kMaxFrameInterval ? interval : previous_duration;
}

}  // namespace vuora
