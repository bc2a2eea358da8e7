#pragma once

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace vuora {

/// Matches a callable that throws an InputError whose message contains `text`.
[[nodiscard]] inline auto throws_input_error(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

}  // namespace vuora
