#pragma once

#include "congestion_controller.h"

namespace vuora::capacity_controller {

/// The time in which a flow probes without pause, to raise a pacing limit that has lapsed. Under jitter, a short probe
/// proves hardly more than the rate at which it left, so single probes would take many seconds.
class LimitRamp {
 public:
  /// Of one probe, and from its start to the next one's.
  static constexpr Duration kProbeDuration = 40ms;

  /// The ramp is active from the next update on, unless that ends it.
  void start_ramp(WireRate target) {
    target_ = std::max(target_, target);
    limit_ = {};
  }

  /// Ends the ramp once `limit` has reached the target or stopped growing, or the link is full.
  void update_ramp(WireRate limit, bool is_link_full, Duration round_trip, Timestamp now) {
    if (limit > limit_ * kMinGrowth) {
      limit_ = limit;
      end_time_ = now + round_trip + kGrowthTimeout;
    }
    if (limit >= target_ || is_link_full || now >= end_time_) *this = {};
  }

  [[nodiscard]] bool is_active(Timestamp now) const { return now < end_time_; }

 private:
  /// The limit must grow by this factor within a round trip and this time.
  static constexpr double kMinGrowth = 1.08;
  static constexpr Duration kGrowthTimeout = 400ms;

  WireRate target_;
  WireRate limit_;
  Timestamp end_time_ = Timestamp::min();
};

}  // namespace vuora::capacity_controller
