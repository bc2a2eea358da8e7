#pragma once

// Limits of the gateway that the simulator or the checker also needs.

#include <cstddef>

#include "core/base/time.h"

namespace vuora {

/// The most messages in one sendmmsg call, and so the most that a crash leaves in doubt on each thread.
inline constexpr std::size_t kMaxBatchBurstCount = 48;
inline constexpr Duration kDefaultDrainTimeout = 30s;

}  // namespace vuora
