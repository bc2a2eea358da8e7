#include "media/recording_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstring>

#include "core/base/error.h"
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

void RecordingFile::add_track(const DecodableFrame& keyframe) {
  const ByteVector& payload = keyframe.payload;
  VideoDecoder decoder;
  std::ignore = decoder.decode_picture(payload);
  AVStream* const stream = check_allocation(avformat_new_stream(format_.get(), nullptr));
  AVCodecParameters& parameters = *stream->codecpar;
  check_av_call(avcodec_parameters_from_context(&parameters, &decoder.get_context()), error_prefix_);
  // The muxer picks the parameter sets from it.
  parameters.extradata =
      static_cast<std::uint8_t*>(check_allocation(av_mallocz(payload.size() + AV_INPUT_BUFFER_PADDING_SIZE)));
  parameters.extradata_size = static_cast<int>(payload.size());
  std::ranges::copy(payload, parameters.extradata);
  stream->disposition = video_tracks_.empty() ? AV_DISPOSITION_DEFAULT : 0;
  av_dict_set(&stream->metadata, "title", fmt::format("Monitor {}", keyframe.monitor_id + 1).c_str(), 0);
  video_tracks_[keyframe.monitor_id] = {stream};
}

void RecordingFile::start_file(Timestamp start_time, const AVCodecContext& audio_encoder) {
  audio_track_ = {check_allocation(avformat_new_stream(format_.get(), nullptr))};
  audio_track_.stream->disposition = AV_DISPOSITION_DEFAULT;
  check_av_call(avcodec_parameters_from_context(audio_track_.stream->codecpar, &audio_encoder), error_prefix_);
  const WallTime wall_time = std::chrono::system_clock::now() - (get_session_time() - start_time);
  av_dict_set(&format_->metadata, "creation_time", format_wall_time(wall_time).c_str(), 0);
  check_av_call(avio_open(&format_->pb, ("file:" + path_.string()).c_str(), AVIO_FLAG_WRITE), error_prefix_);
  check_av_call(avformat_write_header(format_.get(), nullptr), error_prefix_);
  start_time_ = start_time;
}

void RecordingFile::write_frame(const DecodableFrame& frame) {
  write_packet(video_tracks_.at(frame.monitor_id), frame.payload, frame.capture_time, frame.is_keyframe);
}

void RecordingFile::write_audio(ByteView packet, Timestamp capture_time) {
  write_packet(audio_track_, packet, capture_time, /*is_keyframe=*/true);
}

void RecordingFile::write_packet(Track& track, ByteView payload, Timestamp capture_time, bool is_keyframe) {
  const Duration offset = capture_time - start_time_.value();
  copy_to_packet(payload, *packet_);
  packet_->stream_index = track.stream->index;
  packet_->flags = is_keyframe ? AV_PKT_FLAG_KEY : 0;
  packet_->pts = packet_->dts =
      std::max(av_rescale_q(offset.count(), {1, Duration::period::den}, track.stream->time_base), track.next_timestamp);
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
