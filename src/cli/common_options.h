#pragma once

#include <fmt/core.h>

#include "cli/command.h"
#include "core/base/parse_number.h"
#include "platform/text/table_printer.h"

namespace vuora {

/// Adds an option whose value is an enumerator's name. `Variable` is `Enum` or `std::optional<Enum>`.
template <typename Enum, typename Variable>
CLI::Option* add_enum_option(CLI::App& command, const std::string& name, Variable& variable,
                             const std::string& description) {
  const auto store_value = [&variable](const std::string& text) { variable = parse_enum<Enum>(text).value(); };
  const std::vector<std::string> names(kEnumNames<Enum>.begin(), kEnumNames<Enum>.end());
  return command.add_option_function<std::string>(name, store_value, description)->check(CLI::IsMember(names));
}

inline void add_format_option(CLI::App& command, TableFormat& format) {
  add_enum_option<TableFormat>(command, "--format", format, "Output format")->default_str("table");
}

/// Adds an option whose value is a decimal integer. CLI11's own parser would read the id 010 as 8.
/// `Variable` is `Integer` or `std::optional<Integer>`.
template <typename Integer, typename Variable>
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, Variable& variable,
                                const std::string& description, Integer minimum = 0,
                                Integer maximum = std::numeric_limits<Integer>::max()) {
  const auto store_value = [=, &variable](const std::string& text) {
    const std::optional<Integer> value = parse_number<Integer>(text);
    if (!value || *value < minimum || *value > maximum) {
      throw CLI::ValidationError(
          fmt::format("{} must be an integer from {} to {}, got {}", name, minimum, maximum, text));
    }
    variable = *value;
  };
  return command.add_option_function<std::string>(name, store_value, description)->type_name("INTEGER");
}

inline CLI::Option* add_path_option(CLI::App& command, const std::string& name, std::filesystem::path& path,
                                    const std::string& description) {
  return command.add_option(name, path, description)->type_name("PATH");
}

inline void add_config_option(CLI::App& command, std::filesystem::path& config_file) {
  add_path_option(command, "--config", config_file,
                  "Gateway's TOML file; default: $VUORA_CONFIG, or /etc/vuora/gateway.toml if it exists");
}

}  // namespace vuora
