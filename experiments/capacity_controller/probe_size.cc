#include "limit_ramp.h"

namespace vuora::capacity_controller {

WireBytes compute_probe_size(const RateDecision& decision) {
  if (decision.is_ramping) return decision.pacing_rate * LimitRamp::kProbeDuration;
  // Well above timing noise, yet little delay for a frame that queues behind the train.
  constexpr Duration kProbeDuration = 4ms;
  constexpr WireBytes kMinProbeSize{4'800};
  constexpr WireBytes kMaxProbeSize{28'800};
  // The timing margin takes a tenth from the rate of kMaxProbeSize at 300 Mbps, so the first estimate uses more.
  constexpr WireBytes kMaxStartupProbeSize{39'600};
  // Jitter of several milliseconds would hide half of this rate from kMaxProbeSize.
  constexpr WireRate kJitterProbeRate = WireRate::from_mbps(24);
  constexpr WireBytes kMaxJitterProbeSize{57'600};
  const Duration duration = std::max(kProbeDuration, 8 * decision.jitter);
  const WireBytes max_size = std::clamp(
      kJitterProbeRate * duration, decision.is_measured ? kMaxProbeSize : kMaxStartupProbeSize, kMaxJitterProbeSize);
  return std::clamp(decision.capacity * duration, kMinProbeSize, max_size);
}

}  // namespace vuora::capacity_controller
