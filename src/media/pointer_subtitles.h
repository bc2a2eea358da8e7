#pragma once

// A recording shows the pointer as ASS subtitles, because the frames are stored unchanged and lack it.

#include <fmt/core.h>

#include "media/cursor_shape.h"
#include "media/monitor_layout.h"

namespace vuora {

[[nodiscard]] inline std::string format_pointer_header(const PixelRectangle& monitor) {
  return fmt::format(R"([Script Info]
ScriptType: v4.00+
PlayResX: {}
PlayResY: {}

[V4+ Styles]
Format: Name, Fontname, Fontsize, PrimaryColour, OutlineColour, BorderStyle, Outline, Shadow, Alignment
Style: Default,Sans,16,&H00FFFFFF,&H00000000,1,1,0,7

[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
)",
                     monitor.width, monitor.height);
}

/// Returns a Matroska block that draws an arrow, or nothing if `position` is not on `monitor`.
[[nodiscard]] inline std::optional<std::string> format_pointer_event(std::int64_t index, const PixelRectangle& monitor,
                                                                     const CursorPosition& position) {
  const std::int64_t x = std::int64_t{position.x} - monitor.x;
  const std::int64_t y = std::int64_t{position.y} - monitor.y;
  if (x < 0 || y < 0 || x >= monitor.width || y >= monitor.height) return std::nullopt;
  return fmt::format(R"({},0,Default,,0,0,0,,{{\pos({},{})\p1}}m 0 0 l 0 18 5 13 13 13)", index, x, y);
}

}  // namespace vuora
