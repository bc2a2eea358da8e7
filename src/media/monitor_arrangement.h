#pragma once

#include "media/input_event.h"
#include "media/monitor_layout.h"

namespace vuora {

/// H.264 level 6.2.
inline constexpr int kMaxPictureWidth = 8'192;
inline constexpr int kMaxPictureHeight = 4'352;

/// Returns what is streamed of a display's monitors: their parts within `screen` at even sizes, from left to right,
/// without those that mirror a part of another. If none remains, it returns the screen.
[[nodiscard]] std::vector<PixelRectangle> arrange_monitors(std::vector<PixelRectangle> areas,
                                                           const PixelRectangle& screen);

/// Places monitors from left to right, and shrinks them to fit `max_screen`. Returns none for an invalid request.
[[nodiscard]] std::vector<PixelRectangle> fit_monitors(const std::vector<MonitorSize>& sizes,
                                                       const PixelRectangle& max_screen);

}  // namespace vuora
