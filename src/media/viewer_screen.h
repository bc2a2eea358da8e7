#pragma once

#include <atomic>
#include <bitset>
#include <deque>

#include "core/base/time.h"
#include "media/monitor_layout.h"
#include "media/viewer_input.h"
#include "media/viewer_window.h"

namespace vuora {

/// The viewer's windows, one for each monitor. Only the main thread may use it, except for interrupt_wait.
class ViewerScreen {
 public:
  using MessageHandler = std::function<void(const ViewerMessage&)>;

  /// `handle_message` gets the user's input, and layout requests after a window was resized.
  explicit ViewerScreen(MessageHandler handle_message);
  ViewerScreen(const ViewerScreen&) = delete;
  ViewerScreen& operator=(const ViewerScreen&) = delete;
  ~ViewerScreen();

  [[nodiscard]] std::optional<std::string> find_x_display() const { return windows_.front().find_x_display(); }
  /// Waits at most `timeout` for an event, and handles all that are pending. Returns false once a window was closed.
  [[nodiscard]] bool handle_events(Duration timeout);
  void interrupt_wait();

  void set_layout(const MonitorLayout& layout);
  /// Ignores a monitor that the layout lacks.
  void show_picture(std::uint32_t monitor_id, AvPointer<AVFrame> picture);
  /// The titles end with `status`, unless it is empty.
  void set_status(const std::string& status);
  void set_cursor_shape(CursorImage shape);
  void set_cursor_position(const CursorPosition& position);
  /// With the input, the local pointer has the desktop's shape. Without, the picture shows the desktop's pointer.
  void set_input_owned(bool has_input);

 private:
  void handle_event(const SDL_Event& event);
  void request_layout();
  void update_titles();
  void update_local_cursor();
  void update_remote_cursor();

  MessageHandler handle_message_;
  ViewerInput input_{[this](const InputEvent& event) { handle_message_(event); }};
  std::deque<ViewerWindow> windows_;
  MonitorLayout layout_{.monitors = {{}}};  // Until a keyframe has one, the first monitor's pictures are shown.
  std::bitset<MonitorLayout::kMaxMonitorCount> arranged_windows_;  // Since the number of monitors last changed.
  std::string status_;
  std::atomic<bool> has_interruption_ = false;
  Timestamp layout_request_time_ = kNever;
  bool has_requested_layout_ = false;
  bool has_input_ = true;
  std::optional<CursorImage> cursor_shape_;
  std::optional<CursorPosition> cursor_position_;
  SDL_Cursor* cursor_ = nullptr;
};

}  // namespace vuora
