#pragma once

#include <boost/algorithm/hex.hpp>
#include <optional>
#include <string>

#include "core/base/bytes.h"

namespace vuora {

[[nodiscard]] inline std::string format_hex(ByteView bytes) {
  return boost::algorithm::hex_lower(std::string(view_as_text(bytes)));
}

[[nodiscard]] inline std::optional<ByteVector> parse_hex(std::string_view text) {
  try {
    ByteVector bytes;
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
    return bytes;
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
}

}  // namespace vuora
