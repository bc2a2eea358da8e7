#include "gateway/setting.h"

#include <ranges>
#include <regex>

#include "gateway/archive/sql_connection.h"

namespace vuora {
namespace {

auto create_text_setter(auto& variable) {
  return [&variable](const std::string& text) {
    variable = text;
    return true;
  };
}

/// Makes the relative paths among the parameters of a PostgreSQL `uri` start at `directory`.
std::string resolve_uri_paths(const std::string& uri, const std::filesystem::path& directory) {
  // `system` is libpq's name for the system's certificate authorities.
  const std::regex relative_path_key("[?&](passfile|ssl(rootcert|cert|key|crl|crldir))=(?!/|%2[Ff]|(system)?(&|$))");
  std::string replacement = "$&";
  for (const unsigned char character : (directory / "").string()) {
    replacement += std::isalnum(character) != 0 || character == '/' ? std::string(1, static_cast<char>(character))
                                                                    : fmt::format("%{:02X}", character);
  }
  return std::regex_replace(uri, relative_path_key, replacement);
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
    if (text)
      variable =
          is_sqlite_path(*text) ? table.read_path(key)->string() : resolve_uri_paths(*text, table.get_file_directory());
  };
  return binding;
}

}  // namespace vuora
