#pragma once

#include "core/base/time.h"

namespace vuora {

/// The clock that an endpoint uses in the protocol: the driver's clock with an offset and a rate error.
class ProtocolClock {
 public:
  /// The two clocks differ by exactly `offset` at `origin`, which is a time on the driver's clock.
  ProtocolClock(Timestamp origin, Duration offset, double drift_ppm)
      : origin_(origin), offset_(offset), drift_(drift_ppm * 1e-6) {}

  [[nodiscard]] Timestamp to_protocol_time(Timestamp driver_time) const {
    return driver_time + offset_ + scale_duration(driver_time - origin_, drift_);
  }

  /// Returns a driver time at which `protocol_time` has been reached, so that a timer never fires early.
  [[nodiscard]] Timestamp to_driver_time(Timestamp protocol_time) const {
    if (protocol_time == kNever) return kNever;
    if (drift_ == 0) return protocol_time - offset_;
    constexpr Duration kRoundingMargin = 2ns;
    const Duration elapsed = protocol_time - offset_ - origin_;
    return origin_ + elapsed - scale_duration(elapsed, drift_ / (1 + drift_)) + kRoundingMargin;
  }

 private:
  [[nodiscard]] static Duration scale_duration(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }

  Timestamp origin_;
  Duration offset_;
  double drift_;
};

}  // namespace vuora
