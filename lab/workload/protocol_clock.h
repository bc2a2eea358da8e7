#pragma once

#include "lab/link/scaled_clock.h"

namespace vuora {

/// The clock that an endpoint uses in the protocol: the driver's clock with an offset, a rate error and slews.
class ProtocolClock {
 public:
  /// The clock is exactly `offset` ahead of `slewed_clock` at `origin`. The driver's clock is the reference of both.
  ProtocolClock(Timestamp origin, Duration offset, double drift_ppm, ScaledClock slewed_clock = {})
      : origin_(origin), offset_(offset), drift_(drift_ppm * 1e-6), slewed_clock_(std::move(slewed_clock)) {}

  [[nodiscard]] Timestamp to_protocol_time(Timestamp driver_time) const {
    const Timestamp slewed_time = slewed_clock_.to_scaled_time(driver_time);
    return slewed_time + offset_ + scale_duration(slewed_time - origin_, drift_);
  }

  /// Returns what CLOCK_MONOTONIC minus CLOCK_MONOTONIC_RAW would show. It reveals neither the offset nor the drift.
  [[nodiscard]] Duration get_slew(Timestamp driver_time) const {
    return slewed_clock_.to_scaled_time(driver_time) - driver_time;
  }

  /// Returns a driver time at which `protocol_time` has been reached, so that a timer never fires early.
  [[nodiscard]] Timestamp to_driver_time(Timestamp protocol_time) const {
    if (protocol_time == kNever) return kNever;
    if (drift_ == 0) return slewed_clock_.to_reference_time(protocol_time - offset_);
    constexpr Duration kRoundingMargin = 2ns;
    const Duration elapsed = protocol_time - offset_ - origin_;
    return slewed_clock_.to_reference_time(origin_ + elapsed - scale_duration(elapsed, drift_ / (1 + drift_)) +
                                           kRoundingMargin);
  }

 private:
  [[nodiscard]] static Duration scale_duration(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }

  Timestamp origin_;
  Duration offset_;
  double drift_;
  ScaledClock slewed_clock_;
};

}  // namespace vuora
