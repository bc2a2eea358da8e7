#pragma once

// Capture of an X display, and input to it. Each object has its own connection, for use by one thread.

#include <map>
#include <memory>
#include <string>

#include "core/base/time.h"
#include "media/cursor_shape.h"
#include "media/input_event.h"

namespace vuora {

struct ScreenImage {
  int width = 0;
  int height = 0;
  int row_size = 0;
  const std::uint8_t* pixels = nullptr;  // In BGRX order. Valid until the next capture.
};

class ScreenCapture {
 public:
  virtual ~ScreenCapture() = default;

  /// Returns whether the screen has changed since the last capture. It may return false before `timeout`.
  [[nodiscard]] virtual bool wait_for_change(Duration timeout) = 0;
  /// Returns the pointer's image, once after each change that wait_for_change has seen.
  [[nodiscard]] virtual std::optional<CursorImage> take_cursor_shape() = 0;
  [[nodiscard]] virtual ScreenImage capture_image() = 0;
};

/// Both throw InputError if the display cannot be opened or lacks an extension.
[[nodiscard]] std::unique_ptr<ScreenCapture> open_x_capture(const std::string& display_name);
/// The sink releases held keys and buttons when it is destroyed.
[[nodiscard]] std::unique_ptr<InputSink> open_x_input(const std::string& display_name);

/// Returns the XKB name of each key code.
[[nodiscard]] std::map<unsigned, std::string> read_x_key_names(const std::string& display_name);

}  // namespace vuora
