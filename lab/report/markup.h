#pragma once

#include <boost/property_tree/detail/xml_parser_utils.hpp>

#include "platform/text/table_printer.h"

namespace vuora {

/// Returns `cell` as the text of an HTML or SVG element or attribute.
[[nodiscard]] inline std::string escape_markup(const Cell& cell) {
  return boost::property_tree::xml_parser::encode_char_entities(format_cell(cell));
}

}  // namespace vuora
