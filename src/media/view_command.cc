#include <fmt/core.h>

#include <map>

#include "core/base/error.h"
#include "media/commands.h"
#include "media/receiving_session.h"
#include "media/video_decoder.h"
#include "media/viewer_screen.h"

namespace vuora {
namespace {

/// The longest time that the viewer takes to notice a signal.
constexpr Duration kSignalPollInterval = 200ms;
/// While frames wait, the viewer presents a picture only this often.
constexpr Duration kBusyPresentInterval = 50ms;

struct MonitorPlayback {
  DecodeQueue queue;
  VideoDecoder decoder;
  AvPointer<AVFrame> newest_picture;
  Timestamp present_time;
  std::optional<std::uint32_t> sustained_frame_rate;
};

class DisplayViewer {
 public:
  DisplayViewer(const SessionOptions& session_options, const ViewOptions& options)
      : requested_monitor_count_(options.monitor_count),
        session_(session_options,
                 {.handle_change = [this] { screen_.interrupt_wait(); }, .camera_path = options.camera_path}) {
    if (options.shows_late_frames) session_.show_late_frames();
    const bool is_user = session_.has_permission(VUORA_PERMISSION_USER);
    if (!is_user && (options.camera_path || options.monitor_count)) {
      throw InputError("--camera and --monitor-count need the user's token, not an observer's");
    }
    if (session_options.records_audio && !session_.has_permission(VUORA_PERMISSION_INPUT)) {
      throw InputError("--microphone needs a token with the permission input");
    }
    if (options.takes_input && !is_user) session_.request_input();
    if (const std::optional<std::string> display_name = screen_.find_x_display(); display_name && is_user) {
      session_.share_clipboard(open_x_clipboard(*display_name, /*reads_current_text=*/true));
    }
  }

  void show_display() {
    bool has_frames = false;
    while (session_.is_running() && screen_.handle_events(has_frames ? 0ms : kSignalPollInterval)) {
      for (DecodableFrame& frame : session_.take_frames(0ms)) queue_frame(std::move(frame));
      has_frames = false;
      for (auto& [id, monitor] : monitors_) {
        decode_frame(id, monitor);
        has_frames |= !monitor.queue.is_empty();
      }
      if (std::optional<CursorImage> shape = session_.take_cursor_shape()) screen_.set_cursor_shape(std::move(*shape));
      if (const auto position = session_.take_cursor_position()) screen_.set_cursor_position(*position);
      screen_.set_input_owned(session_.has_input());
      screen_.set_status(describe_status());
    }
    session_.finish_session();
  }

 private:
  [[nodiscard]] std::string describe_status() const {
    if (std::string problem = session_.describe_problem(); !problem.empty() || session_.has_input()) return problem;
    return session_.has_permission(VUORA_PERMISSION_USER) ? "an observer has the input" : "observing";
  }

  void queue_frame(DecodableFrame frame) {
    if (auto layout = frame.is_keyframe ? MonitorLayout::decode_sei(frame.payload) : std::nullopt) {
      layout->is_resizable &= session_.has_permission(VUORA_PERMISSION_USER);
      screen_.set_layout(*layout);
      monitors_.erase(monitors_.lower_bound(layout->monitors.size()), monitors_.end());
      if (const auto count = std::exchange(requested_monitor_count_, std::nullopt)) request_monitors(*layout, *count);
    }
    monitors_[frame.monitor_id].queue.push_frame(std::move(frame));
  }

  void request_monitors(const MonitorLayout& layout, std::size_t count) {
    if (count == layout.monitors.size()) return;
    if (!layout.is_resizable) {
      fmt::print(stderr, "vuora-media: --monitor-count has no effect, because the desktop is not resizable\n");
      return;
    }
    const PixelRectangle& first = layout.monitors.front();
    const MonitorSize size{static_cast<std::uint16_t>(first.width), static_cast<std::uint16_t>(first.height)};
    session_.send_input(LayoutRequest{std::vector(count, size)});
  }

  void decode_frame(std::uint32_t id, MonitorPlayback& monitor) {
    const Timestamp now = get_session_time();
    if (monitor.queue.poll_keyframe_request(now)) session_.request_keyframe(id);
    const std::optional<DecodableFrame> frame = monitor.queue.pop_frame(now);
    if (!frame) return;
    AvPointer<AVFrame> picture = monitor.decoder.decode_picture(frame->payload);
    const auto frame_rate = monitor.queue.record_decode_duration(get_session_time() - now);
    if (picture && frame->is_shown) monitor.newest_picture = std::move(picture);
    if (monitor.newest_picture && (monitor.queue.is_empty() || now - monitor.present_time >= kBusyPresentInterval)) {
      screen_.show_picture(id, std::exchange(monitor.newest_picture, nullptr));
      monitor.present_time = now;
    }
    if (!frame_rate) return;
    monitor.sustained_frame_rate = frame_rate;
    limit_frame_rate();
  }

  /// One thread decodes all monitors.
  void limit_frame_rate() {
    double seconds_per_frame = 0;
    for (const auto& [id, monitor] : monitors_) {
      if (monitor.sustained_frame_rate) seconds_per_frame += 1.0 / *monitor.sustained_frame_rate;
    }
    session_.set_max_frame_rate(std::max(static_cast<std::uint32_t>(1 / seconds_per_frame), 1U));
  }

  std::optional<std::size_t> requested_monitor_count_;
  std::map<std::uint32_t, MonitorPlayback> monitors_;
  ViewerScreen screen_{[this](const ViewerMessage& message) { session_.send_input(message); }};
  ReceivingSession session_;
};

}  // namespace

void view_display(const SessionOptions& session_options, const ViewOptions& options) {
  DisplayViewer(session_options, options).show_display();
}

}  // namespace vuora
