#include "capacity_prover.h"

#include <utility>

namespace vuora::capacity_controller {
namespace {

/// Datagrams that a host delivers together arrive within this time of each other.
constexpr Duration kMaxBatchGap = 2ms;

/// Returns whether a whole burst arrived at once, later than jitter explains. A late host delivers bursts so, and a
/// slow link does not, so such a burst renews the pacing limit although it proves no rate. A queue also makes a
/// burst late, but it leaves no `batch_gap` in which nothing arrived.
bool is_held_burst(const DeliverySample& sample, const BaseDelay& base, Duration batch_gap) {
  const WireBytes size = std::min(sample.size, sample.burst_size);
  const Duration lateness = sample.arrival_time - sample.send_time - base.delay;
  // Jitter of 15 ms compresses the smaller size on a slow link too, but it does not make it so late.
  return (size >= WireBytes{20'000} && std::min(lateness, batch_gap) > 10ms) ||
         (size >= WireBytes{8'000} && lateness > 30ms && batch_gap > 20ms);
}

}  // namespace

DeliveryRateBound::Bounds CapacityProver::add_report(const DeliveryReport& report, const QueueDelayTracker& delays,
                                                     Duration max_jitter, WireRate trusted_capacity,
                                                     PacingLimiter& limiter) {
  DeliveryRateBound::Bounds highest;
  for (const DeliverySample& sample : report.samples) {
    // TCP holds datagrams behind a lost one, so in a tunnel only a lasting delay shows when they left the link.
    const Timestamp departure_time =
        report.is_tunnelled ? sample.send_time + delays.get_recent_min_delay() : sample.arrival_time;
    const auto bounds = bound_.add_sample(sample, departure_time, delays.get_base_delay(), max_jitter);
    highest = {std::max(highest.tight, bounds.tight), std::max(highest.conservative, bounds.conservative)};
    limiter.add_capacity_bound(bounds.tight, sample.send_time);

    const Duration gap = sample.arrival_time - std::exchange(last_arrival_time_, sample.arrival_time);
    if (gap > kMaxBatchGap) batch_gap_ = gap;
    if (trusted_capacity > WireRate{} && !report.is_tunnelled &&
        is_held_burst(sample, delays.get_base_delay(), batch_gap_)) {
      unproven_limit_end_time_ = sample.send_time + kPacingLimitLifetime;
      limiter.add_limit({trusted_capacity, unproven_limit_end_time_});
    }
  }
  return highest;
}

}  // namespace vuora::capacity_controller
