#include "media/x_display.h"

#include <X11/XKBlib.h>
#include <X11/Xutil.h>
#include <X11/extensions/XShm.h>
#include <X11/extensions/XTest.h>
#include <X11/extensions/Xdamage.h>
#include <X11/extensions/Xfixes.h>
#include <X11/keysym.h>
#include <poll.h>
#include <sys/shm.h>

#include <cstring>
#include <map>
#include <set>
#include <span>

#include "core/base/error.h"
#include "media/x_connection.h"
#include "platform/io/file_descriptor.h"

namespace vuora {
namespace {

/// The XTEST pointer has 10 buttons.
constexpr std::uint8_t kMaxButton = 10;

/// An image in memory that the X server shares.
class SharedImage {
 public:
  SharedImage(Display* display, unsigned width, unsigned height) : display_(display) {
    const Screen* screen = DefaultScreenOfDisplay(display);
    image_.reset(
        XShmCreateImage(display, screen->root_visual, screen->root_depth, ZPixmap, nullptr, &segment_, width, height));
    if (!image_ || image_->bits_per_pixel != 32 || image_->red_mask != 0xff0000 || image_->byte_order != LSBFirst) {
      throw InputError(std::string("X display ") + DisplayString(display) + " must have depth 24, got " +
                       std::to_string(screen->root_depth));
    }
    const std::size_t size = static_cast<std::size_t>(image_->bytes_per_line) * image_->height;
    segment_.shmid = check_system_call(::shmget(IPC_PRIVATE, size, IPC_CREAT | 0600), "create shared memory");
    segment_.shmaddr = image_->data = static_cast<char*>(::shmat(segment_.shmid, nullptr, 0));
    XShmAttach(display, &segment_);
    XSync(display, False);
    ::shmctl(segment_.shmid, IPC_RMID, nullptr);
    if (reinterpret_cast<std::intptr_t>(segment_.shmaddr) == -1) throw std::bad_alloc();
  }
  ~SharedImage() {
    XShmDetach(display_, &segment_);
    ::shmdt(segment_.shmaddr);
  }

  [[nodiscard]] XImage& get_image() const { return *image_; }

 private:
  Display* display_;
  XShmSegmentInfo segment_{};
  std::unique_ptr<XImage, void (*)(XImage*)> image_{nullptr, [](XImage* image) { XDestroyImage(image); }};
};

class XCapture final : public ScreenCapture {
 public:
  explicit XCapture(const std::string& display_name) : display_(open_display(display_name, "MIT-SHM")) {
    Display* const display = display_.get();
    int error_base = 0;
    if (XDamageQueryExtension(display, &damage_event_base_, &error_base) == False ||
        XFixesQueryExtension(display, &fixes_event_base_, &error_base) == False) {
      throw InputError("X display " + display_name + " lacks the extension DAMAGE or XFIXES");
    }
    damage_ = XDamageCreate(display, DefaultRootWindow(display), XDamageReportNonEmpty);
    XFixesSelectCursorInput(display, DefaultRootWindow(display), XFixesDisplayCursorNotifyMask);
    XSelectInput(display, DefaultRootWindow(display), StructureNotifyMask);
  }

  bool wait_for_change(Duration timeout) override {
    read_events();
    if (has_changed_) return true;
    pollfd connection{.fd = ConnectionNumber(display_.get()), .events = POLLIN | POLLRDHUP};
    ::poll(&connection, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
    if ((connection.revents & ~POLLIN) != 0) throw std::runtime_error(kConnectionLostMessage);
    read_events();
    return has_changed_;
  }

  std::optional<CursorImage> take_cursor_shape() override {
    if (!std::exchange(has_new_cursor_, false)) return std::nullopt;
    const std::unique_ptr<XFixesCursorImage, int (*)(void*)> image(XFixesGetCursorImage(display_.get()), XFree);
    if (!image || std::max(image->width, image->height) > CursorImage::kMaxSide) return std::nullopt;
    CursorImage shape{image->width, image->height, image->xhot, image->yhot};
    for (const auto pixel : std::span(image->pixels, std::size_t{image->width} * image->height)) {
      const auto alpha = (pixel >> 24) & 0xff;  // X has multiplied the colors by it.
      for (const int shift : {16, 8, 0}) {
        shape.pixels.push_back(alpha > 0 ? std::min(((pixel >> shift) & 0xff) * 255 / alpha, 255UL) : 0);
      }
      shape.pixels.push_back(alpha);
    }
    return shape;
  }

  ScreenImage capture_image() override {
    has_changed_ = false;
    XDamageSubtract(display_.get(), damage_, None, None);
    resize_image();
    while (XShmGetImage(display_.get(), DefaultRootWindow(display_.get()), &image_->get_image(), 0, 0, AllPlanes) ==
           False) {
      if (!resize_image()) throw std::runtime_error("cannot capture the X display");
    }
    const XImage& image = image_->get_image();
    return {.width = image.width,
            .height = image.height,
            .row_size = image.bytes_per_line,
            .pixels = reinterpret_cast<const std::uint8_t*>(image.data)};
  }

 private:
  static constexpr const char* kConnectionLostMessage = "the connection to the X display was lost";

  void read_events() {
    while (XPending(display_.get()) > 0) {
      XEvent event;
      XNextEvent(display_.get(), &event);
      has_changed_ |= event.type == damage_event_base_ + XDamageNotify || event.type == ConfigureNotify;
      has_new_cursor_ |= event.type == fixes_event_base_ + XFixesCursorNotify;
    }
  }

  /// Returns false if the image already has the display's size.
  bool resize_image() {
    XWindowAttributes root;
    if (XGetWindowAttributes(display_.get(), DefaultRootWindow(display_.get()), &root) == 0) {
      throw std::runtime_error(kConnectionLostMessage);
    }
    if (image_ && image_->get_image().width == root.width && image_->get_image().height == root.height) return false;
    image_ = std::make_unique<SharedImage>(display_.get(), root.width, root.height);
    return true;
  }

  DisplayPointer display_;
  std::unique_ptr<SharedImage> image_;
  int damage_event_base_ = 0;
  int fixes_event_base_ = 0;
  Damage damage_ = None;
  bool has_changed_ = true;
  bool has_new_cursor_ = true;
};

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

std::unique_ptr<ScreenCapture> open_x_capture(const std::string& display_name) {
  return std::make_unique<XCapture>(display_name);
}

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
