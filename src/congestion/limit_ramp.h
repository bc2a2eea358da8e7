#pragma once

#include "congestion/congestion_controller.h"

namespace vuora {

/// Decides when a flow probes without pause, to raise a pacing limit that has lapsed. Under jitter, a short probe
/// proves hardly more than the rate at which it left, so single probes would take many seconds.
class LimitRamp {
 public:
  /// Of one probe, and from its start to the next one's.
  static constexpr Duration kProbeDuration = 40ms;

  /// Call after each report. `has_lapsed`: the limit is far below the estimate, because nothing recent proves a rate.
  /// `is_complete`: the limit no longer holds the flow back, or the link does.
  void update_ramp(WireRate limit, bool has_lapsed, bool is_complete, Duration round_trip, Timestamp now) {
    if (is_complete) {
      end_time_ = Timestamp::min();
    } else if ((has_lapsed && !had_lapsed_) || (is_active(now) && limit > limit_ * kMinGrowth)) {
      limit_ = limit;
      end_time_ = now + round_trip + kGrowthTimeout;
    }
    had_lapsed_ = has_lapsed;
  }

  [[nodiscard]] bool is_active(Timestamp now) const { return now < end_time_; }

 private:
  /// The ramp ends when the limit has not grown by this factor within a round trip and this time.
  static constexpr double kMinGrowth = 1.08;
  static constexpr Duration kGrowthTimeout = 250ms;

  WireRate limit_;
  Timestamp end_time_ = Timestamp::min();
  bool had_lapsed_ = false;
};

}  // namespace vuora
