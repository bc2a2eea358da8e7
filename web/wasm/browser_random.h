#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "core/base/bytes.h"

namespace vuora {

/// Emscripten's getentropy calls crypto.getRandomValues.
inline void fill_with_random_bytes(MutableByteView output) {
  constexpr std::size_t kMaxRequestSize = 256;
  for (std::size_t offset = 0; offset < output.size(); offset += kMaxRequestSize) {
    if (::getentropy(&output[offset], std::min(kMaxRequestSize, output.size() - offset)) != 0) std::abort();
  }
}

template <typename Value>
[[nodiscard]] Value generate_random_value() {
  Value value{};
  fill_with_random_bytes({reinterpret_cast<std::uint8_t*>(&value), sizeof(value)});
  return value;
}

}  // namespace vuora
