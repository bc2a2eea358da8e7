#include "media/camera_output.h"

#include <fmt/core.h>

#include <filesystem>

namespace vuora {
namespace {

/// Half a second at 30 frames per second.
constexpr std::size_t kMaxQueuedCameraFrames = 15;
/// A reader that opens a FIFO just as another closes it joins the stream unnoticed, and can start only at a keyframe.
constexpr int kFifoKeyframeInterval = 60;
constexpr Duration kCameraWriteTimeout = 20ms;

}  // namespace

CameraOutput::CameraOutput(std::string path) : path_(std::move(path)) {
  if (std::error_code error; std::filesystem::is_fifo(path_, error)) {
    is_fifo_ = true;
    thread_ = std::jthread([this](const std::stop_token& stop_token) { serve_fifo(stop_token); });
    return;
  }
  has_reader_ = true;
  thread_ = std::jthread([this, file = OutputFile(path_, [] { return false; })](const std::stop_token& token) mutable {
    write_frames(token, file);
  });
}

bool CameraOutput::queue_frame(ByteView payload, bool is_keyframe) {
  const std::scoped_lock lock(mutex_);
  if (payload.empty() || !has_reader_) return false;
  if (frames_.size() == kMaxQueuedCameraFrames) {
    needs_keyframe_ = true;
    return false;  // The request waits until the reader has made room.
  }
  needs_keyframe_ = needs_keyframe_ && !is_keyframe;
  if (needs_keyframe_) return frames_.empty();
  frames_.emplace_back(payload.begin(), payload.end());
  condition_.notify_all();
  delta_frame_count_ = is_keyframe ? 0 : (delta_frame_count_ + 1) % kFifoKeyframeInterval;
  return is_fifo_ && !is_keyframe && delta_frame_count_ == 0;
}

/// Returns at a stop request or an error.
void CameraOutput::write_frames(const std::stop_token& stop_token, OutputFile& file) {
  try {
    while (!stop_token.stop_requested()) {
      if (file.get_queued_size() > 0) {
        file.write_chunk(kCameraWriteTimeout);
        continue;
      }
      std::unique_lock lock(mutex_);
      if (!condition_.wait(lock, stop_token, [&] { return !frames_.empty(); })) break;
      file.queue_bytes(frames_.front());
      frames_.pop_front();
    }
  } catch (const std::system_error& error) {
    fmt::print(stderr, "vuora-media: the camera's output has ended: {}\n", error.what());
  }
  set_reader_present(false);
}

void CameraOutput::serve_fifo(const std::stop_token& stop_token) {
  try {
    while (!stop_token.stop_requested()) {
      OutputFile file(path_, [&] { return !stop_token.stop_requested(); });
      set_reader_present(true);
      write_frames(stop_token, file);
    }
  } catch (const std::exception& error) {
    if (!stop_token.stop_requested()) fmt::print(stderr, "vuora-media: {}\n", error.what());
  }
}

void CameraOutput::set_reader_present(bool is_present) {
  const std::scoped_lock lock(mutex_);
  has_reader_ = is_present;
  needs_keyframe_ = true;
  frames_.clear();
}

}  // namespace vuora
