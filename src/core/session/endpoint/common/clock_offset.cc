#include "core/session/endpoint/common/clock_offset.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <utility>

#include "core/protocol/types.h"

namespace vuora {
namespace {

// Two clocks diverge by at most 1 part in 5,000: twice the 100 ppm tolerance of a commodity crystal.
constexpr int kDriftDivisor = 5'000;
// chrony slews a gateway's clock by at most 1 part in 12.
constexpr int kSlewDivisor = 12;
constexpr int kOneWayQueueRatio = 5;
constexpr Duration kTransitBucketDuration = 90ms;
// A session's own queues drain sooner. The count excludes two delayed samples on either side of an outage.
constexpr Duration kRouteConfirmationTime = 700ms;
constexpr std::size_t kRouteConfirmationCount = 4;
// The highest ratio of a standing queue to the lower quartile of the delay above its minimum.
constexpr int kStandingDelayPerVariation = 50;
// The same for a queue that overflows, which varies by about one packet.
constexpr int kOverflowDelayPerVariation = 1'000;
constexpr double kMinOverflowLossFraction = 0.04;
// A download lengthens its queue so slowly that the delay looks constant over a shorter time.
constexpr Duration kObservationPeriod = 2s;
// The longest queue of other traffic behind which the promises require a picture.
constexpr Duration kMaxAccessQueueDelay = 200ms;
// Variation alone does not prove a standing queue, so it must leave a distant client half of its deadline.
constexpr Duration kMaxUnprovenDelay = 125ms;
// A smaller delay or change of delay may be jitter.
constexpr Duration kMinSignificantDelay = 20ms;
// Another client's report may be false, so it counts for only this long after a connection's first sample.
constexpr Duration kNetworkQueueDuration = 2 * kObservationPeriod;
// Through a geostationary satellite.
constexpr Duration kMaxRouteRoundTrip = 700ms;
// The route may have become this much shorter since the newest sample.
constexpr Duration kMaxUnobservedRouteDecrease = 24ms;
// This much of a round trip may be time in the hosts, which need not be symmetric.
constexpr Duration kMaxLocalRoundTrip = 5ms;
// The part of the base round trip that is not taken for distance, as a multiple of the variation.
constexpr int kQueueDelayPerVariation = 4;

}  // namespace

void ClockOffset::set_prior(Duration handshake_round_trip, const LinkState& link) {
  handshake_round_trip_ = handshake_round_trip;
  round_trip_bounds_ = link.round_trip_bounds;
  queue_delay_ = link.queue_delay;
  is_prior_outdated_ = link.is_outdated;
}

ClockOffset::LinkState ClockOffset::get_link_state() const {
  const Duration proven_delay = last_sample_time_ ? get_proven_delay() : Duration{};
  return {round_trip_bounds_, {queue_delay_.upstream, queue_delay_.downstream + proven_delay}};
}

void ClockOffset::add_sample(const Sample& sample) {
  const Timestamp now = sample.local_receive_time;
  const Duration downstream = now - sample.gateway_send_time;
  const DurationPair transit{std::max(sample.gateway_receive_time - sample.local_send_time, -downstream), downstream};
  if (!last_sample_time_) initialize_base(transit, now);
  const Duration interval = std::chrono::abs(now - std::exchange(last_sample_time_, now).value_or(now));
  const Duration drift = interval / kDriftDivisor;
  update_base(transit, drift);

  // The echo waited at most the round trip's excess. If an earlier sample implies more, a clock has changed since.
  const Duration excess = queue_delay_.upstream + queue_delay_.downstream;
  min_offset_ = std::clamp(min_offset_ - drift, -downstream, excess - downstream);
  // A bound that a slew of the gateway's clock may have invalidated is not kept.
  if (min_offset_ + downstream < interval / (kSlewDivisor - 1)) min_offset_ = -downstream;

  network_delay_ = {};
  add_to_bucket(transit, now);
  detect_longer_route(now);
  measure_variation(drift, now);
  update_round_trip_bounds(now);
  update_estimated_offset(transit, drift);
}

void ClockOffset::update_estimated_offset(const DurationPair& transit, Duration drift) {
  lowest_round_trip_ = std::min(lowest_round_trip_, transit.upstream + transit.downstream);
  // Queues in both directions look like a longer route until one of them drains, but they do not move the clocks. So
  // the bounds from the fastest samples stay until a newer sample contradicts them.
  auto& [lower, upper] = offset_bounds_;
  lower = std::clamp(lower - drift, -transit.downstream, transit.upstream - lowest_round_trip_);
  upper = std::clamp(upper + drift, lowest_round_trip_ - transit.downstream, transit.upstream);
  // A delay that varies is a queue, which may be in one direction only.
  const Duration queue_delay =
      variation_ ? kQueueDelayPerVariation * (variation_->upstream + variation_->downstream) : get_min_round_trip();
  const auto halve_round_trip = [](Duration round_trip) {
    return std::max(round_trip - kMaxLocalRoundTrip, Duration{}) / 2;
  };
  const Duration route_round_trip = get_min_round_trip();
  const Duration estimate = std::clamp(lower + halve_round_trip(lowest_round_trip_ - queue_delay),
                                       min_offset_ + halve_round_trip(route_round_trip - queue_delay),
                                       min_offset_ + halve_round_trip(route_round_trip) + queue_delay);
  estimated_offset_ = std::min(estimate, upper - (lowest_round_trip_ / 2));
}

void ClockOffset::add_network_queue(const QueueReport& report) {
  const Duration excess = get_min_round_trip() - report.base_round_trip.to_duration();
  const bool is_explained = excess <= report.queue_delay.to_duration() + kMinSignificantDelay;
  if (!is_explained || last_sample_time_ >= start_time_ + kNetworkQueueDuration) return;
  // The other client may have taken a longer route, which this one has confirmed since its handshake, for a queue.
  network_delay_ = excess - (round_trip_bounds_.upper - std::min(round_trip_bounds_.upper, handshake_round_trip_));
}

std::optional<QueueReport> ClockOffset::report_queue() const {
  if (!last_sample_time_) return std::nullopt;
  // A delay that both directions have may be a longer route.
  const Duration queue_delay = get_proven_delay() + queue_delay_.downstream - queue_delay_.upstream;
  if (queue_delay < kMinSignificantDelay) return std::nullopt;
  const Duration base_round_trip = round_trip_bounds_.upper + (2 * queue_delay_.upstream);
  return QueueReport{ShortDuration::from_duration(std::chrono::ceil<std::chrono::milliseconds>(base_round_trip)),
                     ShortDuration::from_duration(queue_delay)};
}

void ClockOffset::initialize_base(const DurationPair& transit, Timestamp now) {
  const Duration round_trip = transit.upstream + transit.downstream;
  // This gateway may be further away than the other connection's, and its frames must then still be shown.
  const Duration max_excess = round_trip > kMaxRouteRoundTrip
                                  ? round_trip
                                  : queue_delay_.upstream + queue_delay_.downstream + kMaxUnprovenDelay;
  // An increase of this size is more probably another network than a queue, which would permit no picture at all.
  if (is_prior_outdated_ && round_trip - 2 * kFrameDeadline > round_trip_bounds_.upper)
    set_prior(handshake_round_trip_, {});
  auto& [lower, upper] = round_trip_bounds_;
  const Duration uncertainty = upper - lower;
  upper = std::min({std::max(upper, round_trip - max_excess), handshake_round_trip_, round_trip});
  // A queue may have grown by any amount since an outdated measurement, so a higher `upper` is not proven distance.
  lower = std::clamp(upper - uncertainty, Duration{}, is_prior_outdated_ ? lower : Duration::max());
  // An upstream queue that clearly exceeded the downstream one may have grown since.
  const Duration excess = round_trip - upper;
  const bool is_upstream_queued = queue_delay_.upstream > queue_delay_.downstream + kMinSignificantDelay;
  const Duration upstream_delay =
      std::max(queue_delay_.upstream, is_upstream_queued ? excess - queue_delay_.downstream : Duration{});
  base_ = {transit.upstream - std::min(upstream_delay, excess), transit.downstream};
  offset_bounds_ = {-transit.downstream, transit.upstream};
  start_time_ = period_start_time_ = now;
}

void ClockOffset::update_base(const DurationPair& transit, Duration drift) {
  const Duration round_trip = transit.upstream + transit.downstream;
  const Duration excess = round_trip - std::min(get_min_round_trip(), round_trip);
  // The round trip's excess needs no common clock. The previous base only divides it between the directions.
  Duration delay = transit.downstream - std::clamp(base_.downstream, transit.downstream - excess, transit.downstream);
  // Beside a much longer queue in the other direction, a delay is attributed to drift as far as drift allows.
  if (kOneWayQueueRatio * delay < excess) delay = std::max(delay - drift, Duration{});
  if (kOneWayQueueRatio * (excess - delay) < excess) delay = std::min(delay + drift, excess);
  queue_delay_ = {excess - delay, delay};
  set_base({transit.upstream - queue_delay_.upstream, transit.downstream - delay});
}

void ClockOffset::set_base(const DurationPair& base) {
  // The base round trip's excess over its upper bound is a downstream queue, which a lower transit has partly drained.
  const Duration proven_delay = get_proven_delay() - std::max(base_.downstream - base.downstream, Duration{});
  const Duration max_upper = base.upstream + base.downstream;
  round_trip_bounds_.upper =
      std::clamp(round_trip_bounds_.upper, max_upper - std::max(proven_delay, Duration{}), max_upper);
  base_ = base;
}

void ClockOffset::add_to_bucket(const DurationPair& transit, Timestamp now) {
  // Transits from before a clock step are not comparable, and their differences could overflow.
  if (!buckets_.empty() && std::abs(to_seconds(transit.upstream) - to_seconds(buckets_.back().transit.upstream)) > 60) {
    buckets_.clear();
    transit_difference_.reset();
  }
  if (buckets_.empty() || now - buckets_.back().start_time >= kTransitBucketDuration) {
    if (buckets_.size() == kMaxBucketCount) buckets_.erase(buckets_.begin());
    buckets_.push_back({now, transit, base_.upstream - base_.downstream, round_trip_bounds_.upper});
  }
  DurationPair& minimum = buckets_.back().transit;
  minimum = {std::min(minimum.upstream, transit.upstream), std::min(minimum.downstream, transit.downstream)};
}

ClockOffset::DurationPair ClockOffset::select_queue_delays(std::span<const Bucket> buckets, std::size_t rank) const {
  const auto select_delay = [&](Duration DurationPair::* direction) {
    boost::container::static_vector<Duration, kMaxBucketCount> transits;
    for (const Bucket& bucket : buckets) transits.push_back(bucket.transit.*direction);
    std::ranges::sort(transits);
    return std::max(transits[rank] - base_.*direction, Duration{});
  };
  return {select_delay(&DurationPair::upstream), select_delay(&DurationPair::downstream)};
}

void ClockOffset::detect_longer_route(Timestamp now) {
  std::span<const Bucket> window(buckets_.data(), buckets_.size());
  const auto is_long_enough = [&](std::span<const Bucket> buckets) {
    return buckets.size() >= kRouteConfirmationCount && now - buckets.front().start_time >= kRouteConfirmationTime;
  };
  if (!is_long_enough(window)) return;
  while (is_long_enough(window.subspan(1))) window = window.subspan(1);

  const DurationPair minimum = select_queue_delays(window, 0);
  const Duration upstream_variation = select_queue_delays(window, 1).upstream - minimum.upstream;
  const Duration increase =
      std::min(minimum.upstream - (2 * upstream_variation), minimum.downstream + get_proven_delay());
  if (increase < min_route_increase_) return;
  base_ = {base_.upstream + increase, base_.downstream + increase};
  round_trip_bounds_.upper += 2 * increase;
  const Duration drained_delay = std::max(increase - minimum.downstream, Duration{});
  set_base({base_.upstream, base_.downstream - drained_delay});
  queue_delay_ = {queue_delay_.upstream - increase, queue_delay_.downstream - increase + drained_delay};
  // Standing queues in both directions look the same, so the downstream half is unproven.
  round_trip_bounds_.lower += increase;
}

bool ClockOffset::may_overflow() const {
  const DeliveryCounts start = buckets_.front().delivery_counts;
  return delivery_counts_.received_count - start.received_count <
         (1 - kMinOverflowLossFraction) * (delivery_counts_.sent_count - start.sent_count);
}

void ClockOffset::measure_variation(Duration drift, Timestamp now) {
  if (buckets_.size() < 2) return;
  const DurationPair variation =
      select_queue_delays({buckets_.data(), buckets_.size()}, std::max<std::size_t>(buckets_.size() / 4, 1));
  variation_ = variation;
  // Variation that both directions have is jitter, which hides only a few times its own size.
  const Duration queue_variation = std::max(variation.downstream - variation.upstream, Duration{});
  max_standing_delay_ =
      (kStandingDelayPerVariation * queue_variation) + (3 * (variation.upstream + variation.downstream));
  if (may_overflow()) *max_standing_delay_ += kOverflowDelayPerVariation * variation.downstream;

  const Duration base_difference = base_.upstream - base_.downstream;
  // A shorter route shows in the echoes before it does in their requests, so only a lasting difference counts.
  Duration min_difference = base_difference;
  for (const Bucket& bucket : buckets_) min_difference = std::min(min_difference, bucket.base_difference);
  min_difference -= 2 * variation.upstream;
  transit_difference_ = std::max(transit_difference_.value_or(min_difference) - (2 * drift), min_difference);
  // A lower difference at a constant delay is a change of the clocks, unless the round trip has fallen too.
  if (get_recent_decrease() > kMinSignificantDelay) route_decrease_time_ = now;
  if (now < route_decrease_time_ + (2 * kObservationPeriod)) return;
  transit_difference_ = std::min(*transit_difference_, base_difference + *max_standing_delay_);
}

void ClockOffset::update_round_trip_bounds(Timestamp now) {
  auto& [lower, upper] = round_trip_bounds_;
  const Duration round_trip = get_min_round_trip();
  // A delay that had seemed constant has varied by this difference.
  if (upper < lower) lower = std::max(upper - (kStandingDelayPerVariation * (lower - upper)), Duration{});
  if (!max_standing_delay_) return;

  if (upper >= kMaxAccessQueueDelay) {
    // No access queue explains this round trip, so it need only be constant briefly, and agree with the handshake's.
    const Duration increase = round_trip - std::min(handshake_round_trip_, round_trip);
    lower = std::clamp(round_trip - *max_standing_delay_ - (kStandingDelayPerVariation * increase), lower, upper);
  }
  period_standing_delay_ = std::max(period_standing_delay_, *max_standing_delay_);
  if (now - period_start_time_ >= kObservationPeriod) {
    const Duration standing_delay = std::exchange(period_standing_delay_, {});
    // A standby's first few samples may agree by chance. Neither they nor a delay that varies enough to hide a whole
    // deadline disprove a measured lower round trip.
    const bool can_raise_upper = buckets_.size() == kMaxBucketCount && standing_delay < kFrameDeadline;
    if (can_raise_upper || round_trip - standing_delay <= upper) lower = std::max(lower, round_trip - standing_delay);
    period_start_time_ = now;
  }
  upper = std::max(upper, lower);
}

Duration ClockOffset::estimate_standing_delay() const {
  const Duration round_trip = get_min_round_trip();
  const Duration proven_delay = get_proven_delay();
  // A recent decrease of the round trip is a shorter route, or part of the suspected queue.
  Duration unproven_delay = kMaxUnprovenDelay - std::clamp(get_recent_decrease(), Duration{}, kMaxUnprovenDelay);
  // The queue is assumed to be within kMaxAccessQueueDelay, unless it is seen to be longer.
  const Duration headroom = kMaxAccessQueueDelay - proven_delay - queue_delay_.downstream;
  if (headroom >= Duration{}) unproven_delay = std::min(unproven_delay, headroom + kMaxUnobservedRouteDecrease);
  return std::min(std::max(proven_delay + unproven_delay, network_delay_), round_trip - round_trip_bounds_.lower);
}

Duration ClockOffset::estimate_hidden_delay() const {
  if (!last_sample_time_) return {};
  const Duration round_trip = get_min_round_trip();
  const Duration base_difference = base_.upstream - base_.downstream;
  const Duration route_decrease = transit_difference_.value_or(base_difference) - base_difference;
  const Duration unobserved_decrease = std::min(round_trip / 2, kMaxUnobservedRouteDecrease);
  // No hidden delay can make the upstream delay negative.
  Duration max_delay = round_trip;
  for (const Bucket& bucket : buckets_) max_delay = std::min(max_delay, bucket.transit.upstream + base_.downstream);
  const Duration delay = std::max(estimate_standing_delay(), route_decrease + unobserved_decrease);
  return std::max(std::min(delay, max_delay), unobserved_decrease);
}

}  // namespace vuora
