#include "text/table_printer.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ostream>

#include "base/overloaded.h"

namespace vuora {
namespace {

/// Amortizes the cost of a stream write over about a thousand rows.
constexpr std::size_t kFlushSize = 65'536;

void append_csv_text(std::string& output, std::string text) {
  // Spreadsheets skip leading white space before they look for a formula.
  const std::size_t start = text.find_first_not_of(" \n");
  if (start != std::string::npos && text.find_first_of("=+-@\t\r") == start) text.insert(0, "'");
  if (text.find_first_of(",;\" \t\r\n") == std::string::npos) {
    output += text;
    return;
  }
  const std::size_t offset = output.size();
  output.resize(offset + csv_write(nullptr, 0, text.data(), text.size()));
  csv_write(&output[offset], output.size() - offset, text.data(), text.size());
}

std::string escape_control_characters(const std::string& text) {
  std::string escaped;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    escaped += std::iscntrl(code) != 0 ? fmt::format("\\x{:02x}", code) : std::string(1, character);
  }
  return escaped;
}

}  // namespace

std::string format_cell(const Cell& cell) {
  return std::visit(Overloaded{[](std::monostate) -> std::string { return "-"; },
                               [](bool flag) -> std::string { return flag ? "yes" : "no"; },
                               [](std::integral auto number) { return fmt::to_string(number); },
                               [](double number) { return fmt::format("{:.2f}", number); },
                               [](const std::string& text) { return escape_control_characters(text); }},
                    cell.value);
}

TablePrinter::TablePrinter(std::ostream& output, TableFormat format, std::vector<std::string> column_names)
    : output_(output), format_(format), column_names_(std::move(column_names)), is_text_column_(column_names_.size()) {
  if (format_ == TableFormat::table) aligned_rows_.push_back(column_names_);
  if (format_ == TableFormat::csv) append_csv_row(std::vector<Cell>(column_names_.begin(), column_names_.end()));
}

void TablePrinter::add_row(std::span<const Cell> cells) {
  if (cells.size() != column_names_.size()) {
    throw std::invalid_argument(fmt::format("a row has {} cells for {} columns", cells.size(), column_names_.size()));
  }
  if (format_ == TableFormat::table) store_aligned_row(cells);
  if (format_ == TableFormat::csv) append_csv_row(cells);
  if (format_ == TableFormat::json) append_json_row(cells);
  ++row_count_;
  if (buffer_.size() >= kFlushSize) flush_buffer();
}

void TablePrinter::finish_table() {
  if (format_ == TableFormat::table) append_aligned_rows();
  if (format_ == TableFormat::json) buffer_ += row_count_ == 0 ? "[]\n" : "\n]\n";
  flush_buffer();
}

void TablePrinter::append_csv_row(std::span<const Cell> cells) {
  for (const Cell& cell : cells) {
    std::visit(Overloaded{[](std::monostate) {}, [&](bool flag) { buffer_ += flag ? '1' : '0'; },
                          [&](std::integral auto number) {
                            const fmt::format_int digits(number);
                            buffer_.append(digits.data(), digits.size());
                          },
                          [&](double number) { fmt::format_to(std::back_inserter(buffer_), "{}", number); },
                          [&](const std::string& text) { append_csv_text(buffer_, text); }},
               cell.value);
    buffer_ += &cell == &cells.back() ? '\n' : ',';
  }
}

void TablePrinter::append_json_row(std::span<const Cell> cells) {
  nlohmann::ordered_json object;
  for (std::size_t column = 0; column < cells.size(); ++column) {
    auto& member = object[column_names_[column]];
    std::visit(Overloaded{[](std::monostate) {}, [&](const auto& value) { member = value; }}, cells[column].value);
    if (member == std::numeric_limits<double>::infinity()) member = "inf";  // JSON has no such number.
  }
  buffer_ += row_count_ == 0 ? "[\n" : ",\n";
  buffer_ += object.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

void TablePrinter::store_aligned_row(std::span<const Cell> cells) {
  std::vector<std::string>& row = aligned_rows_.emplace_back();
  for (const Cell& cell : cells) {
    if (std::holds_alternative<std::string>(cell.value)) is_text_column_[row.size()] = true;
    row.push_back(format_cell(cell));
  }
}

void TablePrinter::append_aligned_rows() {
  std::vector<std::size_t> widths(column_names_.size());
  for (const auto& row : aligned_rows_) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : aligned_rows_) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format(fmt::runtime(is_text_column_[column] ? "{:<{}}  " : "{:>{}}  "), row[column], widths[column]);
    }
    buffer_ += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
}

void TablePrinter::flush_buffer() {
  if (!(output_ << buffer_).flush()) throw std::runtime_error("cannot write the table to its output");
  buffer_.clear();
}

}  // namespace vuora
