#pragma once

#include <nlohmann/json_fwd.hpp>

#include "platform/text/calendar_time.h"
#include "platform/text/table_printer.h"

namespace vuora {

using Json = nlohmann::ordered_json;

/// Returns `value` as text. Invalid UTF-8 in a string becomes U+FFFD.
[[nodiscard]] std::string format_json(const Json& value, int indent = -1);
[[nodiscard]] std::string quote_json_string(std::string_view text);

/// Prints an array of flat objects as a table, whose columns are the union of their keys. One object is one row.
void print_json_rows(std::ostream& output, TableFormat format, const Json& rows);

/// Prints an object of scalars and tables: all of it, or only the table `table_name` if that is not empty.
/// CSV holds one table, by default the first. Throws InputError if no table has that name.
void print_json_report(std::ostream& output, TableFormat format, const Json& report, const std::string& table_name);

}  // namespace vuora
