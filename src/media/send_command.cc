#include "media/capture_timer.h"
#include "media/commands.h"
#include "media/monitor_encoder.h"
#include "media/sending_session.h"
#include "media/x_capture.h"
#include "media/x_input.h"

namespace vuora {
namespace {

/// X has no event for every movement of the pointer, so the sender reads its position. That also notices a signal.
constexpr Duration kRestingCursorInterval = 100ms;
constexpr Duration kMovingCursorInterval = 16ms;
constexpr Duration kCursorRestDelay = 500ms;

/// Streams the monitors and the cursor of a display, on the main thread.
class DisplaySender {
 public:
  DisplaySender(const SessionOptions& session_options, const DisplayOptions& options)
      : options_(options),
        capture_(open_x_capture(options.display_name)),
        input_sink_(open_x_input(options.display_name)) {
    if (options.is_resizable) capture_->check_resizable();
    update_layout();
    std::unique_ptr<Clipboard> clipboard = open_x_clipboard(options.display_name, /*reads_current_text=*/false);
    session_.emplace(session_options, DesktopSettings{.obeys_targets = true,
                                                      .admits_observers = options.admits_observers,
                                                      .input_sink = input_sink_.get(),
                                                      .monitor_count = monitors_.size(),
                                                      .camera_path = options.camera_path});
    session_->share_clipboard(std::move(clipboard));
  }

  void stream_display() {
    SendingSession& session = *session_;
    session.wait_for_first_grant();
    while (session.sleep_until(timer_.get_earliest_time())) {
      const Duration timeout = session.has_grant() ? 0s : std::max<Duration>(get_wake_time() - get_session_time(), 0s);
      capture_->wait_for_change(timeout, session.get_wake_event());
      if (const auto sizes = session.take_layout_request(); sizes && options_.is_resizable) {
        capture_->resize_monitors(*sizes);
      }
      if (update_layout()) session.set_monitor_count(monitors_.size());
      send_pictures();
      send_cursor();
    }
    session.finish_session();
  }

 private:
  [[nodiscard]] Timestamp get_wake_time() const {
    Timestamp time = cursor_read_time_;
    for (const MonitorEncoder& monitor : monitors_) time = std::min(time, monitor.get_refinement_time());
    return time;
  }

  /// Returns whether the layout has changed. Each monitor's next frame is then a keyframe, which carries the layout.
  bool update_layout() {
    std::optional<std::vector<PixelRectangle>> areas = capture_->take_monitors();
    if (!areas) return false;
    const bool has_changed = *areas != layout_.monitors;
    layout_ = {.monitors = std::move(*areas), .is_resizable = options_.is_resizable};
    if (has_changed) monitors_.clear();
    while (monitors_.size() < layout_.monitors.size()) {
      monitors_.emplace_back(layout_, monitors_.size(),
                             options_.has_full_chroma ? AV_PIX_FMT_YUV444P : AV_PIX_FMT_YUV420P);
    }
    return has_changed;
  }

  void send_pictures() {
    const Timestamp capture_time = get_session_time();
    for (const PixelRectangle& area : capture_->take_damage()) {
      for (MonitorEncoder& monitor : monitors_) monitor.add_damage(area);
    }
    bool has_captured = false;
    for (std::uint32_t id = 0; id < monitors_.size(); ++id) {
      if (!session_->was_granted(id)) continue;
      MonitorEncoder& monitor = monitors_[id];
      if (const PixelRectangle area = monitor.get_capture_area(); !area.is_empty()) {
        const std::optional<ScreenImage> image = capture_->capture_area(area);
        if (!image) break;
        monitor.update_picture(*image);
        has_captured = true;
      }
      const std::optional<std::size_t> budget = session_->take_grant(id);
      if (!monitor.needs_frame(capture_time) && !budget) continue;
      const std::int64_t bit_rate =
          compute_monitor_bit_rate(monitors_, id, session_->get_target_bit_rate(), capture_time);
      const EncodedPicture frame = monitor.encode_picture({.capture_time = capture_time,
                                                           .max_bit_rate = bit_rate,
                                                           .max_frame_size = get_frame_size_limit(bit_rate),
                                                           .keyframe_budget = budget});
      session_->submit_frame(id, frame.payload, frame.is_keyframe, capture_time);
      has_captured = true;
    }
    if (has_captured)
      timer_.record_capture(capture_time, Duration{1s} / session_->limit_frame_rate(options_.frame_rate));
  }

  /// A low frame rate needs larger frames to use the bit rate.
  [[nodiscard]] std::size_t get_frame_size_limit(std::int64_t bit_rate) const {
    const std::size_t limit = session_->get_frame_size_limit();
    return limit > 0 ? std::max<std::size_t>(limit, bit_rate / 8 / options_.frame_rate) : 0;
  }

  void send_cursor() {
    if (const std::optional<CursorImage> shape = capture_->take_cursor_shape()) session_->set_cursor_shape(*shape);
    const Timestamp now = get_session_time();
    if (now < cursor_read_time_) return;
    const CursorPosition position = capture_->read_cursor_position();
    if (std::exchange(cursor_position_, position) != position) {
      session_->send_cursor(position);
      cursor_rest_time_ = now + kCursorRestDelay;
    }
    cursor_read_time_ = now + (now < cursor_rest_time_ ? kMovingCursorInterval : kRestingCursorInterval);
  }

  DisplayOptions options_;
  std::unique_ptr<ScreenCapture> capture_;
  std::unique_ptr<InputSink> input_sink_;
  MonitorLayout layout_;
  std::vector<MonitorEncoder> monitors_;
  CaptureTimer timer_;
  std::optional<CursorPosition> cursor_position_;
  Timestamp cursor_read_time_;
  Timestamp cursor_rest_time_;
  std::optional<SendingSession> session_;  // Opens last, so that an unusable display leaves the session alone.
};

}  // namespace

void send_display(const SessionOptions& session_options, const DisplayOptions& options) {
  DisplaySender(session_options, options).stream_display();
}

}  // namespace vuora
