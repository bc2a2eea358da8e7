#pragma once

#include <optional>

#include "core/session/endpoint/slew_detector.h"

namespace vuora {

/// The longest queue of other traffic behind which the promises require a picture.
inline constexpr Duration kMaxAccessQueueDelay = 200ms;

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
    return local_time + unqueued_offset_ + ambiguous_delay_ + slew_.predict_slew(local_time - prediction_start_time_);
  }
  /// Returns the minimum on the current route.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_; }
  /// Returns the part of a `suspected_delay` that get_unqueued_send_time does not allow for already.
  [[nodiscard]] Duration limit_hidden_delay(Duration suspected_delay, Timestamp local_time) const;
  /// Returns how long the newest sample's request waited in queues.
  [[nodiscard]] Duration get_outbound_queue_delay() const { return outbound_queue_delay_; }
  /// Returns how much of the minimum round trip may be a queue that has never been empty. Unlike propagation delay
  /// a queue varies, so this is `delay_per_variation` times the mean round trip's excess over the minimum.
  [[nodiscard]] Duration estimate_standing_delay(int delay_per_variation) const;
  /// Returns the number of samples behind that estimate, up to a limit.
  [[nodiscard]] int get_averaged_count() const { return averaged_count_; }

 private:
  struct RouteChange {
    Timestamp start_time;
    Duration increase{};  // The lowest since `start_time`.
    int sample_count = 0;
  };

  /// Returns how far the offset had to fall beyond any detected slew.
  [[nodiscard]] Duration update_unqueued_offset(const SlewDetector::OffsetBounds& bounds);
  void average_round_trip(Duration round_trip, Timestamp now);
  /// Takes a sample's two one-way delays above their minimums. Returns a confirmed increase of each, or 0.
  [[nodiscard]] Duration detect_route_change(Duration upstream_delay, Duration downstream_delay, Timestamp now);

  std::optional<Timestamp> last_sample_time_;
  Duration lower_bound_{};  // Of the gateway's clock minus the local one.
  // The same difference less the downstream propagation delay. An allowance for drift would absorb a lasting queue.
  Duration unqueued_offset_{};
  Duration uncorrected_offset_{};     // The same without the corrections of `slew_`.
  Duration interval_start_offset_{};  // `unqueued_offset_` at the start of the current interval of `slew_`.
  Duration interval_start_outbound_delay_{};
  SlewDetector slew_;
  Timestamp prediction_start_time_;  // When the newest echo would have arrived if it had waited in no queue.
  Duration min_round_trip_{};
  Duration mean_round_trip_{};
  Duration min_mean_round_trip_{};
  int averaged_count_ = 0;
  Timestamp averaging_start_time_;
  Duration downstream_delay_{};
  Duration outbound_queue_delay_{};
  // A shorter route behind a downstream queue looks like a clock step. This much of that queue may be hidden.
  Duration ambiguous_delay_{};
  std::optional<RouteChange> route_change_;  // Not yet confirmed.
};

}  // namespace vuora
