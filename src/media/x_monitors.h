#pragma once

// The monitors of an X display, through RandR.

#include <X11/Xlib.h>

#include "media/input_event.h"
#include "media/monitor_layout.h"

namespace vuora {

/// Returns the monitors as arrange_monitors does. A display without RandR 1.5 has one.
[[nodiscard]] std::vector<PixelRectangle> read_x_monitors(Display* display, const PixelRectangle& screen);
/// Throws InputError unless the display has RandR 1.5 and exactly one connected output.
void check_x_resizable(Display* display);
/// Gives that output a new mode, and divides it into monitors as fit_monitors does.
void resize_x_monitors(Display* display, const std::vector<MonitorSize>& sizes);

}  // namespace vuora
