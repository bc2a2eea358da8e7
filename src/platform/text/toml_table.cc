#include "platform/text/toml_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "core/base/error.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

/// Names only the type of a value that is not a number, because a misplaced string may be a secret.
std::string describe_value(toml::node_view<const toml::node> node) {
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::format("{:#}", number->get());
  std::ostringstream description;
  description << "a value of type " << node.type();
  return description.str();
}

/// toml++ limits the nesting of values, but recurses without a limit on the parts of a dotted key.
constexpr std::size_t kMaxKeyPartCount = 16;

/// Returns the index of the last character of the string whose first quote is at `index`.
std::size_t find_string_end(std::string_view text, std::size_t index) {
  const char quote = text[index];
  const std::string delimiter(text.substr(index).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  for (index += delimiter.size(); index < text.size(); ++index) {
    if (text.substr(index).starts_with(delimiter)) {
      return delimiter.size() == 1 ? index : std::min(text.find_first_not_of(quote, index), text.size()) - 1;
    }
    if (quote == '"' && text[index] == '\\') ++index;
  }
  return text.size();
}

void reject_long_dotted_keys(const std::filesystem::path& path, std::string_view text) {
  std::size_t part_count = 1;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '=' || character == ',' || character == '\n') {
      part_count = 1;
    } else if (character == '.' && ++part_count > kMaxKeyPartCount) {
      throw InputError(fmt::format("{}:{}: a key must have at most {} dotted parts", path.string(),
                                   1 + std::ranges::count(text.substr(0, index), '\n'), kMaxKeyPartCount));
    }
  }
}

}  // namespace

struct TomlTable::Source {
  std::filesystem::path path;
  std::string key_prefix;
  std::shared_ptr<const toml::table> table;  // Shares ownership of the whole document.

  [[nodiscard]] toml::node_view<const toml::node> get_node(std::string_view key) const { return (*table)[key]; }

  [[nodiscard]] TomlTable create_child(std::string_view key, const toml::table& child) const {
    return TomlTable(std::make_shared<Source>(Source{path, fmt::format("{}{}.", key_prefix, key), {table, &child}}));
  }
};

TomlTable TomlTable::parse_file(const std::filesystem::path& path) {
  const std::string text = read_text_file(path);
  reject_long_dotted_keys(path, text);
  try {
    const auto root = std::make_shared<toml::table>(toml::parse(text));
    return TomlTable(std::make_shared<Source>(Source{path, "", root}));
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

bool TomlTable::has_key(std::string_view key) const { return source_->table->contains(key); }

bool TomlTable::register_key(std::string_view key) {
  if (std::ranges::find(valid_keys_, key) == valid_keys_.end()) valid_keys_.emplace_back(key);
  return has_key(key);
}

std::optional<std::int64_t> TomlTable::read_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum) {
  if (!register_key(key)) return std::nullopt;
  const auto node = source_->get_node(key);
  const auto value = node.value_exact<std::int64_t>();
  if (value && *value >= minimum && *value <= maximum) return value;
  reject_key(key, fmt::format("must be an integer from {} to {}, got {}", minimum, maximum, describe_value(node)));
}

std::optional<double> TomlTable::read_number(std::string_view key, double minimum, double maximum) {
  if (!register_key(key)) return std::nullopt;
  const auto node = source_->get_node(key);
  const auto value = node.value<double>();
  if (value && *value >= minimum && *value <= maximum) return value;
  reject_key(key, fmt::format("must be a number from {} to {}, got {}", minimum, maximum, describe_value(node)));
}

std::optional<bool> TomlTable::read_boolean(std::string_view key) {
  if (!register_key(key)) return std::nullopt;
  const auto node = source_->get_node(key);
  if (!node.is_boolean()) reject_key(key, "must be true or false, got " + describe_value(node));
  return node.value<bool>();
}

std::optional<std::string> TomlTable::read_string(std::string_view key) {
  if (!register_key(key)) return std::nullopt;
  const auto node = source_->get_node(key);
  if (!node.is_string()) reject_key(key, "must be a quoted string");
  return node.value<std::string>();
}

std::optional<std::vector<std::string>> TomlTable::read_strings(std::string_view key) {
  if (!register_key(key)) return std::nullopt;
  const toml::array* array = source_->get_node(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous(toml::node_type::string))) {
    reject_key(key, "must be an array of quoted strings");
  }
  std::vector<std::string> values;
  for (const toml::node& element : *array) values.push_back(element.as_string()->get());
  return values;
}

std::optional<std::filesystem::path> TomlTable::read_path(std::string_view key) {
  const std::optional<std::string> value = read_string(key);
  if (!value) return std::nullopt;
  if (value->empty()) reject_key(key, "must be a path, got an empty string");
  return get_file_directory() / *value;
}

std::filesystem::path TomlTable::get_file_directory() const { return source_->path.parent_path(); }

std::optional<std::size_t> TomlTable::read_choice_index(std::string_view key,
                                                        std::span<const std::string_view> choices) {
  if (!register_key(key)) return std::nullopt;
  const auto node = source_->get_node(key);
  const std::string value = node.value_or(std::string());
  const auto choice = std::ranges::find(choices, value);
  if (choice != choices.end()) return choice - choices.begin();
  reject_key(key, fmt::format("must be one of \"{}\", got {}", fmt::join(choices, "\", \""),
                              node.is_string() ? fmt::format("{:?}", value) : describe_value(node)));
}

TomlTable TomlTable::read_table(std::string_view key) {
  static const toml::table kEmptyTable;
  const toml::table* table = register_key(key) ? source_->get_node(key).as_table() : &kEmptyTable;
  if (table == nullptr) reject_key(key, fmt::format("must be a table, written [{}{}]", source_->key_prefix, key));
  return source_->create_child(key, *table);
}

std::vector<TomlTable> TomlTable::read_tables(std::string_view key) {
  if (!register_key(key)) return {};
  const toml::array* array = source_->get_node(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    reject_key(key, fmt::format("must be an array of tables, each written [[{}{}]]", source_->key_prefix, key));
  }
  std::vector<TomlTable> tables;
  for (const toml::node& element : *array) tables.push_back(source_->create_child(key, *element.as_table()));
  return tables;
}

void TomlTable::reject_unknown_keys() const {
  for (const auto& [key, node] : *source_->table) {
    if (std::ranges::find(valid_keys_, key.str()) == valid_keys_.end()) {
      reject_key(key.str(), fmt::format("is an unknown key; the valid keys here are {}", fmt::join(valid_keys_, ", ")));
    }
  }
}

void TomlTable::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!has_key(key)) reject_key(key, "is required");
  }
}

void TomlTable::reject_key(std::string_view key, std::string_view problem) const {
  const toml::node* node = source_->table->get(key);
  const toml::source_index line = (node != nullptr ? node->source() : source_->table->source()).begin.line;
  throw InputError(fmt::format("{}:{}: {}{} {}", source_->path.string(), std::max<toml::source_index>(line, 1),
                               source_->key_prefix, key, problem));
}

}  // namespace vuora
