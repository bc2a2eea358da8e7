#pragma once

#include <string>
#include <string_view>

namespace vuora {

/// Returns `text` as a JSON string. Invalid UTF-8, on which fmt 9's `{:?}` aborts, becomes U+FFFD.
[[nodiscard]] std::string quote_text(std::string_view text);

}  // namespace vuora
