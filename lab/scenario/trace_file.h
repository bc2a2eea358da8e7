#pragma once

#include <filesystem>
#include <optional>

#include "platform/text/csv_reader.h"

namespace vuora {

/// The requested columns of a delimited text file. Every failure throws InputError with the file, line and cause.
class TraceFile {
 public:
  /// Returns the field index of each requested column in a format that has no header, or none for a title row.
  using HeaderlessMatcher = std::vector<std::size_t> (*)(const CsvRecord& record);

  explicit TraceFile(std::filesystem::path path);

  /// Finds the delimiter and the header that has all of `column_names`. Returns false if there is none.
  bool find_header(std::vector<std::string> column_names);
  /// Finds the delimiter and the first row that `match_record` accepts. Returns false if there is none.
  bool find_headerless_rows(std::vector<std::string> column_names, HeaderlessMatcher match_record);

  /// Calls `handle_row` for each data row. It may call the methods below, where `column` indexes `column_names`.
  void visit_rows(const std::function<void(const CsvRecord&)>& handle_row) const;

  [[nodiscard]] const std::string& get_field(const CsvRecord& row, std::size_t column) const;
  [[nodiscard]] double parse_number(const CsvRecord& row, std::size_t column, double minimum, double maximum) const;
  [[noreturn]] void reject_field(const CsvRecord& row, std::size_t column, std::string_view problem) const;
  [[noreturn]] void reject_line(std::size_t line_number, std::string_view problem) const;

 private:
  bool match_header(const CsvRecord& record);

  std::filesystem::path path_;
  std::string text_;
  std::vector<std::string> column_names_;
  std::vector<std::size_t> field_indexes_;
  char delimiter_ = ',';
  std::optional<CsvRecord> header_;
  std::size_t first_data_line_ = 1;
};

}  // namespace vuora
