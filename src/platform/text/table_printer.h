#pragma once

#include <concepts>
#include <iosfwd>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "core/base/enum.h"

namespace vuora {

VUORA_ENUM(TableFormat, table, csv, json);

/// One value of a printed table. The default is absent: "-" in a table, an empty CSV field, and null in JSON.
struct Cell {
  // NOLINTBEGIN(google-explicit-constructor): rows are written as lists of plain values.
  Cell() = default;
  Cell(bool flag) : value(flag) {}
  Cell(std::signed_integral auto number) : value(std::int64_t{number}) {}
  Cell(std::unsigned_integral auto number) : value(std::uint64_t{number}) {}
  Cell(double number) : value(number) {}
  Cell(std::string text) : value(std::move(text)) {}
  Cell(std::string_view text) : value(std::string(text)) {}
  Cell(const char* text) : value(std::string(text)) {}
  template <typename Value>
  Cell(const std::optional<Value>& optional) : Cell(optional ? Cell(*optional) : Cell()) {}
  // NOLINTEND(google-explicit-constructor)

  std::variant<std::monostate, bool, std::int64_t, std::uint64_t, double, std::string> value;
};

/// Returns `cell` as the `table` format shows it: two decimal places, and control characters escaped.
[[nodiscard]] std::string format_cell(const Cell& cell);

/// Prints rows as aligned columns, as CSV with a header, or as a JSON array of objects. Text stays text: CSV puts an
/// apostrophe before text that a spreadsheet would evaluate. CSV and JSON are streamed; `table` is held until the end.
class TablePrinter {
 public:
  /// `output` must outlive the printer.
  TablePrinter(std::ostream& output, TableFormat format, const std::vector<std::string>& column_names);

  /// `cells` has one element per column.
  void add_row(std::span<const Cell> cells);
  void add_row(std::initializer_list<Cell> cells) { add_row(std::span(cells.begin(), cells.size())); }

  /// Prints what is still buffered. Call it once, after the last row. Throws std::runtime_error if `output` failed.
  void finish_table();

 private:
  struct Column {
    std::string json_name;
    std::size_t width = 0;
    bool has_text = false;  // Text is aligned left, and numbers right.
  };

  void append_csv_row(std::span<const Cell> cells);
  void append_json_row(std::span<const Cell> cells);
  void store_aligned_row(std::span<const Cell> cells);
  void append_aligned_rows();
  void flush_buffer();

  std::ostream& output_;
  TableFormat format_;
  std::vector<Column> columns_;
  std::string buffer_;
  std::size_t row_count_ = 0;
  std::string aligned_cells_;  // The `table` format's cells in row order, each with a terminator.
};

}  // namespace vuora
