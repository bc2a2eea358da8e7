#include "platform/text/table_printer.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ostream>

#include "core/base/overloaded.h"
#include "platform/text/quote_text.h"

namespace vuora {
namespace {

/// Amortizes the cost of a stream write over about a thousand rows.
constexpr std::size_t kFlushSize = 65'536;
/// format_cell escapes it, so no cell contains it.
constexpr char kCellTerminator = '\t';

void append_integer(std::string& output, std::integral auto number) {
  const fmt::format_int digits(number);
  output.append(digits.data(), digits.size());
}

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
    if (const auto code = static_cast<unsigned char>(character); std::iscntrl(code) != 0) {
      escaped += fmt::format("\\x{:02x}", code);
    } else {
      escaped += character;
    }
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

TablePrinter::TablePrinter(std::ostream& output, TableFormat format, const std::vector<std::string>& column_names)
    : output_(output), format_(format), columns_(column_names.size()) {
  const std::vector<Cell> header(column_names.begin(), column_names.end());
  if (format_ == TableFormat::table) store_aligned_row(header);
  if (format_ == TableFormat::csv) append_csv_row(header);
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    columns_[index].json_name = quote_text(column_names[index]);
    columns_[index].has_text = false;
  }
}

void TablePrinter::add_row(std::span<const Cell> cells) {
  if (cells.size() != columns_.size()) {
    throw std::invalid_argument(fmt::format("a row has {} cells for {} columns", cells.size(), columns_.size()));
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
                          [&](std::integral auto number) { append_integer(buffer_, number); },
                          [&](double number) { fmt::format_to(std::back_inserter(buffer_), "{}", number); },
                          [&](const std::string& text) { append_csv_text(buffer_, text); }},
               cell.value);
    buffer_ += &cell == &cells.back() ? '\n' : ',';
  }
}

void TablePrinter::append_json_row(std::span<const Cell> cells) {
  buffer_ += row_count_ == 0 ? "[\n{" : ",\n{";
  for (std::size_t index = 0; index < cells.size(); ++index) {
    if (index > 0) buffer_ += ',';
    buffer_.append(columns_[index].json_name) += ':';
    std::visit(Overloaded{[&](std::monostate) { buffer_ += "null"; },
                          [&](bool flag) { buffer_ += nlohmann::json(flag).dump(); },
                          [&](std::integral auto number) { append_integer(buffer_, number); },
                          [&](double number) {
                            const bool is_infinite = number == std::numeric_limits<double>::infinity();
                            buffer_ += is_infinite ? quote_text("inf") : nlohmann::json(number).dump();
                          },
                          [&](const std::string& text) { buffer_ += quote_text(text); }},
               cells[index].value);
  }
  buffer_ += '}';
}

void TablePrinter::store_aligned_row(std::span<const Cell> cells) {
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const std::string text = format_cell(cells[index]);
    Column& column = columns_[index];
    column.width = std::max(column.width, text.size());
    column.has_text |= std::holds_alternative<std::string>(cells[index].value);
    aligned_cells_.append(text) += kCellTerminator;
  }
}

void TablePrinter::append_aligned_rows() {
  for (std::string_view cells = aligned_cells_; !cells.empty();) {
    for (const Column& column : columns_) {
      const std::string_view text = cells.substr(0, cells.find(kCellTerminator));
      cells.remove_prefix(text.size() + 1);
      if (column.has_text) {
        fmt::format_to(std::back_inserter(buffer_), "{:<{}}  ", text, column.width);  // Pads by display width.
      } else {
        buffer_.append(column.width - text.size(), ' ').append(text).append("  ");
      }
    }
    buffer_.erase(buffer_.find_last_not_of(' ') + 1) += '\n';
    if (buffer_.size() >= kFlushSize) flush_buffer();
  }
}

void TablePrinter::flush_buffer() {
  if (!(output_ << buffer_).flush()) throw std::runtime_error("cannot write the table to its output");
  buffer_.clear();
}

}  // namespace vuora
