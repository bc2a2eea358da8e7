#pragma once

#include <algorithm>

#include "core/session/endpoint/clock_offset.h"

namespace vuora {

/// Remembers the lowest round trip among a client's connections, which share its access link. A connection that opens
/// behind a standing queue takes that queue for propagation delay, and only the other connections can show this.
class RouteHistory {
 public:
  /// Call for each echo on any connection, with that connection's minimum round trip before the echo.
  void record_round_trip(Duration previous_minimum, const ClockOffset& clock, Timestamp now) {
    const Duration min_round_trip = clock.get_min_round_trip();
    const bool has_route_changed = previous_minimum > Duration{} && min_round_trip > previous_minimum;
    if (has_route_changed || now >= expiry_time_) standing_sample_count_ = 0;
    if (standing_sample_count_ == 0 || min_round_trip - kMaxSameRouteDifference < lowest_round_trip_) {
      record_standing_delay(clock, now);
    }
    if (min_round_trip > lowest_round_trip_ && now < expiry_time_ && !has_route_changed) {
      has_standing_queue_ =
          has_standing_queue_ || min_round_trip > std::max(kMaxRouteRoundTrip, lowest_round_trip_ + kMaxSuspectedDelay);
      return;
    }
    // A connection that has not yet confirmed a longer route repeats an outdated minimum.
    if (min_round_trip < lowest_round_trip_ && min_round_trip == previous_minimum) return;
    lowest_round_trip_ = min_round_trip;
    has_standing_queue_ = false;
    expiry_time_ = now + kLifetime;
  }

  /// Returns how much queue delay the echoes may hide on a connection whose minimum is `min_round_trip`.
  [[nodiscard]] Duration estimate_hidden_delay(Duration min_round_trip) const {
    const Duration lowest = std::min(lowest_round_trip_, min_round_trip);
    const Duration excess = min_round_trip - lowest;
    // The lowest round trip may then have been measured behind the same queue.
    if (has_standing_queue_ && excess > kMaxSuspectedDelay) return min_round_trip;
    return std::max(std::min(lowest / 2, kMaxUnobservedChange) + std::min(excess, kMaxSuspectedDelay),
                    std::min(std::min(standing_delay_, lowest) + excess, kMaxUnobservedChange + kMaxSuspectedDelay));
  }

 private:
  /// A new connection may have seen only a steady part of the queue, so it cannot lower the estimate.
  void record_standing_delay(const ClockOffset& clock, Timestamp now) {
    first_echo_time_ = std::min(first_echo_time_, now);
    const bool is_initial = now < first_echo_time_ + kInitialDuration;
    // No access queue explains a longer round trip, and jitter must not halve a distant client's deadline.
    const Duration delay =
        clock.get_min_round_trip() < kMaxAccessQueueDelay
            ? clock.estimate_standing_delay(is_initial ? kInitialDelayPerVariation : kDelayPerVariation)
            : Duration{};
    if (delay <= standing_delay_ && clock.get_averaged_count() < standing_sample_count_) return;
    standing_delay_ = delay;
    standing_sample_count_ = clock.get_averaged_count();
  }

  static constexpr Duration kMaxSameRouteDifference = 10ms;
  // The highest ratio of a standing queue to the mean delay above its minimum.
  static constexpr int kDelayPerVariation = 16;
  // A queue that overflows is nearly constant, until the flows that fill it have reacted to their losses.
  static constexpr Duration kInitialDuration = 3s;
  static constexpr int kInitialDelayPerVariation = 100;
  static constexpr Duration kLifetime = 20s;
  // A clock may have slewed, or the route become shorter, since the last echo.
  static constexpr Duration kMaxUnobservedChange = 25ms;
  // The gateway may really be further away, and its frames must then still be shown.
  static constexpr Duration kMaxSuspectedDelay = 100ms;
  // Through a geostationary satellite.
  static constexpr Duration kMaxRouteRoundTrip = 700ms;

  Duration lowest_round_trip_ = Duration::max();
  Duration standing_delay_{};  // The part of `lowest_round_trip_` that may be a queue.
  int standing_sample_count_ = 0;
  Timestamp first_echo_time_ = kNever;
  Timestamp expiry_time_;
  bool has_standing_queue_ = false;  // A connection's minimum was too high for any distance.
};

}  // namespace vuora
