#pragma once

#include <filesystem>
#include <map>

#include "core/base/time.h"
#include "media/cursor_shape.h"
#include "media/decode_queue.h"
#include "media/libav.h"
#include "media/monitor_layout.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// A Matroska file with tracks for each monitor and its pointer, and one for sound. What flush_file has written stays
/// playable if the process or the host dies. Methods throw std::runtime_error if the file cannot be written.
class RecordingFile {
 public:
  /// Creates `path`, or if that exists NAME-2.EXT and so on. Throws InputError.
  explicit RecordingFile(const std::filesystem::path& path);
  RecordingFile(const RecordingFile&) = delete;
  RecordingFile& operator=(const RecordingFile&) = delete;
  /// Removes the file if it was not started.
  ~RecordingFile();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] bool is_started() const { return start_time_.has_value(); }
  /// Call it before start_file. Throws InputError unless `keyframe` is H.264 with its parameter sets.
  void add_monitor(const DecodableFrame& keyframe);
  void start_file(Timestamp start_time, const AVCodecContext& audio_encoder);
  void write_frame(const DecodableFrame& frame);
  void write_audio(ByteView packet, Timestamp capture_time);
  void write_pointer(const CursorPosition& position, Timestamp time, Duration duration);
  void flush_file();
  /// Adds the duration and the index for seeking.
  void finish_file();

 private:
  struct Track {
    AVStream* stream = nullptr;
    std::int64_t next_timestamp = 0;
  };

  struct MonitorTracks {
    PixelRectangle area;
    Track video;
    Track pointer;
  };

  [[nodiscard]] Track add_stream(const std::string& title, ByteView extradata, bool is_default);
  void write_packet(Track& track, ByteView payload, Timestamp capture_time, bool is_keyframe, Duration duration = {});
  void synchronize_file();

  std::filesystem::path path_;
  std::string error_prefix_;
  FileDescriptor file_;
  std::unique_ptr<AVFormatContext, void (*)(AVFormatContext*)> format_;
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
  std::map<std::uint32_t, MonitorTracks> monitors_;
  Track audio_track_;
  std::optional<Timestamp> start_time_;
};

}  // namespace vuora
