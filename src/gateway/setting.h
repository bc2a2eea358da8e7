#pragma once

#include <fmt/format.h>

#include <functional>

#include "core/base/parse_number.h"
#include "platform/text/toml_table.h"

namespace vuora {

/// Assigns one variable from a TOML key, or from the text of a flag or an environment variable.
/// The variable must outlive the binding.
struct SettingBinding {
  std::string default_text;
  std::string valid_values;                                              // Completes the phrase "must be".
  std::function<void(TomlTable& table, std::string_view key)> read_key;  // Ignores an absent `key`.
  std::function<bool(const std::string& text)> parse_text;               // Returns whether `text` is valid.
};

[[nodiscard]] SettingBinding bind_string(std::string& variable);
/// As text, the elements are separated by commas.
[[nodiscard]] SettingBinding bind_strings(std::vector<std::string>& variable);
[[nodiscard]] SettingBinding bind_path(std::filesystem::path& variable);
[[nodiscard]] SettingBinding bind_archive_location(std::string& variable);

template <typename Number>
[[nodiscard]] SettingBinding bind_number(Number& variable, std::type_identity_t<Number> minimum,
                                         std::type_identity_t<Number> maximum) {
  const auto read_key = [=, &variable](TomlTable& table, std::string_view key) {
    if constexpr (std::integral<Number>) {
      variable = static_cast<Number>(table.read_integer(key, minimum, maximum).value_or(variable));
    } else {
      variable = table.read_number(key, minimum, maximum).value_or(variable);
    }
  };
  const auto parse_text = [=, &variable](const std::string& text) {
    const std::optional<Number> value = parse_number<Number>(text);
    variable = value.value_or(variable);
    return value >= minimum && value <= maximum;
  };
  return {fmt::to_string(variable),
          fmt::format("{} from {} to {}", std::integral<Number> ? "an integer" : "a number", minimum, maximum),
          read_key, parse_text};
}

template <typename Enum>
[[nodiscard]] SettingBinding bind_enum(Enum& variable) {
  return {
      std::string(get_enum_name(variable)), fmt::format("one of {}", fmt::join(kEnumNames<Enum>, ", ")),
      [&variable](TomlTable& table, std::string_view key) { variable = table.read_enum<Enum>(key).value_or(variable); },
      [&variable](const std::string& text) {
        const std::optional<Enum> value = parse_enum<Enum>(text);
        variable = value.value_or(variable);
        return value.has_value();
      }};
}

}  // namespace vuora
