#include "session/endpoint/clock_offset.h"

#include <algorithm>

namespace vuora {
namespace {

// Two clocks diverge by at most 1 part in 5,000: twice the 100 ppm tolerance of a commodity crystal.
constexpr int kDriftDivisor = 5'000;

}  // namespace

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
}

}  // namespace vuora
