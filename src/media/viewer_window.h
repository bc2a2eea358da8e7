#pragma once

#include <SDL.h>

#include <optional>

#include "media/cursor_shape.h"
#include "media/input_event.h"
#include "media/libav.h"

namespace vuora {

/// Throws std::runtime_error with SDL's last error unless `has_succeeded`.
void check_sdl_call(bool has_succeeded, const std::string& operation);

/// A resizable window that shows one monitor, scaled to fit. Only the main thread may use it.
class ViewerWindow {
 public:
  ViewerWindow();
  ViewerWindow(const ViewerWindow&) = delete;
  ViewerWindow& operator=(const ViewerWindow&) = delete;
  ~ViewerWindow();

  [[nodiscard]] std::uint32_t get_id() const { return SDL_GetWindowID(window_); }
  [[nodiscard]] MonitorSize get_size() const;
  /// Returns the name of the X display that shows the window, if one does.
  [[nodiscard]] std::optional<std::string> find_x_display() const;
  void set_title(const std::string& title) { SDL_SetWindowTitle(window_, title.c_str()); }
  /// Returns whether the picture has a new size. Throws InputError unless it is 8-bit 4:2:0 or 4:4:4.
  bool set_picture(AvPointer<AVFrame> picture);
  /// Gives the window the picture's size, and moves it.
  void fit_to_picture(SDL_Point position);
  /// Draws `shape` with its hotspot at `position`, which is in the monitor's pixels, from the next draw_picture on.
  void set_remote_cursor(const CursorImage& shape, const CursorPosition& position);
  void draw_picture();
  /// Draws what the last set_picture has changed.
  void draw_changes();

 private:
  [[nodiscard]] bool is_scaled() const;

  SDL_Window* window_ = nullptr;
  SDL_Renderer* renderer_ = nullptr;
  SDL_Texture* texture_ = nullptr;  // The renderer owns both textures.
  SDL_Texture* cursor_texture_ = nullptr;
  SDL_Point texture_size_{};
  SDL_Rect cursor_area_{};
  AvPointer<AVFrame> picture_;  // What the texture holds.
  SDL_Rect changed_area_{};
};

}  // namespace vuora
