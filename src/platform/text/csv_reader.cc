#include "platform/text/csv_reader.h"

#include <csv.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <memory>
#include "core/base/byte_order_mark.h"

namespace vuora {
namespace {

struct PartialRecord {
  CsvRecord record{.line_number = 1};
  bool is_complete = false;
};

void append_field(void* field, std::size_t size, void* context) {
  std::string text(static_cast<const char*>(field), size);
  boost::trim_if(text, [](unsigned char character) { return std::isspace(character) != 0; });
  static_cast<PartialRecord*>(context)->record.fields.push_back(std::move(text));
}

void complete_record(int /*terminator*/, void* context) { static_cast<PartialRecord*>(context)->is_complete = true; }

/// Returns the size of the first line of `text`, with its line ending.
std::size_t get_line_size(std::string_view text) {
  const std::size_t end = text.find_first_of("\r\n");
  if (end == std::string_view::npos) return text.size();
  return end + (text.substr(end).starts_with("\r\n") ? 2 : 1);
}

}  // namespace

void parse_csv(std::string_view text, char delimiter, const std::function<bool(const CsvRecord&)>& handle_record) {
  text = skip_byte_order_mark(text);
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL | CSV_STRICT_FINI);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> parser_owner(&parser, csv_free);
  csv_set_delim(&parser, static_cast<unsigned char>(delimiter));

  // libcsv counts no lines, so it gets one line per call.
  PartialRecord partial;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::size_t line_size = get_line_size(text);
    csv_parse(&parser, text.data(), line_size, append_field, complete_record, &partial);
    text.remove_prefix(line_size);
    if (text.empty()) {
      csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
      partial.record.has_unclosed_quote = csv_fini(&parser, append_field, complete_record, &partial) != 0;
    } else if (!partial.is_complete) {
      continue;
    }
    const CsvRecord& record = partial.record;
    const bool has_content = record.has_unclosed_quote || !std::ranges::all_of(record.fields, &std::string::empty);
    if (has_content && !handle_record(record)) return;
    partial = {.record = {.line_number = line_number + 1}};
  }
}

}  // namespace vuora
