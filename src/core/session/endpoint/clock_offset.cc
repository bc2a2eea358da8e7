#include "core/session/endpoint/clock_offset.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

// Two clocks diverge by at most 1 part in 5,000: twice the 100 ppm tolerance of a commodity crystal.
constexpr int kDriftDivisor = 5'000;
// chrony slews a clock by at most 1 part in 12.
constexpr int kSlewDivisor = 12;
// `ambiguous_delay_` decays by 10 ms a second, so that a slew behind a lasting queue does not make every frame late.
constexpr int kAmbiguityDecayFactor = 50;
// A smaller increase of the one-way delay may be jitter. It costs only this much of a frame's deadline.
constexpr Duration kMinRouteIncrease = 30ms;
// A session's own queues drain sooner. The count excludes two delayed samples on either side of an outage.
constexpr Duration kRouteConfirmationTime = 700ms;
constexpr int kRouteConfirmationCount = 4;
// A download lengthens its queue so slowly that the delay looks constant over a shorter time.
constexpr Duration kMinAveragingDuration = 2s;
constexpr int kMaxAveragedCount = 128;

}  // namespace

void ClockOffset::add_sample(const Sample& sample) {
  const Timestamp now = sample.local_receive_time;
  const Duration lower_bound = sample.gateway_send_time - now;
  const Duration round_trip = std::max(sample.gateway_receive_time - sample.local_send_time - lower_bound, Duration{});
  const Duration interval = std::chrono::abs(now - last_sample_time_.value_or(now));
  const Duration drift = interval / kDriftDivisor;
  min_round_trip_ = last_sample_time_ ? std::min(min_round_trip_, round_trip) : round_trip;
  last_sample_time_ = now;

  // The echo waited at most `queue_delay`. If an earlier sample implies more, a clock has slewed or stepped since.
  const Duration queue_delay = round_trip - min_round_trip_;
  lower_bound_ = std::clamp(lower_bound_ - drift, lower_bound, lower_bound + queue_delay);
  // A bound that a slew may have invalidated is not kept.
  if (lower_bound_ - lower_bound < interval / (kSlewDivisor - 1)) lower_bound_ = lower_bound;
  const Duration step = update_unqueued_offset({sample.local_send_time, lower_bound, lower_bound + round_trip});
  prediction_start_time_ = sample.local_send_time + min_round_trip_;

  downstream_delay_ = unqueued_offset_ - lower_bound;
  const Duration ambiguity = ambiguous_delay_ + 2 * std::min(step, min_round_trip_) - kAmbiguityDecayFactor * drift;
  ambiguous_delay_ = std::clamp(ambiguity, Duration{}, std::min(min_round_trip_, downstream_delay_));
  const Duration increase = detect_route_change(queue_delay - downstream_delay_, downstream_delay_, now);
  if (increase > Duration{}) {
    min_round_trip_ += 2 * increase;
    unqueued_offset_ = std::clamp(unqueued_offset_ - increase, lower_bound, lower_bound + queue_delay - 2 * increase);
    uncorrected_offset_ = interval_start_offset_ = unqueued_offset_;
    averaged_count_ = 0;
  }
  average_round_trip(round_trip, now);
}

Duration ClockOffset::update_unqueued_offset(const SlewDetector::OffsetBounds& bounds) {
  const Duration max_offset = bounds.upper_bound - min_round_trip_;
  uncorrected_offset_ = std::clamp(uncorrected_offset_, bounds.lower_bound, max_offset);
  outbound_queue_delay_ = max_offset - uncorrected_offset_;
  const std::optional<Duration> slew = slew_.measure_slew(bounds);
  if (slew.value_or(Duration{}) != Duration{}) {
    unqueued_offset_ = interval_start_offset_ + *slew;
  } else if (slew && uncorrected_offset_ > bounds.lower_bound) {
    // An upstream queue that was taken for a slew also shrinks at times, which undoes that much of the correction.
    const Duration decrease = interval_start_outbound_delay_ - outbound_queue_delay_;
    unqueued_offset_ -= std::max(std::min(decrease, unqueued_offset_ - uncorrected_offset_), Duration{});
  }
  const Duration step = std::max(unqueued_offset_ - max_offset, Duration{});
  unqueued_offset_ = std::clamp(unqueued_offset_, bounds.lower_bound, max_offset);
  if (slew) {
    interval_start_offset_ = unqueued_offset_;
    interval_start_outbound_delay_ = outbound_queue_delay_;
  }
  return step;
}

void ClockOffset::average_round_trip(Duration round_trip, Timestamp now) {
  if (averaged_count_ == 0) averaging_start_time_ = now;
  averaged_count_ = std::min(averaged_count_ + 1, kMaxAveragedCount);
  mean_round_trip_ += (round_trip - mean_round_trip_) / averaged_count_;
  if (now < averaging_start_time_ + kMinAveragingDuration || mean_round_trip_ < min_mean_round_trip_) {
    min_mean_round_trip_ = mean_round_trip_;
  }
}

Duration ClockOffset::estimate_standing_delay(int delay_per_variation) const {
  const Duration delay = delay_per_variation * (min_mean_round_trip_ - min_round_trip_);
  return std::clamp(std::min(delay, kMaxAccessQueueDelay - downstream_delay_), Duration{}, min_round_trip_);
}

Duration ClockOffset::limit_hidden_delay(Duration suspected_delay, Timestamp local_time) const {
  const Duration predicted_slew = std::max(slew_.predict_slew(local_time - prediction_start_time_), Duration{});
  return std::max(std::min(suspected_delay, min_round_trip_ - ambiguous_delay_) - predicted_slew, Duration{});
}

Duration ClockOffset::detect_route_change(Duration upstream_delay, Duration downstream_delay, Timestamp now) {
  const Duration lower_delay = std::min(upstream_delay, downstream_delay);
  // An undetected slew since the change began moves delay from one direction to the other.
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
