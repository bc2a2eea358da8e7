#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/enum.h"

namespace vuora {

/// Reads one table of a TOML file strictly. Each read_* method returns nothing if `key` is absent, and throws
/// InputError, with the file, line, key and valid range, if its value is invalid. Ranges are inclusive.
/// After reading every valid key of a table, call reject_unknown_keys and then require_keys.
class TomlTable {
 public:
  /// Returns the root table. Throws InputError if the file is unreadable or is not TOML.
  [[nodiscard]] static TomlTable parse_file(const std::filesystem::path& path);

  [[nodiscard]] bool has_key(std::string_view key) const;

  [[nodiscard]] std::optional<std::int64_t> read_integer(std::string_view key, std::int64_t minimum,
                                                         std::int64_t maximum);
  /// Accepts an integer or a floating-point value.
  [[nodiscard]] std::optional<double> read_number(std::string_view key, double minimum, double maximum);
  [[nodiscard]] std::optional<bool> read_boolean(std::string_view key);
  [[nodiscard]] std::optional<std::string> read_string(std::string_view key);
  [[nodiscard]] std::optional<std::vector<std::string>> read_strings(std::string_view key);
  /// A relative path starts at the file's directory.
  [[nodiscard]] std::optional<std::filesystem::path> read_path(std::string_view key);
  [[nodiscard]] std::filesystem::path get_file_directory() const;

  template <typename Enum>
  [[nodiscard]] std::optional<Enum> read_enum(std::string_view key) {
    const std::optional<std::size_t> index = read_choice_index(key, kEnumNames<Enum>);
    return index ? std::optional(static_cast<Enum>(*index)) : std::nullopt;
  }

  /// Returns an empty table if `key` is absent.
  [[nodiscard]] TomlTable read_table(std::string_view key);
  /// Reads an array of tables, which is empty if `key` is absent.
  [[nodiscard]] std::vector<TomlTable> read_tables(std::string_view key);

  /// Throws InputError for a key that no read_* call named, and lists the keys that were named.
  void reject_unknown_keys() const;
  void require_keys(std::initializer_list<std::string_view> keys) const;
  /// Throws InputError with the message "FILE:LINE: KEY `problem`".
  [[noreturn]] void reject_key(std::string_view key, std::string_view problem) const;

 private:
  struct Source;

  explicit TomlTable(std::shared_ptr<const Source> source) : source_(std::move(source)) {}

  [[nodiscard]] std::optional<std::size_t> read_choice_index(std::string_view key,
                                                             std::span<const std::string_view> choices);
  /// Marks `key` as valid, and returns whether it is present.
  bool register_key(std::string_view key);

  std::shared_ptr<const Source> source_;
  std::vector<std::string> valid_keys_;
};

}  // namespace vuora
