#pragma once

#include <SDL.h>

#include <functional>
#include <map>
#include <optional>

#include "media/input_event.h"

namespace vuora {

/// Converts SDL's keyboard and mouse events to the desktop's input.
class ViewerInput {
 public:
  using InputHandler = std::function<void(const InputEvent&)>;

  explicit ViewerInput(InputHandler handle_input) : handle_input_(std::move(handle_input)) {}

  /// Call it for each event of the window system. `origin` is where the event's window starts on the desktop.
  void convert_event(const SDL_Event& event, SDL_Point origin);

 private:
  /// What an X key press tells, and SDL's event for it does not.
  struct XKeyPress {
    std::string key_name;
    std::optional<LockEvent> locks;
  };

  /// The result is empty for any other event.
  [[nodiscard]] XKeyPress read_x_key_press(const SDL_Event& event);
  void convert_key(const SDL_KeyboardEvent& event);

  InputHandler handle_input_;
  /// On X11, SDL reports a remapped modifier by its function. The X event just before that has its position.
  XKeyPress x_press_;
  std::map<unsigned, std::string> x_key_names_;
  std::map<SDL_Scancode, KeyEvent> pressed_keys_;
};

}  // namespace vuora
