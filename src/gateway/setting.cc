#include "gateway/setting.h"

#include <ranges>

#include "gateway/archive/sql_connection.h"

namespace vuora {
namespace {

auto create_text_setter(auto& variable) {
  return [&variable](const std::string& text) {
    variable = text;
    return true;
  };
}

}  // namespace

SettingBinding bind_string(std::string& variable) {
  return {variable, "text",
          [&variable](TomlTable& table, std::string_view key) { variable = table.read_string(key).value_or(variable); },
          create_text_setter(variable)};
}

SettingBinding bind_strings(std::vector<std::string>& variable) {
  return {
      fmt::to_string(fmt::join(variable, ",")), "a comma-separated list",
      [&variable](TomlTable& table, std::string_view key) { variable = table.read_strings(key).value_or(variable); },
      [&variable](const std::string& text) {
        variable.clear();
        for (const auto element : std::views::split(text, ',')) variable.emplace_back(element.begin(), element.end());
        return true;
      }};
}

SettingBinding bind_path(std::filesystem::path& variable) {
  return {variable, "a path",
          [&variable](TomlTable& table, std::string_view key) { variable = table.read_path(key).value_or(variable); },
          create_text_setter(variable)};
}

SettingBinding bind_archive_location(std::string& variable) {
  SettingBinding binding = bind_string(variable);
  binding.read_key = [&variable](TomlTable& table, std::string_view key) {
    const std::optional<std::string> text = table.read_string(key);
    if (text) variable = is_sqlite_path(*text) ? table.read_path(key)->string() : *text;
  };
  return binding;
}

}  // namespace vuora
