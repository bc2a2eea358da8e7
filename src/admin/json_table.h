#pragma once

#include <nlohmann/json_fwd.hpp>

#include "text/calendar_time.h"
#include "text/table_printer.h"

namespace vuora {

using Json = nlohmann::ordered_json;

/// Returns `value` as text. Invalid UTF-8 in a string becomes U+FFFD.
[[nodiscard]] std::string format_json(const Json& value, int indent = -1);
[[nodiscard]] std::string quote_json_string(std::string_view text);

/// Prints an array of flat objects as a table, whose columns are the union of their keys. One object is one row.
void print_json_rows(std::ostream& output, TableFormat format, const Json& rows);

}  // namespace vuora
