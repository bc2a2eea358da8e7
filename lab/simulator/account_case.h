#pragma once

#include "lab/simulator/fault_case.h"

namespace vuora {

/// Draws accounts with weights and caps, beside sessions without one, and then storms, stalls and a failure.
[[nodiscard]] FaultCase draw_account_case(std::uint64_t seed);

}  // namespace vuora
