#pragma once

#include "lab/simulator/fault_case.h"

namespace vuora {

/// Draws the case of a seed from kFirstBottleneckSeed on.
[[nodiscard]] FaultCase draw_bottleneck_case(std::uint64_t seed);

}  // namespace vuora
