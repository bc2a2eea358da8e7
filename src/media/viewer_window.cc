#include "media/viewer_window.h"

#include <SDL_syswm.h>
#include <X11/Xutil.h>
#include <X11/keysym.h>

#include <map>
#include <utility>

#include "core/base/error.h"
#include "media/key_names.h"
#include "media/x_display.h"

namespace vuora {
namespace {

/// The window's size until the first picture.
constexpr SDL_Point kInitialSize{640, 360};
constexpr std::uint8_t kWheelUpButton = 4;
constexpr std::uint8_t kWheelDownButton = 5;
constexpr std::uint8_t kWheelLeftButton = 6;
constexpr std::uint8_t kWheelRightButton = 7;
/// X numbers the side buttons after the four wheel directions.
constexpr std::uint8_t kSideButtonOffset = 4;
constexpr std::uint32_t kUnicodeKeysymOffset = 0x1000000;

void check_sdl_call(bool has_succeeded, const std::string& operation) {
  if (!has_succeeded) throw std::runtime_error("cannot " + operation + ": " + SDL_GetError());
}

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

void turn_wheel(std::uint8_t button, int step_count, const ViewerWindow::InputHandler& handle_input) {
  for (int step = 0; step < step_count; ++step) {
    for (const bool is_pressed : {true, false}) handle_input(ButtonEvent{button, is_pressed});
  }
}

void convert_input(const SDL_Event& event, const ViewerWindow::InputHandler& handle_input) {
  if (event.type == SDL_MOUSEBUTTONDOWN || event.type == SDL_MOUSEBUTTONUP) {
    const std::uint8_t button = event.button.button + (event.button.button >= SDL_BUTTON_X1 ? kSideButtonOffset : 0);
    handle_input(PointerEvent{event.button.x, event.button.y});
    handle_input(ButtonEvent{button, event.type == SDL_MOUSEBUTTONDOWN});
  } else if (event.type == SDL_MOUSEMOTION) {
    handle_input(PointerEvent{event.motion.x, event.motion.y});
  } else if (event.type == SDL_MOUSEWHEEL) {
    turn_wheel(event.wheel.y > 0 ? kWheelUpButton : kWheelDownButton, std::abs(event.wheel.y), handle_input);
    turn_wheel(event.wheel.x > 0 ? kWheelRightButton : kWheelLeftButton, std::abs(event.wheel.x), handle_input);
  }
}

}  // namespace

ViewerWindow::ViewerWindow() {
  SDL_SetHint(SDL_HINT_NO_SIGNAL_HANDLERS, "1");
  SDL_SetHint(SDL_HINT_VIDEODRIVER, "x11,wayland");  // Without a display, SDL would fall back to an invisible window.
  SDL_SetHint(SDL_HINT_RENDER_SCALE_QUALITY, "linear");
  check_sdl_call(
      SDL_Init(SDL_INIT_VIDEO) == 0 &&
          SDL_CreateWindowAndRenderer(kInitialSize.x, kInitialSize.y, SDL_WINDOW_RESIZABLE, &window_, &renderer_) == 0,
      "open a window");
  SDL_SetWindowTitle(window_, "Vuora Desk");
  SDL_EventState(SDL_SYSWMEVENT, SDL_ENABLE);
  SDL_StopTextInput();  // An input method would consume dead keys.
}

ViewerWindow::~ViewerWindow() {
  SDL_DestroyRenderer(renderer_);
  SDL_Quit();
}

void ViewerWindow::show_picture(const AVFrame& picture) {
  if (picture.format != AV_PIX_FMT_YUV420P && picture.format != AV_PIX_FMT_YUVJ420P) {
    throw InputError("the stream's pixel format must be yuv420p");
  }
  if (picture.width != texture_size_.x || picture.height != texture_size_.y) {
    SDL_DestroyTexture(texture_);
    texture_ =
        SDL_CreateTexture(renderer_, SDL_PIXELFORMAT_IYUV, SDL_TEXTUREACCESS_STREAMING, picture.width, picture.height);
    check_sdl_call(texture_ != nullptr, "create a texture");
    texture_size_ = {picture.width, picture.height};
    SDL_SetWindowSize(window_, picture.width, picture.height);
    SDL_SetWindowPosition(window_, SDL_WINDOWPOS_CENTERED, SDL_WINDOWPOS_CENTERED);
    SDL_RenderSetLogicalSize(renderer_, picture.width, picture.height);  // Also scales pointer events.
  }
  check_sdl_call(SDL_UpdateYUVTexture(texture_, nullptr, picture.data[0], picture.linesize[0], picture.data[1],
                                      picture.linesize[1], picture.data[2], picture.linesize[2]) == 0,
                 "update the texture");
  draw_texture();
}

void ViewerWindow::set_cursor(CursorImage shape) {
  SDL_ShowCursor(shape.pixels.empty() ? SDL_DISABLE : SDL_ENABLE);
  if (shape.pixels.empty()) return;
  SDL_Surface* surface = SDL_CreateRGBSurfaceWithFormatFrom(shape.pixels.data(), shape.width, shape.height, 32,
                                                            shape.width * 4, SDL_PIXELFORMAT_RGBA32);
  SDL_Cursor* cursor = SDL_CreateColorCursor(surface, shape.hotspot_x, shape.hotspot_y);
  SDL_FreeSurface(surface);
  if (cursor == nullptr) return;  // The hotspot is outside the image.
  SDL_SetCursor(cursor);
  SDL_FreeCursor(std::exchange(cursor_, cursor));
}

std::optional<std::string> ViewerWindow::find_x_display() const {
  SDL_SysWMinfo system{};
  SDL_VERSION(&system.version);
  if (SDL_GetWindowWMInfo(window_, &system) == SDL_FALSE || system.subsystem != SDL_SYSWM_X11) return std::nullopt;
  return DisplayString(system.info.x11.display);
}

bool ViewerWindow::poll_events(const InputHandler& handle_input) {
  SDL_Event event;
  // On X11, SDL reports a remapped modifier by its function. The X event just before that has its position.
  XKeyPress x_press;
  while (SDL_PollEvent(&event) == 1) {
    if (event.type == SDL_QUIT) return false;
    if (event.type == SDL_WINDOWEVENT) draw_texture();
    if (event.type == SDL_KEYDOWN || event.type == SDL_KEYUP) convert_key(event.key, x_press, handle_input);
    convert_input(event, handle_input);
    x_press = read_x_key_press(event);
  }
  return true;
}

ViewerWindow::XKeyPress ViewerWindow::read_x_key_press(const SDL_Event& event) {
  if (event.type != SDL_SYSWMEVENT || event.syswm.msg->subsystem != SDL_SYSWM_X11) return {};
  const XEvent& x_event = event.syswm.msg->msg.x11.event;
  if (x_event.type != KeyPress) return {};
  if (x_key_names_.empty()) x_key_names_ = read_x_key_names(DisplayString(x_event.xkey.display));
  const unsigned state = x_event.xkey.state;
  return {x_key_names_[x_event.xkey.keycode], LockEvent{(state & LockMask) != 0, (state & Mod2Mask) != 0}};
}

void ViewerWindow::convert_key(const SDL_KeyboardEvent& event, const XKeyPress& x_press,
                               const InputHandler& handle_input) {
  KeyEvent& key = pressed_keys_[event.keysym.scancode];  // The layout can change before the release.
  key.is_pressed = event.type == SDL_KEYDOWN;
  if (key.is_pressed && event.repeat == 0) {
    key.keysym = convert_to_keysym(event.keysym.sym);
    // A modifier that is held when the window gains the focus has no X event, and travels as its keysym.
    const bool is_position_unknown =
        IsModifierKey(key.keysym) && std::string_view(SDL_GetCurrentVideoDriver()) == "x11";
    key.key_name =
        !x_press.key_name.empty() || is_position_unknown ? x_press.key_name : find_key_name(event.keysym.scancode);
  }
  if (key.keysym == 0 && key.key_name.empty()) return;
  if (key.is_pressed && !IsModifierKey(key.keysym)) {
    const unsigned modifiers = event.keysym.mod;
    handle_input(x_press.locks.value_or(LockEvent{(modifiers & KMOD_CAPS) != 0, (modifiers & KMOD_NUM) != 0}));
  }
  handle_input(key);
}

void ViewerWindow::draw_texture() {
  SDL_RenderClear(renderer_);
  if (texture_ != nullptr) SDL_RenderCopy(renderer_, texture_, nullptr, nullptr);
  SDL_RenderPresent(renderer_);
}

}  // namespace vuora
