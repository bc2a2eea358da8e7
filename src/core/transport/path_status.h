#pragma once

#include <optional>

#include "core/protocol/rate_messages.h"
#include "core/protocol/types.h"
#include "core/transport/datagram_arrival.h"

namespace vuora {

struct PathStatus {
  bool is_validated = false;        // The client has proved that it receives on `route`.
  bool is_measured = false;         // `estimate.capacity` comes from a measurement, here or on the previous gateway.
  bool has_standing_queue = false;  // Another program keeps the link's queue full, although this flow has backed off.
  Route route;
  Timestamp route_change_time = Timestamp::min();  // When `route` replaced another validated one.
  /// The newest released frame that reported losses leave undecodable. Starting a keyframe resets it.
  std::optional<FrameIndex> newest_incomplete_index;
  PathEstimate estimate;
  WireRate pacing_rate;         // Within a frame. This and the next three are always positive.
  WireRate drain_rate;          // The wire budget, which is the expected delivery rate of a backlog.
  WireRate peak_rate;           // At which the link delivers one frame.
  WireRate max_peak_rate;       // An upper bound of it, or kMaxCapacity if the latest train gave none.
  WireRate sustainable_rate;    // What the budget leaves for frames and their repair, after any cut to drain a queue.
  WireRate overhead_rate;       // Of messages and partly filled datagrams, which no encoder can reduce.
  double payload_fraction = 1;  // Frame bytes per wire byte, after headers, parity and retransmissions.
  Duration min_round_trip{};
  Duration smoothed_round_trip{};
  Duration retransmission_timeout{};  // Includes the client's feedback delay.
  Duration queue_delay{};             // The lowest one-way delay of the latest report, above the base delay.
  Duration foreign_queue_delay{};     // The part of it that the flow's own bytes do not explain.
  Duration jitter{};                  // The range of the one-way delay that no queue causes.

  /// Returns the part of `queue_delay` that no lower rate of this flow would remove.
  [[nodiscard]] Duration get_standing_delay() const { return has_standing_queue ? foreign_queue_delay : 0ns; }
};

}  // namespace vuora
