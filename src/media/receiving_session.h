#pragma once

#include <condition_variable>
#include <mutex>

#include "media/audio_mixer.h"
#include "media/camera_source.h"
#include "media/cursor_shape.h"
#include "media/decode_queue.h"
#include "media/input_event.h"
#include "media/media_session.h"

namespace vuora {

struct ClientSettings {
  /// Runs on the session's thread whenever a method below has something new to return.
  std::function<void()> handle_change = [] {};
  /// Audio goes to take_audio_packets instead of the speaker.
  bool queues_audio = false;
  std::optional<std::string> camera_path;
};

/// The client end. It queues frames for the main thread, so that slow output does not delay the session's heartbeats.
class ReceivingSession final : public MediaSession {
 public:
  ReceivingSession(const SessionOptions& options, ClientSettings settings);
  ~ReceivingSession() override { ReceivingSession::close_session(); }

  /// Returns the queued frames, after waiting at most `timeout` for one.
  [[nodiscard]] std::vector<DecodableFrame> take_frames(Duration timeout);
  [[nodiscard]] std::vector<AudioPacket> take_audio_packets();
  /// These two return the desktop's cursor once after each change.
  [[nodiscard]] std::optional<CursorImage> take_cursor_shape();
  [[nodiscard]] std::optional<CursorPosition> take_cursor_position();
  void request_keyframe(std::uint32_t monitor_id) {
    check_status(vuora_request_monitor_keyframe(get_handle(), monitor_id));
  }
  void set_max_frame_rate(std::uint32_t frame_rate) {
    check_status(vuora_set_max_frame_rate(get_handle(), frame_rate));
  }
  /// Makes later `late` frames `is_shown`.
  void show_late_frames() {
    check_status(vuora_set_late_frame_display(get_handle(), true));
    const std::scoped_lock lock(mutex_);
    shows_late_frames_ = true;
  }
  [[nodiscard]] bool has_permission(std::uint32_t permission) const { return (permissions_ & permission) != 0; }
  [[nodiscard]] bool has_input() const;
  /// Only for an observer. Throws InputError without the permission.
  void request_input() { check_status(vuora_request_input(get_handle(), true)); }
  /// Discards what this end may not send.
  void send_input(const ViewerMessage& message);

 private:
  void close_session() override;
  void handle_state_change() override { settings_.handle_change(); }
  void close_desktop();
  void handle_outcome(std::uint32_t monitor_id, const vuora_frame_outcome& outcome);
  void queue_audio(AudioSource source, const vuora_audio_frame& frame);
  void wait_for_room(std::unique_lock<std::mutex>& lock, std::size_t size);

  /// Calls `change` under the lock, and then tells the main thread.
  template <typename Change>
  void apply_change(Change change) {
    {
      std::unique_lock lock(mutex_);
      change(lock);
    }
    condition_.notify_all();
    settings_.handle_change();
  }

  ClientSettings settings_;
  std::optional<CameraSource> camera_;
  std::uint32_t permissions_ = 0;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<DecodableFrame> frames_;
  std::vector<AudioPacket> audio_packets_;
  std::optional<CursorImage> cursor_shape_;
  std::optional<CursorPosition> cursor_position_;
  std::optional<bool> has_input_;  // Unset until the first handover.
  std::size_t queued_size_ = 0;
  bool is_closing_ = false;
  bool shows_late_frames_ = false;
};

}  // namespace vuora
