#pragma once

#include "core/protocol/types.h"

namespace vuora {

/// What a gateway tells the fleet about its room. The counts are coarse, so that the value changes rarely.
struct GatewayLoad {
  Availability availability = Availability::available;
  std::uint32_t session_count = 0;
  std::uint32_t free_slot_count = 0;  // 0 only if the gateway is full.

  bool operator==(const GatewayLoad&) const = default;
};

}  // namespace vuora
