#pragma once

#include "base/bytes.h"

namespace vuora {

/// Uses a cryptographically secure generator.
void fill_random_bytes(MutableByteView bytes);

/// `Value` is an integer or an array of integers.
template <typename Value>
[[nodiscard]] Value generate_random() {
  Value value{};
  fill_random_bytes({reinterpret_cast<std::uint8_t*>(&value), sizeof(value)});
  return value;
}

}  // namespace vuora
