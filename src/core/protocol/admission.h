#pragma once

// What an endpoint and a gateway exchange before the key exchange. Both messages are sealed with the token's key, but
// a request may be a replay, and the access policy has not seen its token.

#include <vector>

#include "core/protocol/messages.h"

namespace vuora {

/// Why an endpoint dials. A gateway that lacks CPU time for every handshake serves them in this order.
VUORA_ENUM(DialPurpose, resume, login, standby);

/// `busy`: the gateway's handshake budget is spent. `redirect`: the dial was to a seed address, and other gateways
/// rank higher for the session.
VUORA_ENUM(RefusalReason, busy, redirect);

struct DialRequest {
  DialPurpose purpose = DialPurpose::login;
  bool accepts_redirect = false;  // The endpoint has no fleet list.
};

inline constexpr Duration kMaxRetryDelay = 10s;

/// Replaces the gateway's side of the handshake.
struct DialRefusal {
  RefusalReason reason = RefusalReason::busy;
  Duration retry_delay{};                  // The earliest time for another dial of this gateway.
  std::vector<GatewayAddresses> gateways;  // For `redirect`: the session's top-ranked gateways, for the dialling role.
};

}  // namespace vuora
