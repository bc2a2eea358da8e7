#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace vuora {

/// Remembers the lowest round trip among a client's connections, which share its access link. A connection that opens
/// behind a standing queue takes that queue for propagation delay, and only the other connections can show this.
class RouteHistory {
 public:
  /// Call for each echo on any connection, with that connection's minimum before and after the echo.
  void record_round_trip(Duration previous_minimum, Duration min_round_trip, Timestamp now) {
    const bool has_route_changed = previous_minimum > Duration{} && min_round_trip > previous_minimum;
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
    return std::min(lowest / 2, kMaxUnobservedChange) + std::min(excess, kMaxSuspectedDelay);
  }

 private:
  static constexpr Duration kLifetime = 20s;
  // A clock may have slewed, or the route become shorter, since the last echo.
  static constexpr Duration kMaxUnobservedChange = 25ms;
  // The gateway may really be further away, and its frames must then still be shown.
  static constexpr Duration kMaxSuspectedDelay = 100ms;
  // Through a geostationary satellite.
  static constexpr Duration kMaxRouteRoundTrip = 700ms;

  Duration lowest_round_trip_ = Duration::max();
  Timestamp expiry_time_;
  bool has_standing_queue_ = false;  // A connection's minimum was too high for any distance.
};

}  // namespace vuora
