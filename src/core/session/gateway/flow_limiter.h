#pragma once

#include <algorithm>

#include "core/scheduler/cpu_limiter.h"

namespace vuora {

/// Classifies one flow as light or heavy, and applies the gateway's FrameRateLimits to it. Its rates exclude the frames
/// that the gateway asked for.
class FlowLimiter {
 public:
  /// Updates the class from the `rate` of the last `interval`, and adds the flow to `mix`.
  void record_rate(WireRate rate, Duration interval, FlowMix& mix) {
    mean_rate_ = mean_rate_ + (rate - mean_rate_) * (to_seconds(interval) / to_seconds(interval + kMeanTimeConstant));
    // A lower frame rate also lowers the byte rate, which must not end the limit.
    const bool is_limited = is_heavy_ && frame_rate_ > 0;
    is_heavy_ = rate > kMinHeavyRate || mean_rate_ > (is_limited ? kMinLimitedMeanRate : kMinHeavyMeanRate);
    ++(is_heavy_ ? mix.heavy_count : mix.light_count);
  }

  /// Selects the limit for a SessionUpdate, and returns its delays.
  [[nodiscard]] BatchDelays select_limit(const FrameRateLimits& limits) {
    frame_rate_ = is_heavy_ ? limits.heavy : limits.light;
    // A light flow's cursor comes to wait for its next frame.
    const Duration light_cursor_delay = std::min(get_interval(limits.heavy) - kFullRateInterval,
                                                 std::max(get_interval(limits.light), kFullRateInterval) + 1ms);
    return {ShortDuration::from_duration(get_frame_delay()),
            ShortDuration::from_duration(std::max(get_frame_delay(), light_cursor_delay))};
  }
  /// Returns the selected limit, if there is one.
  [[nodiscard]] std::optional<FrameRate> get_frame_rate() const {
    return frame_rate_ > 0 ? std::optional<FrameRate>(frame_rate_) : std::nullopt;
  }
  /// Returns how much more than one tick of the screen each frame or batch covers.
  [[nodiscard]] Duration get_frame_delay() const {
    return std::max(get_interval(frame_rate_) - kFullRateInterval, 0ns);
  }
  /// Returns the credit of a flow that is not overloaded. Without one, the workers would read the first keyframes of a
  /// storm, which supersede each other.
  [[nodiscard]] PayloadBytes get_frame_credit() const {
    return {std::max(mean_rate_ * kCreditDuration, kMinCredit).count};
  }

  void record_frame(Timestamp now) { drain_time_ = now + get_frame_delay(); }
  /// Returns the part of the flow's queue delay that the size of the newest frame or batch explains.
  [[nodiscard]] Duration get_batch_queue_delay(Timestamp now) const { return std::max(drain_time_ - now, 0ns); }

 private:
  /// At any share, a session of text and forms stays under these, the first even during a full-screen change.
  static constexpr WireRate kMinHeavyRate = WireRate::from_mbps(5);
  static constexpr WireRate kMinHeavyMeanRate = WireRate::from_mbps(2);
  static constexpr WireRate kMinLimitedMeanRate = WireRate::from_mbps(1.2);
  static constexpr Duration kMeanTimeConstant = 2s;
  static constexpr Duration kFullRateInterval = 17ms;
  static constexpr Duration kCreditDuration = 80ms;
  static constexpr WireBytes kMinCredit{128'000};

  [[nodiscard]] static Duration get_interval(std::uint16_t frame_rate) {
    return frame_rate > 0 ? Duration(1s) / frame_rate : 0ns;
  }

  WireRate mean_rate_;
  Timestamp drain_time_;
  std::uint16_t frame_rate_ = 0;
  bool is_heavy_ = false;
};

}  // namespace vuora
