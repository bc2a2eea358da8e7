#pragma once

#include <string_view>

namespace vuora {

/// Returns `text` without the UTF-8 byte order mark that some editors write at the start of a file.
[[nodiscard]] constexpr std::string_view skip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

}  // namespace vuora
