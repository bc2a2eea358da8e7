#include "lab/scenario/trace_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/parse_number.h"
#include "platform/text/quote_text.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

constexpr std::string_view kDelimiters = ",;\t";

/// Maps "Size (bytes)" and "size_bytes" to the same text.
std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const unsigned char character : name) {
    if (std::isalnum(character) != 0) normalized += static_cast<char>(std::tolower(character));
  }
  return normalized;
}

/// Returns whether the separator in `number` may be a thousands separator, as in 1.234.
bool has_thousands_form(std::string_view number) {
  const std::size_t separator = number.find_first_of(".,");
  return separator >= 1 && separator <= 3 && number.size() == separator + 4 && number.front() != '0';
}

}  // namespace

TraceFile::TraceFile(std::filesystem::path path) : path_(std::move(path)), text_(read_text_file(path_)) {}

bool TraceFile::find_header(std::vector<std::string> column_names) {
  column_names_ = std::move(column_names);
  return std::ranges::any_of(kDelimiters, [&](char delimiter) {
    delimiter_ = delimiter;
    parse_csv(text_, delimiter, [&](const CsvRecord& record) { return !match_header(record); });
    return header_.has_value();
  });
}

bool TraceFile::match_header(const CsvRecord& record) {
  std::vector<std::string> names;
  std::ranges::transform(record.fields, std::back_inserter(names), normalize_name);
  std::vector<std::size_t> indexes;
  for (const std::string& column_name : column_names_) {
    const auto match = std::ranges::find(names, normalize_name(column_name));
    if (match == names.end()) return false;
    indexes.push_back(match - names.begin());
  }
  for (const std::size_t index : indexes) {
    if (std::ranges::count(names, names[index]) > 1) {
      reject_line(record.line_number,
                  fmt::format("the header has the column {} twice", quote_text(record.fields[index])));
    }
  }
  field_indexes_ = indexes;
  header_ = record;
  first_data_line_ = record.line_number + 1;
  return true;
}

bool TraceFile::find_headerless_rows(std::vector<std::string> column_names, HeaderlessMatcher match_record) {
  column_names_ = std::move(column_names);
  return std::ranges::any_of(kDelimiters, [&](char delimiter) {
    delimiter_ = delimiter;
    parse_csv(text_, delimiter, [&](const CsvRecord& record) {
      field_indexes_ = match_record(record);
      first_data_line_ = record.line_number;
      return field_indexes_.empty();
    });
    return !field_indexes_.empty();
  });
}

void TraceFile::visit_rows(const std::function<void(const CsvRecord&)>& handle_row) const {
  parse_csv(text_, delimiter_, [&](const CsvRecord& record) {
    if (record.has_unclosed_quote) reject_line(record.line_number, "a quoted field has no closing quote");
    if (record.line_number < first_data_line_ || (header_ && record.fields == header_->fields)) return true;
    // An unquoted 1,234 shifts every later column, so a surplus field makes the whole row ambiguous.
    if (header_ && record.fields.size() > header_->fields.size() && !record.fields[header_->fields.size()].empty()) {
      reject_line(record.line_number, fmt::format("the row has {} fields, but the header has {}", record.fields.size(),
                                                  header_->fields.size()));
    }
    handle_row(record);
    return true;
  });
}

const std::string& TraceFile::get_field(const CsvRecord& row, std::size_t column) const {
  const std::size_t index = field_indexes_[column];
  if (index >= row.fields.size() || row.fields[index].empty()) {
    reject_line(row.line_number, column_names_[column] + " has no value");
  }
  return row.fields[index];
}

double TraceFile::parse_number(const CsvRecord& row, std::size_t column, double minimum, double maximum) const {
  std::string text = get_field(row, column);
  if (delimiter_ != ',') {  // The locales that use other delimiters write a decimal comma.
    if (has_thousands_form(text)) {
      reject_field(row, column, "is ambiguous: write it without a thousands separator, or with a fourth decimal place");
    }
    std::ranges::replace(text, ',', '.');
  }
  const std::optional<double> value = vuora::parse_number<double>(text);
  if (value && *value >= minimum && *value <= maximum) return *value;
  reject_field(row, column,
               fmt::format("must be a number from {} to {}, with no unit or thousands separator", minimum, maximum));
}

void TraceFile::reject_field(const CsvRecord& row, std::size_t column, std::string_view problem) const {
  reject_line(row.line_number,
              fmt::format("{} {}, got {}", column_names_[column], problem, quote_text(get_field(row, column))));
}

void TraceFile::reject_line(std::size_t line_number, std::string_view problem) const {
  throw InputError(fmt::format("{}:{}: {}", path_.string(), line_number, problem));
}

}  // namespace vuora
