#include "core/scheduler/session_limiter.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr double kSessionLoadSampleWeight = 0.15;
/// The utilization at the limit. The rest is for sessions that resume, and for those admitted before they are measured.
constexpr double kMaxLoad = 0.8;
/// The limit begins at kMaxLoad only if the load has been over this one for this long, which no burst explains.
constexpr double kLastingLoad = 0.6;
constexpr Duration kMinOverloadDuration = 1s;
/// The limit ends under this load. Sooner, the sessions that wait for a slot would all arrive at once.
constexpr double kMinLimitedLoad = 0.5;
/// With fewer, something other than the sessions has taken the CPU time.
constexpr std::size_t kMinSessionLimit = 32;
/// At the same frame rate, a heavy flow costs about this many light ones.
constexpr double kHeavyFlowCost = 2;
constexpr std::uint16_t kMinCarriedHeavyFrameRate = 30;

double compute_cost(const FlowMix& flows, FrameRateLimits limits) {
  const auto get_rate = [](std::uint16_t limit) { return limit > 0 ? limit : kFullFrameRate; };
  return (static_cast<double>(flows.light_count) * get_rate(limits.light)) +
         (static_cast<double>(flows.heavy_count) * get_rate(limits.heavy) * kHeavyFlowCost);
}

}  // namespace

void SessionLimiter::update_limit(double utilization, const FlowMix& flows, FrameRateLimits limits, Timestamp now) {
  const std::size_t flow_count = flows.get_count();
  const double load = flow_count == 0 ? 0
                                      : utilization * compute_cost(flows, {.heavy = kMinCarriedHeavyFrameRate}) /
                                            compute_cost(flows, limits);
  mean_load_ += (load - mean_load_) * kSessionLoadSampleWeight;
  mean_flow_count_ += (static_cast<double>(flow_count) - mean_flow_count_) * kSessionLoadSampleWeight;
  overload_start_time_ = mean_load_ > kLastingLoad ? std::min(overload_start_time_, now) : kNever;
  const bool is_limited = limit_ == kNoLimit
                              ? mean_load_ > kMaxLoad && overload_start_time_ <= now - kMinOverloadDuration
                              : mean_load_ > kMinLimitedLoad && flow_count > 0;
  limit_ = is_limited ? std::max(static_cast<std::size_t>(mean_flow_count_ * kMaxLoad / mean_load_), kMinSessionLimit)
                      : kNoLimit;
}

}  // namespace vuora
