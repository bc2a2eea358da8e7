#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace vuora {

/// Relates the other end's timestamps to the local clock, by the lowest transit of its recent messages.
class TransitTracker {
 public:
  /// `send_time` is on the sender's clock.
  void add_sample(Timestamp send_time, Timestamp now) {
    if (now >= period_end_time_) {
      previous_transit_ = now < period_end_time_ + kMaxSilence ? min_transit_ : Duration::max();
      min_transit_ = Duration::max();
      const bool follows_silence = previous_transit_ != Duration::max() && now >= period_end_time_ + kPeriod;
      period_end_time_ = now + (follows_silence ? kPeriodAfterSilence : kPeriod);
    }
    min_transit_ = std::min(min_transit_, now - send_time);
  }

  /// Returns the time since `sender_time`, without the propagation delay. Requires a sample.
  [[nodiscard]] Duration compute_delay(Timestamp sender_time, Timestamp now) const {
    return std::max(now - sender_time - std::min(min_transit_, previous_transit_), Duration{});
  }

 private:
  /// A longer route or a drift of the clocks counts as a queue for at most two periods.
  static constexpr Duration kPeriod = 5s;
  /// The first messages after a silence may have waited in a paused gateway. But the sender's clock may also have
  /// stood still in a suspension, so the earlier transit applies only briefly.
  static constexpr Duration kPeriodAfterSilence = 1s;
  static constexpr Duration kMaxSilence = 1min;

  Timestamp period_end_time_ = Timestamp::min();
  Duration min_transit_ = Duration::max();
  Duration previous_transit_ = Duration::max();
};

}  // namespace vuora
