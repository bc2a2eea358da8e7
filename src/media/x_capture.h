#pragma once

#include <memory>
#include <string>

#include "core/base/time.h"
#include "media/cursor_shape.h"
#include "media/input_event.h"
#include "media/screen_picture.h"
#include "platform/io/event_counter.h"

namespace vuora {

/// It has its own connection, for use by one thread. Methods throw std::runtime_error once the display has closed.
class ScreenCapture {
 public:
  virtual ~ScreenCapture() = default;

  /// Waits until one of the `take_` methods has something, or for `wake_event`.
  virtual void wait_for_change(Duration timeout, EventCounter& wake_event) = 0;
  /// Returns the monitors at the first call, and whenever they may have changed.
  [[nodiscard]] virtual std::optional<std::vector<PixelRectangle>> take_monitors() = 0;
  /// Throws InputError if resize_monitors cannot work.
  virtual void check_resizable() = 0;
  virtual void resize_monitors(const std::vector<MonitorSize>& sizes) = 0;
  /// Returns the pointer's image, once after each change.
  [[nodiscard]] virtual std::optional<CursorImage> take_cursor_shape() = 0;
  [[nodiscard]] virtual CursorPosition read_cursor_position() = 0;
  /// Returns the areas in which programs have drawn since the last call.
  [[nodiscard]] virtual std::vector<PixelRectangle> take_damage() = 0;
  /// `area` is within a monitor. The image is valid until the next call. Returns nothing if the screen has shrunk.
  [[nodiscard]] virtual std::optional<ScreenImage> capture_area(const PixelRectangle& area) = 0;
};

/// Throws InputError if the display cannot be opened or lacks an extension.
[[nodiscard]] std::unique_ptr<ScreenCapture> open_x_capture(const std::string& display_name);

}  // namespace vuora
