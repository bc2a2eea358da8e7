#pragma once

#include "core/protocol/messages.h"
#include "core/transport/datagram_arrival.h"

namespace vuora {

struct PathStatus {
  bool is_validated = false;  // The client has proved that it receives on `route`.
  bool is_measured = false;   // `estimate.capacity` comes from a measurement, here or on the previous gateway.
  Route route;
  PathEstimate estimate;
  WireRate pacing_rate;  // Always positive.
  WireRate drain_rate;   // The expected delivery rate of a backlog. Always positive.
  /// `drain_rate` while the flow's own queue in the link confirms it. Otherwise its maximum over the last 10 to 20 s,
  /// because an estimate is slow to notice the end of a fade. Unbounded while probes raise a lapsed pacing limit.
  WireRate max_drain_rate;
  WireRate sustainable_rate;    // The most that the session should offer now, after any cut to drain the link's queue.
  double payload_fraction = 1;  // Frame bytes per wire byte, after headers, parity and retransmissions.
  Duration min_round_trip{};
  Duration smoothed_round_trip{};
  Duration retransmission_timeout{};  // Includes the client's feedback delay.
  Duration queue_delay{};             // In the access link.
  Duration jitter{};                  // Of the one-way delay.
  bool has_standing_queue = false;    // A loss-based flow keeps the link's queue from draining.
};

}  // namespace vuora
