#include "media/x_input.h"

#include <X11/XKBlib.h>
#include <X11/extensions/XTest.h>
#include <X11/keysym.h>

#include <cstring>
#include <set>
#include <span>
#include <utility>

#include "media/x_connection.h"

namespace vuora {
namespace {

/// The XTEST pointer has 10 buttons.
constexpr std::uint8_t kMaxButton = 10;

/// Returns the key code of each XKB key name. A display without XKEYBOARD has none, and its keys travel as keysyms.
std::map<std::string, KeyCode> read_keycodes(Display* display, bool includes_aliases) {
  const std::unique_ptr<XkbDescRec, void (*)(XkbDescPtr)> keyboard(
      XkbGetMap(display, 0, XkbUseCoreKbd), [](XkbDescPtr description) { XkbFreeKeyboard(description, 0, True); });
  if (!keyboard || XkbGetNames(display, XkbKeyNamesMask | XkbKeyAliasesMask, keyboard.get()) != Success) return {};
  const auto convert_name = [](const char* name) { return std::string(name, ::strnlen(name, XkbKeyNameLength)); };
  std::map<std::string, KeyCode> keycodes;
  for (int keycode = keyboard->min_key_code; keycode <= keyboard->max_key_code; ++keycode) {
    keycodes[convert_name(keyboard->names->keys[keycode].name)] = keycode;
  }
  for (const XkbKeyAliasRec& alias : std::span(keyboard->names->key_aliases, keyboard->names->num_key_aliases)) {
    if (includes_aliases) keycodes.emplace(convert_name(alias.alias), keycodes[convert_name(alias.real)]);
  }
  keycodes.erase("");
  return keycodes;
}

class XInput final : public InputSink {
 public:
  explicit XInput(const std::string& display_name)
      : display_(open_display(display_name, "XTEST")),
        keycodes_(read_keycodes(display_.get(), /*includes_aliases=*/true)) {
    XSetIOErrorExitHandler(
        display_.get(),
        [](Display* /*display*/, void* self) { static_cast<XInput*>(self)->is_connection_lost_ = true; }, this);
    // The X server keeps what a killed sender held, and ignores the release of anything else.
    int min_keycode = 0;
    int max_keycode = 0;
    XDisplayKeycodes(display_.get(), &min_keycode, &max_keycode);
    for (int keycode = min_keycode; keycode <= max_keycode; ++keycode) held_keycodes_.insert(keycode);
    for (std::uint32_t button = 1; button <= kMaxButton; ++button) held_buttons_.insert(button);
    release_held_input();
  }
  ~XInput() override {
    // After an I/O error, the display stays locked by the thread that saw it, so any call from here would block.
    if (is_connection_lost_) {
      std::ignore = display_.release();
    } else {
      release_held_input();
    }
  }

  void apply_event(const InputEvent& event) override {
    std::visit([&](const auto& alternative) { inject_event(alternative); }, event);
    XFlush(display_.get());
  }

  void release_held_input() override {
    for (const std::uint32_t keycode : std::exchange(held_keycodes_, {})) {
      XTestFakeKeyEvent(display_.get(), keycode, False, CurrentTime);
    }
    XFlush(display_.get());
    for (const std::uint32_t button : std::exchange(held_buttons_, {})) {
      apply_event(ButtonEvent{.button = static_cast<std::uint8_t>(button)});
    }
  }

 private:
  static void record_state(std::set<std::uint32_t>& held_codes, std::uint32_t code, bool is_pressed) {
    held_codes.erase(code);
    if (is_pressed) held_codes.insert(code);
  }

  /// The X server decides at a press whether to repeat it, so its repeat is off only for that request.
  void press_key(KeyCode keycode) {
    XKeyboardState keyboard{};
    XGetKeyboardControl(display_.get(), &keyboard);
    if (held_keycodes_.contains(keycode)) {
      if ((static_cast<std::uint8_t>(keyboard.auto_repeats[keycode / 8]) & (1U << (keycode % 8))) == 0) return;
      XTestFakeKeyEvent(display_.get(), keycode, False, CurrentTime);
    }
    XAutoRepeatOff(display_.get());
    XTestFakeKeyEvent(display_.get(), keycode, True, CurrentTime);
    if (keyboard.global_auto_repeat == AutoRepeatModeOn) XAutoRepeatOn(display_.get());
  }

  void inject_event(const KeyEvent& event) {
    const auto entry = keycodes_.find(event.key_name);
    if (entry == keycodes_.end() && event.keysym == NoSymbol) return;
    const KeyCode keycode = entry != keycodes_.end() ? entry->second : XKeysymToKeycode(display_.get(), event.keysym);
    if (keycode == 0) return;
    if (event.is_pressed) {
      press_key(keycode);
    } else {
      XTestFakeKeyEvent(display_.get(), keycode, False, CurrentTime);
    }
    record_state(held_keycodes_, keycode, event.is_pressed);
  }

  void inject_event(const ButtonEvent& event) {
    if (event.button == 0 || event.button > kMaxButton) return;
    XTestFakeButtonEvent(display_.get(), event.button, event.is_pressed, CurrentTime);
    record_state(held_buttons_, event.button, event.is_pressed);
  }

  void inject_event(const PointerEvent& event) {
    XTestFakeMotionEvent(display_.get(), DefaultScreen(display_.get()), event.x, event.y, CurrentTime);
  }

  void inject_event(const LockEvent& event) {
    const unsigned num_lock_mask = XkbKeysymToModifiers(display_.get(), XK_Num_Lock);
    XkbLockModifiers(display_.get(), XkbUseCoreKbd, LockMask | num_lock_mask,
                     (event.is_caps_lock_on ? LockMask : 0) | (event.is_num_lock_on ? num_lock_mask : 0));
  }

  bool is_connection_lost_ = false;
  DisplayPointer display_;
  std::map<std::string, KeyCode> keycodes_;
  std::set<std::uint32_t> held_keycodes_;
  std::set<std::uint32_t> held_buttons_;
};

}  // namespace

std::map<unsigned, std::string> read_x_key_names(const std::string& display_name) {
  const DisplayPointer display = open_display(display_name, nullptr);
  std::map<unsigned, std::string> names;
  for (const auto& [name, keycode] : read_keycodes(display.get(), /*includes_aliases=*/false)) names[keycode] = name;
  return names;
}

std::unique_ptr<InputSink> open_x_input(const std::string& display_name) {
  return std::make_unique<XInput>(display_name);
}

}  // namespace vuora
