#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/time.h"
#include "text/table_printer.h"

namespace vuora {

using Json = nlohmann::ordered_json;

/// Returns `value` as text. Invalid UTF-8 in a string becomes U+FFFD.
[[nodiscard]] std::string format_json(const Json& value, int indent = -1);
[[nodiscard]] std::string quote_json_string(std::string_view text);

/// Returns RFC 3339 text in UTC, such as 2027-01-08T03:00:00Z.
[[nodiscard]] std::string format_wall_time(WallTime time);

/// Prints an array of flat objects as a table, whose columns are the union of their keys. One object is one row.
void print_json_rows(std::ostream& output, TableFormat format, const Json& rows);

}  // namespace vuora
