#pragma once

#include <algorithm>

#include "core/scheduler/cpu_limiter.h"

namespace vuora {

/// Selects one flow's BatchDelays. Its rates exclude the frames that the gateway asked for.
class FlowBatching {
 public:
  void record_rate(WireRate rate, Duration interval) {
    rate_ = rate;
    mean_rate_ = mean_rate_ + (rate - mean_rate_) * (to_seconds(interval) / to_seconds(interval + kMeanTimeConstant));
  }

  /// Returns the delays for a SessionUpdate, and remembers them as announced.
  [[nodiscard]] BatchDelays select_delays(const BatchPolicy& policy, WireRate share) {
    const WireRate max_light_rate = share * kMaxLightShareFraction;
    const bool is_heavy =
        rate_ > std::max(max_light_rate, kMinHeavyRate) || mean_rate_ > std::max(max_light_rate, kMinHeavyMeanRate);
    return delays_ = is_heavy ? policy.heavy : policy.light;
  }
  [[nodiscard]] Duration get_frame_delay() const { return delays_.frame.to_duration(); }
  /// Returns the credit of a flow that is not overloaded. Without one, the workers would read the first keyframes of a
  /// storm, which supersede each other.
  [[nodiscard]] PayloadBytes get_frame_credit() const {
    return {std::max(mean_rate_ * kCreditDuration, kMinCredit).count};
  }

  void record_frame(Timestamp now) { drain_time_ = now + get_frame_delay(); }
  /// Returns the part of the flow's queue delay that the newest batch explains.
  [[nodiscard]] Duration get_batch_queue_delay(Timestamp now) const { return std::max(drain_time_ - now, 0ns); }

 private:
  static constexpr double kMaxLightShareFraction = 0.25;
  /// At any share, a session of text and forms stays under these, the first even during a full-screen change.
  static constexpr WireRate kMinHeavyRate = WireRate::from_mbps(5);
  static constexpr WireRate kMinHeavyMeanRate = WireRate::from_mbps(2);
  static constexpr Duration kMeanTimeConstant = 2s;
  static constexpr Duration kCreditDuration = 80ms;
  static constexpr WireBytes kMinCredit{128'000};

  WireRate rate_;
  WireRate mean_rate_;
  BatchDelays delays_;
  Timestamp drain_time_;
};

}  // namespace vuora
