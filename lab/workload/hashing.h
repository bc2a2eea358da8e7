#pragma once

#include <initializer_list>

#include "core/base/bytes.h"

namespace vuora {

/// Returns the XXH3 checksum that the `captured` and `outcomes` tables hold.
[[nodiscard]] std::uint64_t compute_checksum(ByteView bytes);

/// Returns an independent seed for each combination of `purpose` and `values`.
[[nodiscard]] std::uint64_t derive_seed(std::string_view purpose, std::initializer_list<std::uint64_t> values);

/// Maps a derived seed uniformly to [0, 1).
[[nodiscard]] constexpr double to_unit_interval(std::uint64_t seed) {
  return static_cast<double>(seed >> 11) * 0x1p-53;
}

}  // namespace vuora
