#pragma once

// The intervals of heartbeats, and what a client's heartbeats measure.

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/base/enum.h"
#include "core/base/time.h"

namespace vuora {

inline constexpr Duration kStandbyHeartbeatInterval = 1s;
/// A gateway with many sessions assigns its standbys up to this. An end probes them anyway when its primary is late.
inline constexpr Duration kMaxStandbyHeartbeatInterval = 3s;
/// Used on a connection while its echo or the primary's is overdue.
inline constexpr Duration kProbeHeartbeatInterval = 50ms;

/// On a path with a longer round trip, a new connection takes so much of promise 5's 2 s that detection must be faster.
inline constexpr Duration kLongRoundTrip = 100ms;
/// Up to this round trip, a session that has lost its standby too still resumes with time to spare.
inline constexpr Duration kShortRoundTrip = 50ms;
/// On a long path, the search for another gateway starts when an echo is this late: two heartbeats have then failed.
inline constexpr Duration kEarlySearchTimeout = 200ms;

[[nodiscard]] constexpr Duration get_primary_heartbeat_interval(Duration round_trip) {
  return round_trip > kLongRoundTrip ? 150ms : 250ms;
}

/// These two return the interval that the gateway has `assigned` for that role, or else the usual one.
[[nodiscard]] constexpr Duration get_primary_heartbeat_interval(Duration round_trip, Duration assigned) {
  return assigned > 0ns && assigned < kStandbyHeartbeatInterval ? std::clamp<Duration>(assigned, 100ms, 500ms)
                                                                : get_primary_heartbeat_interval(round_trip);
}
[[nodiscard]] constexpr Duration get_standby_heartbeat_interval(Duration assigned) {
  return std::clamp(assigned, kStandbyHeartbeatInterval, kMaxStandbyHeartbeatInterval);
}

/// Echoes of several gateways that are this late show an overload of the fleet, of its network or of an end's host.
inline constexpr Duration kOverloadLateness = 100ms;

/// Returns by how much a timeout is extended while echoes have `lateness`. Every timeout has a margin for jitter.
[[nodiscard]] constexpr Duration compute_tolerance(Duration lateness) {
  return lateness < kOverloadLateness / 2 ? Duration{} : lateness + std::min<Duration>(lateness, 1s);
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

/// A desktop's stream is tested with a probe at this interval, unless the gateway has many sessions.
inline constexpr Duration kMinStreamTestInterval = 10ms;

/// What a gateway tells each desktop about its own health, besides its Availability.
struct GatewayHealth {
  std::uint32_t session_count = 0;    // Including standbys.
  bool has_stalling_streams = false;  // It is known sooner than a degradation, and from less evidence.
  bool is_comparing_loss = false;     // The session needs a standby for that.
  ShortDuration heartbeat_interval;   // As in ClientEcho.
  ShortDuration probe_interval;       // Unless 0, the desktop sends a probe or a frame at least this often.

  /// Returns the interval at which each desktop may probe, so that all together send a few thousand probes a second.
  [[nodiscard]] constexpr Duration get_test_interval() const {
    return std::clamp<Duration>(session_count * 500us, kMinStreamTestInterval, get_primary_heartbeat_interval({}));
  }
};

/// Downstream is from the gateway to the client.
VUORA_ENUM(PathDirection, downstream, upstream);

/// Counts of datagrams, which wrap.
struct DeliveryCounts {
  std::uint32_t sent_count = 0;
  std::uint32_t received_count = 0;

  /// The result is negative for a period in which a reordered datagram of an earlier period arrived.
  [[nodiscard]] constexpr std::int32_t count_losses() const {
    return static_cast<std::int32_t>(sent_count - received_count);
  }
  constexpr DeliveryCounts operator-(DeliveryCounts other) const {
    return {sent_count - other.sent_count, received_count - other.received_count};
  }
  constexpr void operator+=(DeliveryCounts other) {
    sent_count += other.sent_count;
    received_count += other.received_count;
  }
};

/// The probes that a client exchanged with this gateway and with another one, in the same periods.
struct ComparedCounts {
  DeliveryCounts tested;
  DeliveryCounts reference;
};
using LossComparison = EnumArray<PathDirection, ComparedCounts>;

/// Asks the client to probe this gateway and another one alike, and to report a LossComparison.
struct ComparisonPlan {
  ShortDuration request_interval;
  ShortDuration probe_interval;  // For EchoRequest.
};

/// A downstream queue that a client has measured.
struct QueueReport {
  ShortDuration base_round_trip;  // An upper bound on the round trip without the queue.
  ShortDuration queue_delay;
};

/// Asks for a ClientEcho at once. The counts are of this connection, and include this message.
struct EchoRequest {
  std::uint32_t request_count = 0;
  std::uint32_t status_count = 0;
  ShortDuration round_trip;
  ShortDuration probe_interval;  // Unless 0, LossProbe messages follow the echo at this mean interval.
  std::optional<QueueReport> queue;
  std::optional<LossComparison> comparison;  // Cumulative. Sent while the gateway's echoes have a ComparisonPlan.
};

/// A message that exists only to be counted.
struct LossProbe {
  std::uint32_t probe_count = 0;  // The datagrams with a probe or an echo on this connection, including this one.
};

}  // namespace vuora
