#pragma once

#include <memory>
#include <optional>
#include <string>

#include "platform/io/event_counter.h"

namespace vuora {

/// The text of a display's clipboard. It has its own connection, for use by one thread.
class Clipboard {
 public:
  virtual ~Clipboard() = default;

  /// Serves other programs' requests, and returns the text that one of them has copied since the last call.
  [[nodiscard]] virtual std::optional<std::string> poll_text() = 0;
  /// Waits until poll_text has work, or for `wake_event`. Returns false if the display has closed.
  [[nodiscard]] virtual bool wait_for_change(EventCounter& wake_event) = 0;
  virtual void set_text(std::string text) = 0;
};

/// With `reads_current_text`, text that is already in the clipboard counts as just copied.
/// Throws InputError if the display cannot be opened or lacks XFIXES.
[[nodiscard]] std::unique_ptr<Clipboard> open_x_clipboard(const std::string& display_name, bool reads_current_text);

}  // namespace vuora
