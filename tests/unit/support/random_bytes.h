#pragma once

#include <algorithm>
#include <random>

#include "core/base/bytes.h"

namespace vuora {

inline ByteVector generate_bytes(std::size_t size, std::mt19937& generator) {
  ByteVector bytes(size);
  std::ranges::generate(bytes, std::ref(generator));
  return bytes;
}

}  // namespace vuora
