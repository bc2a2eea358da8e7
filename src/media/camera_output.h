#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/output_file.h"

namespace vuora {

/// Writes the client's camera as an Annex B stream, on a thread of its own. Each reader of a FIFO starts at a keyframe,
/// and a slow one skips to the next. Without a reader, frames are discarded.
class CameraOutput {
 public:
  /// The path "-" is standard output. Throws InputError if a path that is no FIFO cannot be written.
  explicit CameraOutput(std::string path);

  /// Returns whether the client should send a keyframe. `payload` is empty for a lost frame.
  [[nodiscard]] bool queue_frame(ByteView payload, bool is_keyframe);

 private:
  void write_frames(const std::stop_token& stop_token, OutputFile& file);
  void serve_fifo(const std::stop_token& stop_token);
  void set_reader_present(bool is_present);

  std::string path_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<ByteVector> frames_;
  bool is_fifo_ = false;
  int delta_frame_count_ = 0;  // Since the last keyframe, or the last request for one.
  bool has_reader_ = false;
  bool needs_keyframe_ = true;
  std::jthread thread_;
};

}  // namespace vuora
