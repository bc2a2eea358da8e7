#include "media/x_display.h"

#include <X11/Xutil.h>
#include <X11/extensions/XShm.h>
#include <X11/extensions/XTest.h>
#include <sys/shm.h>

#include <set>

#include "core/base/error.h"
#include "platform/io/file_descriptor.h"

namespace vuora {
namespace {

using DisplayPointer = std::unique_ptr<Display, int (*)(Display*)>;

/// The XTEST pointer has 10 buttons, and Xlib ends the process on a request for another.
constexpr std::uint8_t kMaxButton = 10;

DisplayPointer open_display(const std::string& name, const char* required_extension) {
  DisplayPointer display(XOpenDisplay(name.c_str()), XCloseDisplay);
  if (!display) throw InputError("cannot open X display " + name);
  if (XInitExtension(display.get(), required_extension) == nullptr) {
    throw InputError("X display " + name + " lacks the extension " + required_extension);
  }
  return display;
}

class XCapture final : public ScreenCapture {
 public:
  explicit XCapture(const std::string& display_name) : display_(open_display(display_name, "MIT-SHM")) {
    const Screen* screen = DefaultScreenOfDisplay(display_.get());
    image_.reset(XShmCreateImage(display_.get(), screen->root_visual, screen->root_depth, ZPixmap, nullptr, &segment_,
                                 screen->width, screen->height));
    if (!image_ || image_->bits_per_pixel != 32 || image_->red_mask != 0xff0000 || image_->byte_order != LSBFirst) {
      throw InputError("X display " + display_name + " must have depth 24, got " + std::to_string(screen->root_depth));
    }
    const std::size_t size = static_cast<std::size_t>(image_->bytes_per_line) * image_->height;
    segment_.shmid = check_system_call(::shmget(IPC_PRIVATE, size, IPC_CREAT | 0600), "create shared memory");
    segment_.shmaddr = image_->data = static_cast<char*>(::shmat(segment_.shmid, nullptr, 0));
    XShmAttach(display_.get(), &segment_);
    XSync(display_.get(), False);
    ::shmctl(segment_.shmid, IPC_RMID, nullptr);
    if (reinterpret_cast<std::intptr_t>(segment_.shmaddr) == -1) throw std::bad_alloc();
  }
  ~XCapture() override { ::shmdt(segment_.shmaddr); }

  ScreenImage capture_image() override {
    if (XShmGetImage(display_.get(), DefaultRootWindow(display_.get()), image_.get(), 0, 0, AllPlanes) == False) {
      throw std::runtime_error("cannot capture the X display");
    }
    return {.width = image_->width,
            .height = image_->height,
            .row_size = image_->bytes_per_line,
            .pixels = reinterpret_cast<const std::uint8_t*>(image_->data)};
  }

 private:
  DisplayPointer display_;
  XShmSegmentInfo segment_{};
  std::unique_ptr<XImage, void (*)(XImage*)> image_{nullptr, [](XImage* image) { XDestroyImage(image); }};
};

class XInput final : public InputSink {
 public:
  explicit XInput(const std::string& display_name) : display_(open_display(display_name, "XTEST")) {}
  ~XInput() override { release_held_input(); }

  void apply_event(const InputEvent& event) override {
    std::visit([&](const auto& alternative) { inject_event(alternative); }, event);
    XFlush(display_.get());
  }

  void release_held_input() override {
    for (const std::uint32_t keysym : std::exchange(held_keysyms_, {})) apply_event(KeyEvent{.keysym = keysym});
    for (const std::uint32_t button : std::exchange(held_buttons_, {})) {
      apply_event(ButtonEvent{.button = static_cast<std::uint8_t>(button)});
    }
  }

 private:
  static void record_state(std::set<std::uint32_t>& held_codes, std::uint32_t code, bool is_pressed) {
    held_codes.erase(code);
    if (is_pressed) held_codes.insert(code);
  }

  void inject_event(const KeyEvent& event) {
    const KeyCode keycode = XKeysymToKeycode(display_.get(), event.keysym);
    if (keycode == 0) return;
    XTestFakeKeyEvent(display_.get(), keycode, event.is_pressed, CurrentTime);
    record_state(held_keysyms_, event.keysym, event.is_pressed);
  }

  void inject_event(const ButtonEvent& event) {
    if (event.button == 0 || event.button > kMaxButton) return;
    XTestFakeButtonEvent(display_.get(), event.button, event.is_pressed, CurrentTime);
    record_state(held_buttons_, event.button, event.is_pressed);
  }

  void inject_event(const PointerEvent& event) {
    XTestFakeMotionEvent(display_.get(), DefaultScreen(display_.get()), event.x, event.y, CurrentTime);
  }

  DisplayPointer display_;
  std::set<std::uint32_t> held_keysyms_;
  std::set<std::uint32_t> held_buttons_;
};

}  // namespace

std::unique_ptr<ScreenCapture> open_x_capture(const std::string& display_name) {
  return std::make_unique<XCapture>(display_name);
}

std::unique_ptr<InputSink> open_x_input(const std::string& display_name) {
  return std::make_unique<XInput>(display_name);
}

}  // namespace vuora
