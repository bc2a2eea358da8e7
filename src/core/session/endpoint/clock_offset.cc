#include "core/session/endpoint/clock_offset.h"

#include <algorithm>

namespace vuora {
namespace {

// Two clocks diverge by at most 1 part in 5,000: twice the 100 ppm tolerance of a commodity crystal.
constexpr int kDriftDivisor = 5'000;
// About 6 s of a primary's echoes.
constexpr int kMaxAveragedSampleCount = 64;
// Loss-based flows keep a queue over 70% full, so its mean is 15% above its minimum. Half of that minimum is under
// three times the mean excess. The rest allows for several flows, which vary the queue less.
constexpr int kStandingQueueFactor = 6;
// Always subtracted, because drift alone can look like a standing queue. The client's 1 ms deadline margin covers it.
constexpr Duration kAssumedUpstreamDelay = 500us;
// In a longer round trip, a download's queue changes so slowly that it looks like propagation delay for many seconds.
constexpr Duration kMaxSymmetricRoundTrip = 60ms;

}  // namespace

Timestamp ClockOffset::estimate_gateway_time(Timestamp local_time) const {
  const Duration one_way_delay = min_round_trip_ / 2;
  const Duration max_uncertainty = std::max(one_way_delay - kAssumedUpstreamDelay, Duration{});
  // An excess delay in one direction, whichever it is, shows that the fastest sample may not have been symmetric.
  const bool may_be_symmetric = min_round_trip_ <= kMaxSymmetricRoundTrip && averaged_sample_count_ > 1;
  const Duration uncertainty =
      may_be_symmetric ? std::min(kStandingQueueFactor * std::chrono::abs(queue_asymmetry_), max_uncertainty)
                       : max_uncertainty;
  return local_time + upper_bound_ - one_way_delay + uncertainty;
}

void ClockOffset::add_sample(const Sample& sample) {
  const Duration lower_bound = sample.gateway_send_time - sample.local_receive_time;
  const Duration upper_bound = sample.gateway_receive_time - sample.local_send_time;
  const Duration round_trip = std::max(upper_bound - lower_bound, Duration{});
  const Duration elapsed = sample.local_receive_time - last_sample_time_.value_or(sample.local_receive_time);
  const Duration drift = std::chrono::abs(elapsed) / kDriftDivisor;

  lower_bound_ = std::max(lower_bound_ - drift, lower_bound);
  upper_bound_ = std::min(upper_bound_ + drift, upper_bound);
  min_round_trip_ = last_sample_time_ ? std::min(min_round_trip_, round_trip) : round_trip;
  // Contradictory bounds mean that a clock stepped, as it does when a laptop suspends.
  if (!last_sample_time_ || lower_bound_ > upper_bound_) {
    lower_bound_ = lower_bound;
    upper_bound_ = upper_bound;
  }
  last_sample_time_ = sample.local_receive_time;

  const Duration asymmetry = round_trip - min_round_trip_ - 2 * (upper_bound - upper_bound_);
  averaged_sample_count_ = std::min(averaged_sample_count_ + 1, kMaxAveragedSampleCount);
  queue_asymmetry_ +=
      (std::clamp(asymmetry, -min_round_trip_, min_round_trip_) - queue_asymmetry_) / averaged_sample_count_;
}

}  // namespace vuora
