#include "platform/text/json_table.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "platform/text/quote_text.h"

namespace vuora {
namespace {

Cell convert_to_cell(const Json& value) {
  if (value.is_boolean()) return value.get<bool>();
  if (value.is_number_unsigned()) return value.get<std::uint64_t>();
  if (value.is_number_integer()) return value.get<std::int64_t>();
  if (value.is_number()) return value.get<double>();
  if (value.is_string()) return value.get<std::string>();
  return {};
}

}  // namespace

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::string quote_json_string(std::string_view text) { return format_json(text); }

void print_json_rows(std::ostream& output, TableFormat format, const Json& rows) {
  if (rows.is_object()) return print_json_rows(output, format, Json::array({rows}));
  std::vector<std::string> column_names;
  for (const Json& row : rows) {
    for (const auto& [name, value] : row.items()) {
      if (std::ranges::find(column_names, name) == column_names.end()) column_names.push_back(name);
    }
  }
  TablePrinter printer(output, format, column_names);
  for (const Json& row : rows) {
    std::vector<Cell> cells;
    for (const std::string& name : column_names) cells.push_back(convert_to_cell(row.value(name, Json())));
    printer.add_row(cells);
  }
  printer.finish_table();
}

void print_json_report(std::ostream& output, TableFormat format, const Json& report, const std::string& table_name) {
  std::vector<std::string> table_names;
  std::size_t name_width = 0;
  for (const auto& [name, value] : report.items()) {
    if (value.is_array()) table_names.push_back(name);
    name_width = std::max(name_width, name.size());
  }
  if (!table_name.empty() && std::ranges::count(table_names, table_name) == 0) {
    throw InputError(
        fmt::format("the table must be one of {}, got {}", fmt::join(table_names, ", "), quote_text(table_name)));
  }
  if (!table_name.empty() || format == TableFormat::csv) {
    return print_json_rows(output, format, report.at(table_name.empty() ? table_names.at(0) : table_name));
  }
  if (format == TableFormat::json) {
    output << format_json(report, 2) << '\n';
    return;
  }
  for (const auto& [name, value] : report.items()) {
    if (!value.is_array()) {
      output << fmt::format("{:<{}}  {}\n", name, name_width, format_cell(convert_to_cell(value)));
    } else if (!value.empty()) {
      print_json_rows(output << '\n', format, value);
    }
  }
}

}  // namespace vuora
