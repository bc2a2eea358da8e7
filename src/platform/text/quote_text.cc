#include "platform/text/quote_text.h"

#include <nlohmann/json.hpp>

namespace vuora {

std::string quote_text(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace vuora
