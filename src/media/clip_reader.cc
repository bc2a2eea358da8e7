#include "media/clip_reader.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "core/base/error.h"

namespace vuora {
namespace {

constexpr const char* kInputOptions =
    "protocol_whitelist=file,pipe"        // A playlist must not open network connections.
    ":framerate=60"                       // For a raw stream that states no rate.
    ":analyzeduration=1:fpsprobesize=0";  // Whatever probing reads ahead from a live pipe adds to the delay.
/// A longer step between timestamps is a discontinuity, not a pause.
constexpr Duration kMaxFrameInterval = 10s;
constexpr Duration kInterruptInterval = 20ms;

}  // namespace

ClipReader::ClipReader(const std::string& path) : error_prefix_("cannot read video from " + path) {
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, kInputOptions, "=", ":", 0);
  AVFormatContext* format = check_allocation(avformat_alloc_context());
  format->interrupt_callback = {[](void* self) -> int { return static_cast<ClipReader*>(self)->is_interrupted_; },
                                this};
  const int result = avformat_open_input(&format, (path == "-" ? "pipe:0" : "file:" + path).c_str(), nullptr, &options);
  av_dict_free(&options);
  check_av_call<InputError>(result, error_prefix_);
  format_.reset(format);
  check_av_call<InputError>(avformat_find_stream_info(format, nullptr), error_prefix_);
  const int index = av_find_best_stream(format, AVMEDIA_TYPE_VIDEO, -1, -1, nullptr, 0);
  stream_ = format->streams[check_av_call<InputError>(index, error_prefix_)];
  open_filter();
}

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

std::jthread ClipReader::interrupt_when(std::function<bool()> condition) {
  // Without SA_RESTART, the signal ends a blocked read, after which FFmpeg calls interrupt_callback.
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(SIGURG, &action, nullptr);
  return std::jthread(
      [this, condition = std::move(condition), reading_thread = ::pthread_self()](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kInterruptInterval)) {
          if (!condition()) continue;
          is_interrupted_ = true;
          ::pthread_kill(reading_thread, SIGURG);
        }
      });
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
    const int read_result = av_read_frame(format_.get(), packet_.get());
    if (is_interrupted_) return false;
    if (read_result == AVERROR_EOF) {
      check_av_call(av_bsf_send_packet(filter_.get(), nullptr), error_prefix_);  // Releases any buffered packet.
      continue;
    }
    check_av_call<InputError>(read_result, error_prefix_);
    if (packet_->stream_index == stream_->index && packet_->size > 0) {
      apply_new_parameter_sets();
      check_av_call<InputError>(av_bsf_send_packet(filter_.get(), packet_.get()), error_prefix_);
    }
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
