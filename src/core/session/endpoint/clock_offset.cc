#include "core/session/endpoint/clock_offset.h"

#include <algorithm>

namespace vuora {
namespace {

// Two clocks diverge by at most 1 part in 5,000: twice the 100 ppm tolerance of a commodity crystal.
constexpr int kDriftDivisor = 5'000;
// chrony slews a clock by at most 1 part in 12.
constexpr int kSlewDivisor = 12;
// An ambiguity lapses at 10 ms a second, so that a slew behind a lasting queue does not make every frame late.
constexpr int kAmbiguityDecayFactor = 50;
// A smaller increase of the one-way delay may be jitter. It costs only this much of a frame's deadline.
constexpr Duration kMinRouteIncrease = 30ms;
// A session's own queues drain sooner. The count excludes two delayed samples on either side of an outage.
constexpr Duration kRouteConfirmationTime = 700ms;
constexpr int kRouteConfirmationCount = 4;

}  // namespace

void ClockOffset::add_sample(const Sample& sample) {
  const Timestamp now = sample.local_receive_time;
  const Duration lower_bound = sample.gateway_send_time - now;
  const Duration round_trip = std::max(sample.gateway_receive_time - sample.local_send_time - lower_bound, Duration{});
  const Duration drift = std::chrono::abs(now - last_sample_time_.value_or(now)) / kDriftDivisor;
  min_round_trip_ = last_sample_time_ ? std::min(min_round_trip_, round_trip) : round_trip;
  last_sample_time_ = now;

  // The echo waited at most `queue_delay`. If an earlier sample implies more, a clock has slewed or stepped since.
  const Duration queue_delay = round_trip - min_round_trip_;
  lower_bound_ = std::clamp(lower_bound_ - drift, lower_bound, lower_bound + queue_delay);
  const Duration step = std::max(unqueued_offset_ - lower_bound - queue_delay, Duration{});
  unqueued_offset_ = std::max(unqueued_offset_ - step, lower_bound);

  const Duration downstream_delay = unqueued_offset_ - lower_bound;
  outbound_queue_delay_ = queue_delay - downstream_delay;
  const Duration ambiguity = ambiguous_delay_ + 2 * std::min(step, min_round_trip_) - kAmbiguityDecayFactor * drift;
  ambiguous_delay_ = std::clamp(ambiguity, Duration{}, std::min(min_round_trip_, downstream_delay));
  const Duration increase = detect_route_change(outbound_queue_delay_, downstream_delay, now);
  min_round_trip_ += 2 * increase;
  unqueued_offset_ = std::clamp(unqueued_offset_ - increase, lower_bound, lower_bound + queue_delay - 2 * increase);
}

Duration ClockOffset::detect_route_change(Duration upstream_delay, Duration downstream_delay, Timestamp now) {
  const Duration lower_delay = std::min(upstream_delay, downstream_delay);
  // A slew since the change began moves delay from one direction to the other.
  const Duration slew = route_change_ ? std::chrono::abs(now - route_change_->start_time) / kSlewDivisor : Duration{};
  const Duration increase = std::min(lower_delay + slew, (upstream_delay + downstream_delay) / 2);
  if (increase < kMinRouteIncrease || lower_delay < kMinRouteIncrease / 3) {
    route_change_.reset();
    return {};
  }
  if (!route_change_) route_change_ = RouteChange{.start_time = now, .increase = increase};
  route_change_->increase = std::min(route_change_->increase, increase);
  ++route_change_->sample_count;
  if (route_change_->sample_count < kRouteConfirmationCount) return {};
  if (now - route_change_->start_time < kRouteConfirmationTime) return {};
  return std::exchange(route_change_, std::nullopt).value().increase;
}

}  // namespace vuora
