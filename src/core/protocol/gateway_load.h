#pragma once

#include "core/protocol/messages.h"

namespace vuora {

/// What a gateway tells the fleet about its room. The counts are coarse, so that the value changes rarely.
struct GatewayLoad {
  Availability availability = Availability::available;
  std::uint32_t session_count = 0;
  std::uint32_t free_slot_count = 0;  // 0 only if the gateway is full.

  bool operator==(const GatewayLoad&) const = default;
};

/// One gateway of the fleet, as another gateway knows it.
struct FleetEntry {
  GatewayAddresses addresses;
  std::string zone;                 // Empty if the gateway has none.
  std::optional<GatewayLoad> load;  // Unset if it is unknown.

  bool operator==(const FleetEntry&) const = default;
};

}  // namespace vuora
