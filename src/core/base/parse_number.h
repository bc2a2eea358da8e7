#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace vuora {

/// Returns nothing unless all of `text` is a decimal number that `Number` can represent.
template <typename Number>
[[nodiscard]] std::optional<Number> parse_number(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

}  // namespace vuora
