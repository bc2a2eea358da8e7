#pragma once

#include <condition_variable>
#include <mutex>

#include "media/cursor_shape.h"
#include "media/decode_queue.h"
#include "media/input_event.h"
#include "media/media_session.h"

namespace vuora {

/// The client end. It queues frames for the main thread, so that slow output does not delay the session's heartbeats.
class ReceivingSession final : public MediaSession {
 public:
  explicit ReceivingSession(const SessionOptions& options);
  ~ReceivingSession() override { ReceivingSession::close_session(); }

  /// Returns the queued frames, after waiting at most `timeout` for one.
  [[nodiscard]] std::vector<DecodableFrame> take_frames(Duration timeout);
  /// Returns the desktop's shape, once after each change.
  [[nodiscard]] std::optional<CursorImage> take_cursor_shape();
  void request_keyframe() { check_status(vuora_request_keyframe(get_handle())); }
  void set_max_frame_rate(std::uint32_t frame_rate) {
    check_status(vuora_set_max_frame_rate(get_handle(), frame_rate));
  }
  /// Makes later `late` frames `is_shown`.
  void show_late_frames() {
    check_status(vuora_set_late_frame_display(get_handle(), true));
    const std::scoped_lock lock(mutex_);
    shows_late_frames_ = true;
  }
  void send_input(const ViewerMessage& message);

 private:
  void close_session() override;
  void close_desktop();
  void queue_frame(const vuora_frame_outcome& outcome);

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<DecodableFrame> frames_;
  std::optional<CursorImage> cursor_shape_;
  std::size_t queued_size_ = 0;
  bool is_closing_ = false;
  bool shows_late_frames_ = false;
};

}  // namespace vuora
