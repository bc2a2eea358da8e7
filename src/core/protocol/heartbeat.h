#pragma once

// The intervals of heartbeats, and what a client's heartbeats measure.

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/base/enum.h"
#include "core/base/time.h"

namespace vuora {

inline constexpr Duration kStandbyHeartbeatInterval = 1s;
/// Used on all of an endpoint's links while an echo is overdue on any of them.
inline constexpr Duration kProbeHeartbeatInterval = 50ms;

/// On a path with a longer round trip, a new connection takes so much of promise 5's 2 s that detection must be faster.
inline constexpr Duration kLongRoundTrip = 100ms;
/// On such a path, the search for another gateway starts when an echo is this late: two heartbeats have then failed.
inline constexpr Duration kEarlySearchTimeout = 200ms;

[[nodiscard]] constexpr Duration get_primary_heartbeat_interval(Duration round_trip) {
  return round_trip > kLongRoundTrip ? 150ms : 250ms;
}

/// Why a gateway is degraded: its process stalls, its desktops' streams stall, or its clients' datagrams are lost.
VUORA_ENUM(DegradationCause, process_stalls, ingest_stalls, uplink_loss);

/// A duration in whole milliseconds, which encodes in one or two bytes.
struct ShortDuration {
  std::uint16_t milliseconds = 0;

  [[nodiscard]] static constexpr ShortDuration from_duration(Duration duration) {
    return {static_cast<std::uint16_t>(std::clamp<std::int64_t>(duration / 1ms, 0, UINT16_MAX))};
  }
  [[nodiscard]] constexpr Duration to_duration() const { return milliseconds * 1ms; }
};

/// Cumulative counts of the echo requests that a client sent to this gateway and to another one at the same instants.
struct LossComparison {
  std::uint32_t request_count = 0;
  std::uint32_t loss_count = 0;            // Requests and echoes.
  std::uint32_t reference_loss_count = 0;  // The same, for the other gateway.
};

/// Asks for a ClientEcho at once.
struct EchoRequest {
  std::uint32_t request_count = 0;  // On this connection, including this request.
  ShortDuration round_trip;
  std::optional<LossComparison> comparison;  // While ClientEcho::comparison_interval asks for it.
};

}  // namespace vuora
