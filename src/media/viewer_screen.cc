#include "media/viewer_screen.h"

#include <fmt/core.h>

#include <utility>

#include "media/session_time.h"

namespace vuora {
namespace {

/// Each new layout costs a keyframe for every monitor, so the request waits until the window's size rests.
constexpr Duration kLayoutRequestDelay = 200ms;

/// Returns 0 for an event without a position.
std::uint32_t get_event_window_id(const SDL_Event& event) {
  if (event.type == SDL_WINDOWEVENT) return event.window.windowID;
  if (event.type == SDL_MOUSEMOTION) return event.motion.windowID;
  return event.type == SDL_MOUSEBUTTONDOWN || event.type == SDL_MOUSEBUTTONUP ? event.button.windowID : 0;
}

}  // namespace

ViewerScreen::ViewerScreen(MessageHandler handle_message) : handle_message_(std::move(handle_message)) {
  SDL_SetHint(SDL_HINT_NO_SIGNAL_HANDLERS, "1");
  SDL_SetHint(SDL_HINT_VIDEODRIVER, "x11,wayland");  // Without a display, SDL would fall back to an invisible window.
  SDL_SetHint(SDL_HINT_RENDER_SCALE_QUALITY, "linear");
  SDL_SetHint(SDL_HINT_MOUSE_FOCUS_CLICKTHROUGH, "1");  // Otherwise the first click on another monitor is lost.
  check_sdl_call(SDL_Init(SDL_INIT_VIDEO) == 0, "open a window");
  windows_.emplace_back();
  update_titles();
  SDL_EventState(SDL_SYSWMEVENT, SDL_ENABLE);
  SDL_StopTextInput();  // An input method would consume dead keys.
}

ViewerScreen::~ViewerScreen() {
  windows_.clear();
  SDL_Quit();
}

bool ViewerScreen::handle_events(Duration timeout) {
  timeout = std::clamp<Duration>(layout_request_time_ - get_session_time(), 0s, timeout);
  SDL_Event event;
  for (int result = SDL_WaitEventTimeout(
           &event, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
       result == 1; result = SDL_PollEvent(&event)) {
    if (event.type == SDL_WINDOWEVENT && event.window.event == SDL_WINDOWEVENT_CLOSE) return false;
    if (event.type == SDL_QUIT) return false;
    if (event.type == SDL_USEREVENT) {
      has_interruption_ = false;
    } else {
      handle_event(event);
    }
  }
  if (get_session_time() >= layout_request_time_) request_layout();
  return true;
}

void ViewerScreen::interrupt_wait() {
  SDL_Event event{.type = SDL_USEREVENT};
  if (!has_interruption_.exchange(true) && SDL_PushEvent(&event) != 1) has_interruption_ = false;
}

void ViewerScreen::handle_event(const SDL_Event& event) {
  const auto window = std::ranges::find(windows_, get_event_window_id(event), &ViewerWindow::get_id);
  SDL_Point origin{};
  if (window != windows_.end()) {
    const PixelRectangle& area = layout_.monitors[window - windows_.begin()];
    origin = {area.x, area.y};
    if (event.type == SDL_WINDOWEVENT) window->draw_picture();
    if (event.type == SDL_WINDOWEVENT && event.window.event == SDL_WINDOWEVENT_RESIZED && layout_.is_resizable) {
      layout_request_time_ = get_session_time() + kLayoutRequestDelay;
    }
  }
  input_.convert_event(event, origin);
}

void ViewerScreen::request_layout() {
  layout_request_time_ = kNever;
  LayoutRequest request;
  bool has_change = false;
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    const MonitorSize& size = request.sizes.emplace_back(windows_[index].get_size());
    has_change |=
        (size.width & ~1) != layout_.monitors[index].width || (size.height & ~1) != layout_.monitors[index].height;
  }
  if (!has_change) return;
  has_requested_layout_ = true;
  handle_message_(request);
}

void ViewerScreen::set_layout(const MonitorLayout& layout) {
  if (std::exchange(layout_, layout) == layout) return;
  if (windows_.size() != layout.monitors.size()) arranged_windows_.reset();
  while (windows_.size() > layout.monitors.size()) windows_.pop_back();
  while (windows_.size() < layout.monitors.size()) windows_.emplace_back();
  update_titles();
  update_remote_cursor();
}

void ViewerScreen::show_picture(std::uint32_t monitor_id, AvPointer<AVFrame> picture) {
  if (monitor_id >= windows_.size()) return;
  ViewerWindow& window = windows_[monitor_id];
  const bool is_user_resizing = has_requested_layout_ || layout_request_time_ != kNever;
  const bool has_new_size = window.set_picture(std::move(picture));
  if (!arranged_windows_[monitor_id] || (has_new_size && !is_user_resizing)) {
    arranged_windows_.set(monitor_id);
    const PixelRectangle& area = layout_.monitors[monitor_id];
    window.fit_to_picture(windows_.size() > 1 ? SDL_Point{area.x, area.y}
                                              : SDL_Point{SDL_WINDOWPOS_CENTERED, SDL_WINDOWPOS_CENTERED});
    window.draw_picture();
  } else if (has_new_size) {
    window.draw_picture();
  } else {
    window.draw_changes();
  }
}

void ViewerScreen::set_status(const std::string& status) {
  if (std::exchange(status_, status) != status) update_titles();
}

void ViewerScreen::update_titles() {
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    const std::string monitor = windows_.size() > 1 ? fmt::format(", monitor {}", index + 1) : "";
    windows_[index].set_title("Vuora Desk" + monitor + (status_.empty() ? "" : ": " + status_));
  }
}

void ViewerScreen::set_cursor_shape(CursorImage shape) {
  cursor_shape_ = std::move(shape);
  update_local_cursor();
  if (!has_input_) update_remote_cursor();
}

void ViewerScreen::set_cursor_position(const CursorPosition& position) {
  cursor_position_ = position;
  if (!has_input_) update_remote_cursor();
}

void ViewerScreen::set_input_owned(bool has_input) {
  if (std::exchange(has_input_, has_input) == has_input) return;
  update_local_cursor();
  update_remote_cursor();
}

void ViewerScreen::update_local_cursor() {
  const bool has_shape = has_input_ && cursor_shape_;
  SDL_ShowCursor(has_shape && cursor_shape_->pixels.empty() ? SDL_DISABLE : SDL_ENABLE);
  SDL_Cursor* cursor = nullptr;  // It stays null if the hotspot is outside the image.
  if (has_shape && !cursor_shape_->pixels.empty()) {
    CursorImage& shape = *cursor_shape_;
    SDL_Surface* surface = SDL_CreateRGBSurfaceWithFormatFrom(shape.pixels.data(), shape.width, shape.height, 32,
                                                              shape.width * 4, SDL_PIXELFORMAT_RGBA32);
    cursor = SDL_CreateColorCursor(surface, shape.hotspot_x, shape.hotspot_y);
    SDL_FreeSurface(surface);
  }
  SDL_SetCursor(cursor != nullptr ? cursor : SDL_GetDefaultCursor());
  SDL_FreeCursor(std::exchange(cursor_, cursor));
}

void ViewerScreen::update_remote_cursor() {
  if (!cursor_shape_ || !cursor_position_) return;
  const auto limit_coordinate = [](int value) { return std::clamp(value, 0, MonitorLayout::kMaxCoordinate); };
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    const PixelRectangle& area = layout_.monitors[index];
    windows_[index].set_remote_cursor(
        has_input_ ? CursorImage{} : *cursor_shape_,
        {limit_coordinate(cursor_position_->x) - area.x, limit_coordinate(cursor_position_->y) - area.y});
    windows_[index].draw_picture();
  }
}

}  // namespace vuora
