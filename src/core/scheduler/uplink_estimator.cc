#include "core/scheduler/uplink_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// Fewer access links are too often congested together by chance.
constexpr std::size_t kMinNetworkCount = 8;
constexpr std::size_t kMinProbeNetworkCount = 3;
/// The consecutive observations that start a limit. Unrelated paths often lose datagrams together for a shorter time.
constexpr int kQueueEntryCount = 2;
constexpr int kLossEntryCount = 4;
/// Less traffic than this part of the configured rate is not taken to fill an uplink.
constexpr double kMinUplinkFraction = 0.04;

/// The common delay and loss that start a limit, and those that show that a probe has passed the capacity.
constexpr Duration kEntryQueueDelay = 3ms;
constexpr Duration kProbeQueueDelay = 250us;
constexpr Duration kProbeForeignQueueDelay = 1500us;
constexpr double kEntryLossFraction = 0.02;
constexpr double kProbeLossFraction = 0.005;
/// No probe causes this multiple of the entry values, so the capacity has fallen.
constexpr int kCapacityFallFactor = 5;
/// An uplink that has queued for this long drops nothing during a probe, so any loss is then an access link's.
constexpr Duration kDeepQueueDelay = 10ms;
/// One queue delays all paths equally, whereas the queues of separate links differ.
constexpr double kMaxDelaySpread = 1.25;

/// The weight of one observation in a moving average. One delivered rate can be off by 10%.
constexpr double kObservationWeight = 0.15;
/// The time constant with which a queue is drained, by a rate of at least kMinDrainFraction of the capacity.
constexpr Duration kUplinkDrainDuration = 250ms;
constexpr double kMinDrainFraction = 0.6;
/// A queue that falls under this fraction of its previous observation may already be empty.
constexpr double kMinBusyQueueFraction = 0.85;

/// A probe starts at the first fraction of the capacity, and slows down at the second. The capacity is also that
/// fraction of the limit that ends a probe.
constexpr double kProbeStartFraction = 0.96;
constexpr double kProbeEndFraction = 0.985;
/// Per second. The slow rate adds about 3 ms of queue before the reports show it.
constexpr double kApproachGrowthRate = 0.06;
constexpr double kSlowGrowthRate = 0.009;
/// Loss on access links and distant clients' old reports make a first estimate too low. This corrects it in a second.
constexpr double kInexactGrowthRate = 0.25;
/// Beyond this multiple of an exact capacity, the growth rate rises with the excess, up to kFastGrowthRate.
constexpr double kCapacityRiseRatio = 1.01;
constexpr double kGrowthRatePerExcess = 4;
constexpr double kFastGrowthRate = 2;
/// A fast probe only brackets the capacity. The next one crosses that range in this time, which narrows it to a third.
constexpr Duration kRangeProbeDuration = 1s;
/// A narrower range still uses 90% of the uplink, and is not worth the longer queue that ends such a probe.
constexpr double kMinRangeRatio = kProbeStartFraction * kProbeEndFraction / 0.9;
/// After this time the limit grows even if too little is offered to test it.
constexpr Duration kSlowProbeDuration = 3s;

constexpr double kFirstGrowthRate = 0.25;
constexpr double kMaxIgnoredLoss = 0.5;
/// The ignored loss follows the mean loss down, but not its noise.
constexpr double kLossNoiseFactor = 1.25;
/// How fast the ignored delay follows lower values, per second.
constexpr double kIgnoredDecayRate = 0.2;

}  // namespace

void UplinkEstimator::update_limit(UplinkObservation observation, Duration interval, Timestamp now) {
  // Some paths take the uplink's earlier queues for jitter, and then report none. Under a limit, most paths suffice.
  CommonImpairment& common = observation.common;
  if (state_ != State::unlimited && common.foreign_queue_delay > kProbeForeignQueueDelay) {
    common.queue_delay = std::max(common.queue_delay, common.foreign_queue_delay);
  }
  mean_carried_rate_ =
      mean_carried_rate_ + (compute_carried_rate(observation) - mean_carried_rate_) * kObservationWeight;
  mean_loss_fraction_ += (observation.loss_fraction - mean_loss_fraction_) * kObservationWeight;
  ignored_loss_fraction_ = std::min(ignored_loss_fraction_, mean_loss_fraction_ * kLossNoiseFactor);
  if (state_ == State::draining) {
    continue_draining(observation, now);
    return;
  }
  const double decay = std::exp(-kIgnoredDecayRate * to_seconds(interval));
  if (common.queue_delay < ignored_delay_) {
    // Under a limit, the ignored delay may have been the rest of the uplink's queue.
    ignored_delay_ = state_ == State::probing ? (ignored_delay_ + common.queue_delay) / 2
                                              : from_seconds(to_seconds(ignored_delay_) * decay);
  }

  const bool is_probing = state_ == State::probing;
  const bool is_delayed =
      common.network_count >= (is_probing ? kMinProbeNetworkCount : kMinNetworkCount) && has_queue(common);
  const bool is_congested = (is_delayed || (common.network_count >= kMinNetworkCount && has_loss(observation))) &&
                            observation.delivered_rate >= max_rate_ * kMinUplinkFraction;
  // The delivered rate is the capacity only if the link was busy throughout the observation.
  congested_count_ = is_congested ? congested_count_ + 1 : 0;
  if ((is_congested && is_probing) || congested_count_ >= (is_delayed ? kQueueEntryCount : kLossEntryCount)) {
    start_draining(observation, now);
  } else if (is_probing) {
    raise_limit(observation, interval, now);
  }
}

WireRate UplinkEstimator::compute_carried_rate(const UplinkObservation& observation) const {
  return std::max(observation.delivered_rate / (1 - ignored_loss_fraction_), max_rate_ * kMinUplinkFraction);
}

bool UplinkEstimator::has_queue(const CommonImpairment& common) const {
  const Duration excess_delay = common.queue_delay - (3 * ignored_delay_ / 2);
  if (state_ != State::unlimited) return excess_delay > kProbeQueueDelay;
  return excess_delay > kEntryQueueDelay && common.median_queue_delay < common.queue_delay * kMaxDelaySpread &&
         common.foreign_queue_delay > common.queue_delay / 2;
}

bool UplinkEstimator::has_loss(const UplinkObservation& observation) const {
  // A probe overflows a short queue only with the heavy flows' bursts.
  const bool is_limited = state_ != State::unlimited;
  if (is_limited && has_deep_queue_) return false;
  const double common_fraction = is_limited ? observation.common.upper_loss_fraction : observation.common.loss_fraction;
  // A light path's loss fraction falls slowly, and that of all paths together shows that the loss has ended.
  return std::min(common_fraction, observation.loss_fraction) >
         (2 * ignored_loss_fraction_) + (is_limited ? kProbeLossFraction : kEntryLossFraction);
}

void UplinkEstimator::start_draining(const UplinkObservation& observation, Timestamp now) {
  drain_ = {.start_time = now, .is_confirmed = state_ == State::probing};
  const bool has_fallen =
      observation.common.queue_delay - ignored_delay_ > kCapacityFallFactor * kEntryQueueDelay ||
      observation.common.loss_fraction - ignored_loss_fraction_ > kCapacityFallFactor * kEntryLossFraction;
  drain_.is_exact = drain_.is_confirmed && !has_fallen;
  if (drain_.is_exact) {
    // Bursts can build a short queue on a link that is partly idle, so the mean rate is only a lower bound.
    capacity_ = std::max(mean_carried_rate_, mean_limit_ * kProbeEndFraction);
    drain_.max_capacity = limit_ * kProbeEndFraction;
    drain_.sample_count = 1 / kObservationWeight;
  } else {
    capacity_ = compute_carried_rate(observation);
  }
  state_ = State::draining;
  continue_draining(observation, now);
}

void UplinkEstimator::continue_draining(const UplinkObservation& observation, Timestamp now) {
  const Duration queue_delay = std::max(observation.common.queue_delay - ignored_delay_, 0ns);
  const Duration elapsed = now - drain_.start_time;
  drain_.max_queue_delay = std::max(drain_.max_queue_delay, queue_delay);
  has_deep_queue_ = (has_deep_queue_ && drain_.is_confirmed) || drain_.max_queue_delay > kDeepQueueDelay;
  if (elapsed < kReportLag) drain_.max_loss_fraction = std::max(drain_.max_loss_fraction, observation.loss_fraction);

  // A link that drains a queue keeps delivering at its capacity.
  const bool is_delay_unrelated = !drain_.is_confirmed && elapsed >= 2 * kReportLag && queue_delay > kEntryQueueDelay &&
                                  queue_delay > drain_.max_queue_delay / 2 &&
                                  compute_carried_rate(observation) < capacity_ * (1 + kMinDrainFraction) / 2;
  const Duration previous_delay = std::exchange(drain_.queue_delay, queue_delay);
  const bool is_busy =
      queue_delay > kEntryQueueDelay && to_seconds(queue_delay) > to_seconds(previous_delay) * kMinBusyQueueFraction;
  if (is_busy || (elapsed < kReportLag / 2 && !drain_.is_exact && has_loss(observation))) {
    // The first observation may include time before the fall, so it counts little.
    drain_.sample_count += elapsed == 0ns ? kObservationWeight : 1;
    const double weight = elapsed == 0ns ? 0 : std::max(1 / drain_.sample_count, kObservationWeight);
    capacity_ = capacity_ + (compute_carried_rate(observation) - capacity_) * weight;
    // A busy link delivers its capacity, which narrows the range that the next probe would cross.
    if (elapsed > 0ns) drain_.max_capacity = (drain_.max_capacity + capacity_) / 2;
  }
  const double fraction = kProbeStartFraction - (to_seconds(queue_delay) / to_seconds(kUplinkDrainDuration));
  limit_ = std::min(capacity_ * std::max(fraction, kMinDrainFraction), max_rate_);

  const bool is_drained = elapsed >= kReportLag && !has_queue(observation.common) && !has_loss(observation);
  if (is_drained || is_delay_unrelated || elapsed >= (2 * kReportLag) + (6 * drain_.max_queue_delay)) {
    finish_draining(observation, queue_delay);
  }
}

/// The delay and loss that remain are not the uplink's. The limit stays only if it has removed most of one of them.
void UplinkEstimator::finish_draining(const UplinkObservation& observation, Duration queue_delay) {
  const bool has_removed_queue = drain_.max_queue_delay > std::max(2 * queue_delay, kEntryQueueDelay);
  const bool has_removed_loss = drain_.max_loss_fraction > (3 * observation.loss_fraction) + kEntryLossFraction;
  if (has_queue(observation.common)) ignored_delay_ = observation.common.queue_delay;
  const bool is_confirmed = drain_.is_confirmed || has_removed_queue || has_removed_loss;
  ignored_loss_fraction_ = std::min(observation.loss_fraction, kMaxIgnoredLoss);
  state_ = is_confirmed ? State::probing : State::unlimited;
  limit_ = is_confirmed ? std::min(capacity_ * kProbeStartFraction, max_rate_) : max_rate_;
  mean_limit_ = limit_;
  drain_.is_exact |= drain_.max_queue_delay > kReportLag / 2;
  congested_count_ = 0;
  if (is_confirmed) ++drain_count_;
}

void UplinkEstimator::raise_limit(const UplinkObservation& observation, Duration interval, Timestamp now) {
  mean_limit_ = mean_limit_ + (limit_ - mean_limit_) * kObservationWeight;
  const double carried_fraction = 1 - std::max(observation.loss_fraction - ignored_loss_fraction_, 0.0);
  const WireRate tested_rate = now - drain_.start_time > kSlowProbeDuration || !drain_.is_exact
                                   ? limit_
                                   : std::min(observation.sent_rate, limit_) * carried_fraction;
  const double rise_ratio = drain_.is_exact ? kCapacityRiseRatio : 1;
  const WireRate max_capacity = drain_.max_capacity > capacity_ * kMinRangeRatio ? drain_.max_capacity : capacity_;
  const double slow_rate = std::max(limit_ < capacity_ * kProbeEndFraction ? kApproachGrowthRate : kSlowGrowthRate,
                                    std::log(max_capacity / capacity_) / to_seconds(kRangeProbeDuration));
  const double excess = std::max((tested_rate / max_capacity) - rise_ratio, 0.0);
  const double growth_rate =
      std::min((drain_.is_exact ? slow_rate : kInexactGrowthRate) + (kGrowthRatePerExcess * excess), kFastGrowthRate);
  limit_ = std::min(limit_ * std::exp(growth_rate * to_seconds(std::min(interval, kReportLag))), max_rate_);
  if (limit_ == max_rate_) state_ = State::unlimited;
}

}  // namespace vuora
