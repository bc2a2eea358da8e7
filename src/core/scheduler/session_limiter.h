#pragma once

#include <cstddef>
#include <cstdint>

#include "core/scheduler/cpu_limiter.h"

namespace vuora {

/// Estimates how many sessions of the current mix the workers' CPU time carries, with light flows at their full frame
/// rate and heavy ones at half of it. See journal/cpu-shortage.md. Not thread-safe.
class SessionLimiter {
 public:
  static constexpr std::size_t kNoLimit = SIZE_MAX;

  /// Call it about every 50 ms. `limits` were in force while `utilization` was measured.
  void update_limit(double utilization, const FlowMix& flows, FrameRateLimits limits, Timestamp now);
  /// Returns kNoLimit until an overload has lasted, so that no burst of logins or keyframes refuses a session.
  [[nodiscard]] std::size_t get_limit() const { return limit_; }

 private:
  std::size_t limit_ = kNoLimit;
  double mean_load_ = 0;
  double mean_flow_count_ = 0;
  Timestamp overload_start_time_ = kNever;
};

}  // namespace vuora
