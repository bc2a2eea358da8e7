#pragma once

#include <X11/Xlib.h>

#include <memory>
#include <string>

#include "core/base/time.h"
#include "platform/io/event_counter.h"

namespace vuora {

using DisplayPointer = std::unique_ptr<Display, int (*)(Display*)>;

/// Throws InputError if the display cannot be opened, or lacks `required_extension` unless that is null.
[[nodiscard]] DisplayPointer open_display(const std::string& name, const char* required_extension);
/// Waits for input from the X server, or for `wake_event`, which it clears. Events that Xlib has already read do not
/// end the wait. Returns false if the server has closed the connection.
[[nodiscard]] bool wait_for_events(Display* display, Duration timeout, EventCounter& wake_event);
[[nodiscard]] bool is_connected(Display* display);

}  // namespace vuora
