#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace vuora {

struct CsvRecord {
  std::size_t line_number = 0;      // Where the record starts, counted from 1.
  std::vector<std::string> fields;  // Without quotes or surrounding spaces.
  bool has_unclosed_quote = false;  // The record then includes the rest of the text.
};

/// Calls `handle_record` for each record that has a non-empty field, until it returns false.
/// Accepts a UTF-8 byte order mark, and LF, CRLF or CR line endings.
void parse_csv(std::string_view text, char delimiter, const std::function<bool(const CsvRecord&)>& handle_record);

}  // namespace vuora
