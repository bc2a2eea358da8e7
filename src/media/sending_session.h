#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "media/camera_output.h"
#include "media/cursor_shape.h"
#include "media/input_event.h"
#include "media/media_session.h"

namespace vuora {

struct DesktopSettings {
  bool obeys_targets = false;
  bool admits_observers = false;
  InputSink* input_sink = nullptr;
  std::size_t monitor_count = 1;
  std::optional<std::string> camera_path;
};

/// The desktop end. The main thread takes what the callbacks have stored.
class SendingSession final : public MediaSession {
 public:
  SendingSession(const SessionOptions& options, const DesktopSettings& settings);
  ~SendingSession() override { SendingSession::close_session(); }

  /// It is signaled for each grant and each layout request.
  [[nodiscard]] EventCounter& get_wake_event() { return wake_event_; }
  /// Returns early if the session stops.
  void wait_for_first_grant() const;
  [[nodiscard]] bool has_grant() const;
  /// Returns whether the monitor has had a grant since it opened.
  [[nodiscard]] bool was_granted(std::uint32_t monitor_id) const;
  /// Returns the byte budget of the grant that arrived since the last call, if there is one.
  [[nodiscard]] std::optional<std::size_t> take_grant(std::uint32_t monitor_id);
  [[nodiscard]] std::optional<std::vector<MonitorSize>> take_layout_request();
  /// Returns 0 before the first target.
  [[nodiscard]] std::int64_t get_target_bit_rate() const { return target_bit_rate_; }
  /// Returns the frames per second that the session permits, at most `max_frame_rate`.
  [[nodiscard]] int limit_frame_rate(int max_frame_rate) const;
  /// Returns the largest frame that keeps the echo of input prompt, or 0 while the user only watches.
  [[nodiscard]] std::size_t get_frame_size_limit() const;

  void set_monitor_count(std::size_t count);
  void submit_frame(std::uint32_t monitor_id, ByteView payload, bool is_keyframe, Timestamp capture_time);
  void set_cursor_shape(const CursorImage& shape);
  void send_cursor(const CursorPosition& position);

 private:
  struct GrantState {
    bool was_granted = false;
    std::optional<std::size_t> byte_budget;
  };

  void close_session() override;
  void handle_grant(std::uint32_t monitor_id, std::size_t byte_budget);
  void handle_observer(const vuora_observer& observer);
  void handle_message(const ViewerMessage& message);

  InputSink* input_sink_;
  std::uint64_t input_observer_id_ = 0;  // 0 while the user has the input. Only for callbacks.
  EventCounter wake_event_;
  std::optional<CameraOutput> camera_;
  std::atomic<std::int64_t> target_bit_rate_ = 0;
  std::atomic<Timestamp> interaction_end_time_ = Timestamp::min();
  mutable std::mutex mutex_;
  std::vector<GrantState> grants_;  // For each open monitor.
  std::optional<std::vector<MonitorSize>> layout_request_;
};

}  // namespace vuora
