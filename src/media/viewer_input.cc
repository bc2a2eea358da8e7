#include "media/viewer_input.h"

#include <SDL_syswm.h>
#include <X11/Xutil.h>
#include <X11/keysym.h>

#include "media/key_names.h"
#include "media/x_input.h"

namespace vuora {
namespace {

constexpr std::uint8_t kWheelUpButton = 4;
constexpr std::uint8_t kWheelDownButton = 5;
constexpr std::uint8_t kWheelLeftButton = 6;
constexpr std::uint8_t kWheelRightButton = 7;
/// X numbers the side buttons after the four wheel directions.
constexpr std::uint8_t kSideButtonOffset = 4;
constexpr std::uint32_t kUnicodeKeysymOffset = 0x1000000;

/// Returns 0 for a key without a keysym.
std::uint32_t convert_to_keysym(SDL_Keycode key) {
  static const std::map<SDL_Keycode, std::uint32_t> named_keys{
      {SDLK_RETURN, XK_Return},
      {SDLK_BACKSPACE, XK_BackSpace},
      {SDLK_TAB, XK_Tab},
      {SDLK_ESCAPE, XK_Escape},
      {SDLK_DELETE, XK_Delete},
      {SDLK_INSERT, XK_Insert},
      {SDLK_HOME, XK_Home},
      {SDLK_END, XK_End},
      {SDLK_PAGEUP, XK_Page_Up},
      {SDLK_PAGEDOWN, XK_Page_Down},
      {SDLK_LEFT, XK_Left},
      {SDLK_RIGHT, XK_Right},
      {SDLK_UP, XK_Up},
      {SDLK_DOWN, XK_Down},
      {SDLK_LSHIFT, XK_Shift_L},
      {SDLK_RSHIFT, XK_Shift_R},
      {SDLK_LCTRL, XK_Control_L},
      {SDLK_RCTRL, XK_Control_R},
      {SDLK_LALT, XK_Alt_L},
      {SDLK_RALT, XK_Alt_R},
      {SDLK_LGUI, XK_Super_L},
      {SDLK_RGUI, XK_Super_R},
      {SDLK_CAPSLOCK, XK_Caps_Lock},
      {SDLK_NUMLOCKCLEAR, XK_Num_Lock},
      {SDLK_KP_0, XK_KP_0},
      {SDLK_KP_ENTER, XK_KP_Enter},
      {SDLK_KP_PLUS, XK_KP_Add},
      {SDLK_KP_MINUS, XK_KP_Subtract},
      {SDLK_KP_MULTIPLY, XK_KP_Multiply},
      {SDLK_KP_DIVIDE, XK_KP_Divide},
      {SDLK_KP_PERIOD, XK_KP_Decimal},
  };
  if (const auto entry = named_keys.find(key); entry != named_keys.end()) return entry->second;
  if (key >= SDLK_F1 && key <= SDLK_F12) return XK_F1 + (key - SDLK_F1);
  if (key >= SDLK_KP_1 && key <= SDLK_KP_9) return XK_KP_1 + (key - SDLK_KP_1);
  if ((key & SDLK_SCANCODE_MASK) != 0) return 0;
  return key <= XK_ydiaeresis ? key : kUnicodeKeysymOffset + key;  // Any other key code is a Unicode code point.
}

void turn_wheel(std::uint8_t button, int step_count, const ViewerInput::InputHandler& handle_input) {
  for (int step = 0; step < step_count; ++step) {
    for (const bool is_pressed : {true, false}) handle_input(ButtonEvent{button, is_pressed});
  }
}

void convert_mouse_event(const SDL_Event& event, SDL_Point origin, const ViewerInput::InputHandler& handle_input) {
  if (event.type == SDL_MOUSEBUTTONDOWN || event.type == SDL_MOUSEBUTTONUP) {
    const std::uint8_t button = event.button.button + (event.button.button >= SDL_BUTTON_X1 ? kSideButtonOffset : 0);
    handle_input(PointerEvent{origin.x + event.button.x, origin.y + event.button.y});
    handle_input(ButtonEvent{button, event.type == SDL_MOUSEBUTTONDOWN});
  } else if (event.type == SDL_MOUSEMOTION) {
    handle_input(PointerEvent{origin.x + event.motion.x, origin.y + event.motion.y});
  } else if (event.type == SDL_MOUSEWHEEL) {
    turn_wheel(event.wheel.y > 0 ? kWheelUpButton : kWheelDownButton, std::abs(event.wheel.y), handle_input);
    turn_wheel(event.wheel.x > 0 ? kWheelRightButton : kWheelLeftButton, std::abs(event.wheel.x), handle_input);
  }
}

}  // namespace

void ViewerInput::convert_event(const SDL_Event& event, SDL_Point origin) {
  if (event.type == SDL_KEYDOWN || event.type == SDL_KEYUP) convert_key(event.key);
  convert_mouse_event(event, origin, handle_input_);
  x_press_ = read_x_key_press(event);
}

ViewerInput::XKeyPress ViewerInput::read_x_key_press(const SDL_Event& event) {
  if (event.type != SDL_SYSWMEVENT || event.syswm.msg->subsystem != SDL_SYSWM_X11) return {};
  const XEvent& x_event = event.syswm.msg->msg.x11.event;
  if (x_event.type != KeyPress) return {};
  if (x_key_names_.empty()) x_key_names_ = read_x_key_names(DisplayString(x_event.xkey.display));
  const unsigned state = x_event.xkey.state;
  return {x_key_names_[x_event.xkey.keycode], LockEvent{(state & LockMask) != 0, (state & Mod2Mask) != 0}};
}

void ViewerInput::convert_key(const SDL_KeyboardEvent& event) {
  KeyEvent& key = pressed_keys_[event.keysym.scancode];  // The layout can change before the release.
  key.is_pressed = event.type == SDL_KEYDOWN;
  if (key.is_pressed && event.repeat == 0) {
    key.keysym = convert_to_keysym(event.keysym.sym);
    // A modifier that is held when the window gains the focus has no X event, and travels as its keysym.
    const bool is_position_unknown =
        IsModifierKey(key.keysym) && std::string_view(SDL_GetCurrentVideoDriver()) == "x11";
    key.key_name =
        !x_press_.key_name.empty() || is_position_unknown ? x_press_.key_name : find_key_name(event.keysym.scancode);
  }
  if (key.keysym == 0 && key.key_name.empty()) return;
  if (key.is_pressed && !IsModifierKey(key.keysym)) {
    const unsigned modifiers = event.keysym.mod;
    handle_input_(x_press_.locks.value_or(LockEvent{(modifiers & KMOD_CAPS) != 0, (modifiers & KMOD_NUM) != 0}));
  }
  handle_input_(key);
}

}  // namespace vuora
