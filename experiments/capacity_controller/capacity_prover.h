#pragma once

#include "delivery_rate_bound.h"
#include "pacing_limiter.h"

namespace vuora::capacity_controller {

/// Derives lower bounds of the capacity from each report, and renews a flow's pacing limit with them.
class CapacityProver {
 public:
  /// Returns the report's highest bounds. `max_jitter` is at least the mean random delay. A burst that a late host
  /// held proves no rate, so it renews the limit at `trusted_capacity`, which may be 0.
  DeliveryRateBound::Bounds add_report(const DeliveryReport& report, const QueueDelayTracker& delays,
                                       Duration max_jitter, WireRate trusted_capacity, PacingLimiter& limiter);
  /// Returns whether a limit that a held burst renewed may still apply.
  [[nodiscard]] bool has_unproven_limit(Timestamp now) const { return now < unproven_limit_end_time_; }

 private:
  DeliveryRateBound bound_;
  Timestamp unproven_limit_end_time_ = Timestamp::min();
  Timestamp last_arrival_time_;
  Duration batch_gap_{};  // Before the latest datagrams that arrived together.
};

}  // namespace vuora::capacity_controller
