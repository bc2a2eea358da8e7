#pragma once

#include "protocol/messages.h"

namespace vuora {

/// The advertised addresses of one gateway.
struct FleetMember {
  GatewayAddresses addresses;
  std::string peer_address;  // host:port, TCP, for other gateways.

  bool operator==(const FleetMember&) const = default;
};

}  // namespace vuora
