#pragma once

#include "lab/simulator/fault_case.h"

namespace vuora {

/// See kFirstFleetSeed.
[[nodiscard]] FaultCase draw_fleet_case(std::uint64_t seed);

}  // namespace vuora
