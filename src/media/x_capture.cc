#include "media/x_capture.h"

#include <X11/Xutil.h>
#include <X11/extensions/XShm.h>
#include <X11/extensions/Xdamage.h>
#include <X11/extensions/Xfixes.h>
#include <sys/shm.h>

#include <span>
#include <utility>

#include "core/base/error.h"
#include "media/x_connection.h"
#include "media/x_monitors.h"
#include "platform/io/file_descriptor.h"

namespace vuora {
namespace {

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

  /// `area` must be no larger than this image. Returns nothing if it is not within the screen.
  [[nodiscard]] std::optional<ScreenImage> capture_area(const PixelRectangle& area) {
    image_->width = area.width;
    image_->height = area.height;
    image_->bytes_per_line = area.width * ScreenImage::kPixelSize;
    if (XShmGetImage(display_, DefaultRootWindow(display_), image_.get(), area.x, area.y, AllPlanes) == False) {
      return std::nullopt;
    }
    return ScreenImage{.row_size = image_->bytes_per_line, .pixels = reinterpret_cast<std::uint8_t*>(image_->data)};
  }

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
    damage_ = XDamageCreate(display, root_, XDamageReportNonEmpty);
    region_ = XFixesCreateRegion(display, nullptr, 0);
    XFixesSelectCursorInput(display, root_, XFixesDisplayCursorNotifyMask);
    XSelectInput(display, root_, StructureNotifyMask);  // RandR sends ConfigureNotify for a change of monitors too.
  }

  void wait_for_change(Duration timeout, EventCounter& wake_event) override {
    read_events();
    if (has_damage_ || has_new_monitors_ || has_new_cursor_) return;
    if (!wait_for_events(display_.get(), timeout, wake_event)) throw std::runtime_error(kConnectionLostMessage);
    read_events();
  }

  std::optional<std::vector<PixelRectangle>> take_monitors() override {
    if (!std::exchange(has_new_monitors_, false)) return std::nullopt;
    XWindowAttributes root;
    if (XGetWindowAttributes(display_.get(), root_, &root) == 0) throw std::runtime_error(kConnectionLostMessage);
    image_ = std::make_unique<SharedImage>(display_.get(), root.width, root.height);
    return read_x_monitors(display_.get(), {0, 0, root.width, root.height});
  }

  void check_resizable() override { check_x_resizable(display_.get()); }
  void resize_monitors(const std::vector<MonitorSize>& sizes) override {
    resize_x_monitors(display_.get(), sizes);
    has_new_monitors_ = true;
  }

  std::optional<CursorImage> take_cursor_shape() override {
    if (!std::exchange(has_new_cursor_, false)) return std::nullopt;
    const std::unique_ptr<XFixesCursorImage, int (*)(void*)> image(XFixesGetCursorImage(display_.get()), XFree);
    if (!image || std::max(image->width, image->height) > CursorImage::kMaxSide) return std::nullopt;
    const std::span pixels(image->pixels, std::size_t{image->width} * image->height);
    if (std::ranges::all_of(pixels, [](auto pixel) { return (pixel & 0xff000000) == 0; })) return CursorImage{};
    // X permits a hotspot outside the image, and SDL does not.
    CursorImage shape{image->width, image->height, std::min<std::uint16_t>(image->xhot, image->width - 1),
                      std::min<std::uint16_t>(image->yhot, image->height - 1)};
    for (const auto pixel : pixels) {
      const auto alpha = (pixel >> 24) & 0xff;  // X has multiplied the colors by it.
      for (const int shift : {16, 8, 0}) {
        shape.pixels.push_back(alpha > 0 ? std::min(((pixel >> shift) & 0xff) * 255 / alpha, 255UL) : 0);
      }
      shape.pixels.push_back(alpha);
    }
    return shape;
  }

  CursorPosition read_cursor_position() override {
    CursorPosition position;
    Window window = None;
    int window_position = 0;
    unsigned buttons = 0;
    XQueryPointer(display_.get(), root_, &window, &window, &position.x, &position.y, &window_position, &window_position,
                  &buttons);
    return position;
  }

  std::vector<PixelRectangle> take_damage() override {
    if (!std::exchange(has_damage_, false)) return {};
    XDamageSubtract(display_.get(), damage_, None, region_);
    int count = 0;
    const std::unique_ptr<XRectangle, int (*)(void*)> rectangles(XFixesFetchRegion(display_.get(), region_, &count),
                                                                 XFree);
    std::vector<PixelRectangle> areas;
    for (const auto& [x, y, width, height] : std::span(rectangles.get(), count)) areas.push_back({x, y, width, height});
    return areas;
  }

  std::optional<ScreenImage> capture_area(const PixelRectangle& area) override {
    if (const std::optional<ScreenImage> image = image_->capture_area(area)) return image;
    read_events();
    if (!has_new_monitors_)
      throw std::runtime_error(is_connected(display_.get()) ? "cannot capture the X display" : kConnectionLostMessage);
    return std::nullopt;
  }

 private:
  static constexpr const char* kConnectionLostMessage = "the connection to the X display was lost";

  void read_events() {
    while (XPending(display_.get()) > 0) {
      XEvent event;
      XNextEvent(display_.get(), &event);
      has_damage_ |= event.type == damage_event_base_ + XDamageNotify;
      has_new_monitors_ |= event.type == ConfigureNotify;
      has_new_cursor_ |= event.type == fixes_event_base_ + XFixesCursorNotify;
    }
  }

  DisplayPointer display_;
  Window root_ = DefaultRootWindow(display_.get());
  std::unique_ptr<SharedImage> image_;
  int damage_event_base_ = 0;
  int fixes_event_base_ = 0;
  Damage damage_ = None;
  XserverRegion region_ = None;
  bool has_damage_ = false;
  bool has_new_monitors_ = true;
  bool has_new_cursor_ = true;
};

}  // namespace

std::unique_ptr<ScreenCapture> open_x_capture(const std::string& display_name) {
  return std::make_unique<XCapture>(display_name);
}

}  // namespace vuora
