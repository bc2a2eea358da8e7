#pragma once

#include <SDL.h>

#include <functional>
#include <map>
#include <optional>

#include "media/cursor_shape.h"
#include "media/input_event.h"
#include "media/libav.h"

namespace vuora {

/// A resizable window that shows the desktop. Only the main thread may use it.
class ViewerWindow {
 public:
  using InputHandler = std::function<void(const InputEvent&)>;

  ViewerWindow();
  ViewerWindow(const ViewerWindow&) = delete;
  ViewerWindow& operator=(const ViewerWindow&) = delete;
  ~ViewerWindow();

  /// Throws InputError unless `picture` is 8-bit 4:2:0.
  void show_picture(const AVFrame& picture);
  void set_cursor(CursorImage shape);
  /// Returns the name of the X display that shows the window, if one does.
  [[nodiscard]] std::optional<std::string> find_x_display() const;
  /// Passes pending input to `handle_input`. Returns false if the user has closed the window.
  [[nodiscard]] bool poll_events(const InputHandler& handle_input);

 private:
  /// What an X key press tells, and SDL's event for it does not.
  struct XKeyPress {
    std::string key_name;
    std::optional<LockEvent> locks;
  };

  void draw_texture();
  /// The result is empty for any other event.
  [[nodiscard]] XKeyPress read_x_key_press(const SDL_Event& event);
  void convert_key(const SDL_KeyboardEvent& event, const XKeyPress& x_press, const InputHandler& handle_input);

  SDL_Window* window_ = nullptr;
  SDL_Renderer* renderer_ = nullptr;
  SDL_Texture* texture_ = nullptr;  // The renderer owns it.
  SDL_Cursor* cursor_ = nullptr;
  SDL_Point texture_size_{};
  std::map<unsigned, std::string> x_key_names_;
  std::map<SDL_Scancode, KeyEvent> pressed_keys_;
};

}  // namespace vuora
