#pragma once

// The desktop's monitors, and the SEI message that carries them in keyframes. docs/media.md defines the encoding.

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"

namespace vuora {

/// In the desktop's pixels.
struct PixelRectangle {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;

  bool operator==(const PixelRectangle&) const = default;
  [[nodiscard]] bool is_empty() const { return width <= 0 || height <= 0; }
  [[nodiscard]] PixelRectangle compute_intersection(const PixelRectangle& other) const {
    const int left = std::max(x, other.x);
    const int top = std::max(y, other.y);
    return {left, top, std::min(x + width, other.x + other.width) - left,
            std::min(y + height, other.y + other.height) - top};
  }
  /// Returns the smallest rectangle that contains both.
  [[nodiscard]] PixelRectangle compute_union(const PixelRectangle& other) const {
    if (is_empty() || other.is_empty()) return is_empty() ? other : *this;
    const int left = std::min(x, other.x);
    const int top = std::min(y, other.y);
    return {left, top, std::max(x + width, other.x + other.width) - left,
            std::max(y + height, other.y + other.height) - top};
  }
};

struct MonitorLayout {
  static constexpr std::size_t kMaxMonitorCount = 16;
  static constexpr int kMaxCoordinate = 32'767;

  std::vector<PixelRectangle> monitors;  // By monitor id.
  bool is_resizable = false;             // The desktop obeys a LayoutRequest.

  bool operator==(const MonitorLayout&) const = default;

  /// Returns the NAL unit that precedes a keyframe. Its text has no zero byte, and so needs no emulation prevention.
  [[nodiscard]] ByteVector encode_sei() const {
    std::string text(kUuid);
    for (const auto& [x, y, width, height] : monitors) {
      text += " " + std::to_string(width) + "x" + std::to_string(height) + "+" + std::to_string(x) + "+" +
              std::to_string(y);
    }
    if (is_resizable) text += " resizable";
    const std::string size = std::string(text.size() / 255, '\xff') + static_cast<char>(text.size() % 255);
    const std::string unit = std::string(kSeiPrefix) + size + text + kSeiEnd;
    return {unit.begin(), unit.end()};
  }

  /// Returns nothing unless `frame` starts with a valid layout.
  [[nodiscard]] static std::optional<MonitorLayout> decode_sei(ByteView frame) {
    std::string_view text = view_as_text(frame);
    if (!remove_prefix(text, kSeiPrefix)) return std::nullopt;
    text.remove_prefix(std::min(text.find_first_not_of('\xff'), text.size() - 1) + 1);
    if (!remove_prefix(text, kUuid)) return std::nullopt;
    text = text.substr(0, text.find(kSeiEnd));
    MonitorLayout layout;
    while (remove_prefix(text, " ")) {
      const std::string_view word = text.substr(0, text.find(' '));
      text.remove_prefix(word.size());
      layout.is_resizable |= word == "resizable";
      if (word.empty() || word.front() < '0' || word.front() > '9') continue;
      const std::optional<PixelRectangle> monitor = parse_geometry(word);
      if (!monitor || layout.monitors.size() == kMaxMonitorCount) return std::nullopt;
      layout.monitors.push_back(*monitor);
    }
    return layout.monitors.empty() ? std::nullopt : std::optional(std::move(layout));
  }

 private:
  /// A start code, the header of an SEI NAL unit, and the payload type `user_data_unregistered`.
  static constexpr std::string_view kSeiPrefix{"\0\0\0\1\6\5", 6};
  static constexpr std::string_view kUuid = "vuora-monitors-1";
  static constexpr char kSeiEnd = '\x80';

  static bool remove_prefix(std::string_view& text, std::string_view prefix) {
    if (!text.starts_with(prefix)) return false;
    text.remove_prefix(prefix.size());
    return true;
  }

  static std::optional<PixelRectangle> parse_geometry(std::string_view text) {
    PixelRectangle area;
    const auto parse_field = [&](std::string_view separator, int& value) {
      if (!remove_prefix(text, separator)) return false;
      const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
      text.remove_prefix(end - text.data());
      return error == std::errc{} && value >= 0 && value <= kMaxCoordinate;
    };
    const bool is_valid = parse_field("", area.width) && parse_field("x", area.height) && parse_field("+", area.x) &&
                          parse_field("+", area.y) && text.empty() && !area.is_empty();
    return is_valid ? std::optional(area) : std::nullopt;
  }
};

}  // namespace vuora
