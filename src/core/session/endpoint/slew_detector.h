#pragma once

#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Recognizes a clock's slew in timestamp echoes, also while a downstream queue or a route change hides it from their
/// round trip.
class SlewDetector {
 public:
  /// One echo's bounds on the remote clock minus the local one. Each differs from it by a one-way delay.
  struct OffsetBounds {
    Timestamp send_time;
    Duration lower_bound{};
    Duration upper_bound{};
  };

  /// If `bounds` starts a new measurement interval, returns how far a slew moved the offset in the previous one.
  [[nodiscard]] std::optional<Duration> measure_slew(const OffsetBounds& bounds);
  /// Returns how far the offset moves in `duration` if the newest slew continues.
  [[nodiscard]] Duration predict_slew(Duration duration) const;

 private:
  struct Change {
    double rate = 0;
    double change_s = 0;
  };

  Change unconfirmed_change_;  // Of the upper bound in the newest interval, in which a slew may have begun.
  std::optional<OffsetBounds> interval_start_;
  double slew_rate_ = 0;  // In seconds per second, over the newest interval.
  bool was_step_ = false;
};

}  // namespace vuora
