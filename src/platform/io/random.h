#pragma once

#include "core/base/bytes.h"
#include "core/base/time.h"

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

/// Returns a uniform delay under `maximum`, which must be positive.
[[nodiscard]] inline Duration generate_random_delay(Duration maximum) {
  return Duration{generate_random<std::uint64_t>() % maximum.count()};
}

}  // namespace vuora
