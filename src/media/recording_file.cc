#include "media/recording_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstring>

#include "core/base/error.h"
#include "media/pointer_subtitles.h"
#include "media/session_time.h"
#include "media/video_decoder.h"
#include "platform/text/calendar_time.h"

namespace vuora {
namespace {

void free_muxer(AVFormatContext* format) {
  avio_closep(&format->pb);
  avformat_free_context(format);
}

}  // namespace

RecordingFile::RecordingFile(const std::filesystem::path& path)
    : path_(path), format_(check_allocation(avformat_alloc_context()), free_muxer) {
  if (path == "-" || std::filesystem::is_other(path) || std::filesystem::is_directory(path)) {
    throw InputError("--output must name a regular file, got " + path.string());
  }
  for (int number = 2;; ++number) {
    error_prefix_ = "cannot write " + path_.string();
    file_ = FileDescriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (file_.get() >= 0) break;
    if (errno != EEXIST) throw InputError(error_prefix_ + ": " + std::strerror(errno));
    path_.replace_filename(fmt::format("{}-{}{}", path.stem().string(), number, path.extension().string()));
  }
  format_->oformat = av_guess_format("matroska", nullptr, nullptr);
}

RecordingFile::~RecordingFile() {
  if (!is_started()) ::unlink(path_.c_str());
}

RecordingFile::Track RecordingFile::add_stream(const std::string& title, ByteView extradata, bool is_default) {
  AVStream* const stream = check_allocation(avformat_new_stream(format_.get(), nullptr));
  AVCodecParameters& parameters = *stream->codecpar;
  parameters.extradata =
      static_cast<std::uint8_t*>(check_allocation(av_mallocz(extradata.size() + AV_INPUT_BUFFER_PADDING_SIZE)));
  parameters.extradata_size = static_cast<int>(extradata.size());
  std::ranges::copy(extradata, parameters.extradata);
  stream->disposition = is_default ? AV_DISPOSITION_DEFAULT : 0;
  av_dict_set(&stream->metadata, "title", title.c_str(), 0);
  return {stream};
}

void RecordingFile::add_monitor(const DecodableFrame& keyframe) {
  VideoDecoder decoder;
  std::ignore = decoder.decode_picture(keyframe.payload);
  const AVCodecContext& codec = decoder.get_context();
  const std::optional<MonitorLayout> layout = MonitorLayout::decode_sei(keyframe.payload);
  const std::uint32_t id = keyframe.monitor_id;
  const bool is_first = monitors_.empty();
  MonitorTracks& monitor = monitors_[id];
  if (id == 0) monitor.area = {0, 0, codec.width, codec.height};
  if (layout && id < layout->monitors.size()) monitor.area = layout->monitors[id];
  // The muxer picks the parameter sets from the keyframe.
  monitor.video = add_stream(fmt::format("Monitor {}", id + 1), keyframe.payload, is_first);
  AVCodecParameters& video = *monitor.video.stream->codecpar;
  video.codec_type = AVMEDIA_TYPE_VIDEO;
  video.codec_id = codec.codec_id;
  video.width = codec.width;
  video.height = codec.height;
  monitor.pointer = add_stream(fmt::format("Pointer on monitor {}", id + 1),
                               view_as_bytes(format_pointer_header(monitor.area)), is_first);
  monitor.pointer.stream->codecpar->codec_type = AVMEDIA_TYPE_SUBTITLE;
  monitor.pointer.stream->codecpar->codec_id = AV_CODEC_ID_ASS;
}

void RecordingFile::start_file(Timestamp start_time, const AVCodecContext& audio_encoder) {
  audio_track_ = add_stream("Sound", {}, /*is_default=*/true);
  check_av_call(avcodec_parameters_from_context(audio_track_.stream->codecpar, &audio_encoder), error_prefix_);
  const WallTime wall_time = std::chrono::system_clock::now() - (get_session_time() - start_time);
  av_dict_set(&format_->metadata, "creation_time", format_wall_time(wall_time).c_str(), 0);
  check_av_call(avio_open(&format_->pb, ("file:" + path_.string()).c_str(), AVIO_FLAG_WRITE), error_prefix_);
  check_av_call(avformat_write_header(format_.get(), nullptr), error_prefix_);
  start_time_ = start_time;
}

void RecordingFile::write_frame(const DecodableFrame& frame) {
  write_packet(monitors_.at(frame.monitor_id).video, frame.payload, frame.capture_time, frame.is_keyframe);
}

void RecordingFile::write_audio(ByteView packet, Timestamp capture_time) {
  write_packet(audio_track_, packet, capture_time, /*is_keyframe=*/true);
}

void RecordingFile::write_pointer(const CursorPosition& position, Timestamp time, Duration duration) {
  for (auto& [id, monitor] : monitors_) {
    const auto event = format_pointer_event((time - start_time_.value()) / duration, monitor.area, position);
    if (event) write_packet(monitor.pointer, view_as_bytes(*event), time, /*is_keyframe=*/true, duration);
  }
}

void RecordingFile::write_packet(Track& track, ByteView payload, Timestamp capture_time, bool is_keyframe,
                                 Duration duration) {
  const auto convert_time = [&](Duration time) {
    return av_rescale_q(time.count(), {1, Duration::period::den}, track.stream->time_base);
  };
  copy_to_packet(payload, *packet_);
  packet_->stream_index = track.stream->index;
  packet_->flags = is_keyframe ? AV_PKT_FLAG_KEY : 0;
  packet_->pts = packet_->dts = std::max(convert_time(capture_time - start_time_.value()), track.next_timestamp);
  packet_->duration = convert_time(duration);
  track.next_timestamp = packet_->pts + 1;
  check_av_call(av_write_frame(format_.get(), packet_.get()), error_prefix_);
}

void RecordingFile::flush_file() {
  check_av_call(av_write_frame(format_.get(), nullptr), error_prefix_);  // Ends the cluster.
  synchronize_file();
}

void RecordingFile::finish_file() {
  check_av_call(av_write_trailer(format_.get()), error_prefix_);
  synchronize_file();
}

void RecordingFile::synchronize_file() {
  avio_flush(format_->pb);
  check_av_call(format_->pb->error, error_prefix_);
  check_system_call(::fdatasync(file_.get()), error_prefix_);
}

}  // namespace vuora
