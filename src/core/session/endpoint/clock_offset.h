#pragma once

#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Relates a gateway's clock to the local one, and separates propagation from queue delay, by timestamp echoes.
/// The lowest delay seen is the propagation delay. A lasting increase in both directions is a longer route, an
/// increase in one direction is a queue, and opposite changes at a constant round trip are a clock's slew.
class ClockOffset {
 public:
  struct Sample {
    Timestamp local_send_time;
    Timestamp gateway_receive_time;
    Timestamp gateway_send_time;
    Timestamp local_receive_time;

    /// The gateway supplies three of the times. add_sample could overflow on a sample that fails this check.
    [[nodiscard]] bool is_plausible() const {
      return local_receive_time - local_send_time < 24h &&
             std::chrono::abs(gateway_send_time - gateway_receive_time) < 24h;
    }
  };

  void add_sample(const Sample& sample);

  /// Returns a reading that the gateway's clock had certainly reached at `local_time`.
  [[nodiscard]] Timestamp get_earliest_gateway_time(Timestamp local_time) const { return local_time + lower_bound_; }
  /// Returns when a datagram left the gateway, on its clock, if it arrives at `local_time` and waited in no queue.
  [[nodiscard]] Timestamp get_unqueued_send_time(Timestamp local_time) const {
    return local_time + unqueued_offset_ + ambiguous_delay_;
  }
  /// Returns the minimum on the current route.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_; }
  /// Returns how long the newest sample's request waited in queues.
  [[nodiscard]] Duration get_outbound_queue_delay() const { return outbound_queue_delay_; }

 private:
  struct RouteChange {
    Timestamp start_time;
    Duration increase{};  // The lowest since `start_time`.
    int sample_count = 0;
  };

  /// Takes a sample's two one-way delays above their minimums. Returns a confirmed increase of each, or 0.
  [[nodiscard]] Duration detect_route_change(Duration upstream_delay, Duration downstream_delay, Timestamp now);

  std::optional<Timestamp> last_sample_time_;
  Duration lower_bound_{};  // Of the gateway's clock minus the local one.
  // The same difference less the downstream propagation delay. An allowance for drift would absorb a lasting queue.
  Duration unqueued_offset_{};
  Duration min_round_trip_{};
  Duration outbound_queue_delay_{};
  // A shorter route behind a downstream queue looks like a clock step. This much of that queue may be hidden.
  Duration ambiguous_delay_{};
  std::optional<RouteChange> route_change_;  // Not yet confirmed.
};

}  // namespace vuora
