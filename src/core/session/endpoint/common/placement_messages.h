#pragma once

// The end-to-end messages with which the two ends agree on gateways.

#include "core/protocol/messages.h"

namespace vuora {

/// Names one run of input events. The desktop starts a new one whenever it releases the held keys.
using InputStreamId = std::uint32_t;

/// Sent reliably through every gateway that has the client, on attachment and on each change.
struct DesktopState {
  std::uint64_t instance_id = 0;
  Epoch epoch = 0;
  std::uint64_t version = 0;
  InputStreamId input_stream_id = 0;
  bool is_fleet_full = false;
  std::vector<GatewayId> candidates;       // The gateways that the client should be connected to.
  std::vector<GatewayId> contacts;         // Likewise, but they have no slot, and only pass the two ends' messages.
  std::optional<Duration> probe_interval;  // Set while ProbePacer has a busy gateway.

  bool operator==(const DesktopState&) const = default;
};

/// Connections that the client has lost or that no longer echo. Repeated while the client has no working primary.
struct FailureReport {
  std::vector<ConnectionId> connection_ids;
  PathEstimate path;  // The last one that a desktop sent, which a restarted desktop needs.
  /// The client's primary, if it is a tunnel whose stream is still open. Its silence may be a fault of that stream
  /// alone, such as an MTU black hole.
  std::optional<ConnectionId> open_tunnel_id;
};

}  // namespace vuora
