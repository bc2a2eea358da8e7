#pragma once

#include "core/base/time.h"

namespace vuora {

[[nodiscard]] inline Timestamp get_monotonic_time() { return std::chrono::steady_clock::now(); }
[[nodiscard]] inline WallTime get_wall_time() { return std::chrono::system_clock::now(); }

}  // namespace vuora
