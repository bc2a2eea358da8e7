#pragma once

#include <set>
#include <utility>

#include "media/audio_mixer.h"
#include "media/monitor_layout.h"
#include "media/recording_file.h"

namespace vuora {

/// Writes a session's frames unchanged, and its sound mixed, in the order of their capture times.
/// A file's tracks are fixed, so each new layout starts the next file.
class Recording {
 public:
  /// Packets wait this long for those that were captured earlier. It exceeds the frame deadline.
  static constexpr Duration kReorderDelay = 400ms;
  static constexpr Duration kFlushInterval = 500ms;
  static constexpr Duration kPointerInterval = 100ms;
  /// After this time, a file starts without the monitors that have had no keyframe.
  static constexpr Duration kKeyframeTimeout = 5s;

  /// Throws InputError if `path` cannot be created.
  explicit Recording(const std::filesystem::path& path) : path_(path), file_(std::in_place, path) {}

  void add_frame(DecodableFrame frame);
  void add_audio(const AudioPacket& packet);
  void add_pointer(const CursorPosition& position, Timestamp time);
  /// Call it often, after adding all that arrived before `now`.
  void write_packets(Timestamp now);
  /// Returns each monitor once whose frames cannot be written before its next keyframe.
  [[nodiscard]] std::vector<std::uint32_t> take_keyframe_requests() { return std::exchange(keyframe_requests_, {}); }
  void finish_recording(Timestamp now);

 private:
  void handle_keyframe(const DecodableFrame& frame);
  void request_missing_keyframes();
  void start_file();
  /// Writes all that was captured before `end_time`.
  void write_until(Timestamp end_time);
  void write_pointer(Timestamp time);
  void finish_file(Timestamp end_time);

  std::filesystem::path path_;
  std::optional<RecordingFile> file_;
  std::optional<AudioMixer> mixer_;  // From the first packet of either kind.
  std::deque<DecodableFrame> frames_;
  std::deque<std::pair<Timestamp, CursorPosition>> pointer_positions_;  // The first may have been written before.
  Timestamp pointer_time_;
  std::optional<MonitorLayout> layout_;
  std::size_t monitor_count_ = 0;
  std::set<std::uint32_t> keyframe_monitors_;  // Those that have had a keyframe since the file was created.
  std::vector<std::uint32_t> keyframe_requests_;
  Timestamp flush_time_;
};

}  // namespace vuora
