#include "core/scheduler/uplink_estimator.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// Fewer access links are too often congested together by chance.
constexpr std::size_t kMinNetworkCount = 8;
/// Less traffic than this part of the configured rate is not taken to fill an uplink.
constexpr double kMinUplinkFraction = 0.04;

/// The common delay that starts a limit, and the one that shows that a probe has passed the capacity.
constexpr Duration kEntryQueueDelay = 3ms;
constexpr Duration kProbeQueueDelay = 700us;
/// One queue delays all paths equally, whereas the queues of separate links differ.
constexpr double kMaxDelaySpread = 1.5;
constexpr double kEntryLossFraction = 0.02;
constexpr double kProbeLossFraction = 0.005;
constexpr double kMaxIgnoredLoss = 0.5;

/// The delivered rate is the capacity only if the link was busy throughout the observation.
constexpr Duration kMeasurementDuration = 40ms;
/// The queue is drained in this time, by a rate of at least kMinDrainFraction of the capacity.
constexpr Duration kUplinkDrainDuration = 100ms;
constexpr double kMinDrainFraction = 0.6;
/// The clients' reports show a change of the rate after the first of these times, and fully by the second.
constexpr Duration kReportLag = 200ms;
constexpr Duration kUplinkDrainTimeout = 400ms;

/// A probe starts at this fraction of the capacity. Its growth per second adds under 3 ms of queue within kReportLag.
constexpr double kProbeStartFraction = 0.95;
constexpr double kSlowGrowthRate = 0.04;
constexpr double kFastGrowthRate = 1.5;
/// The part of the sent rate that the uplink carried when a probe built a short queue.
constexpr double kProbedCapacityFraction = 0.985;
/// Growth is fast once this multiple of the capacity is delivered, or after kSlowProbeDuration if too little is offered
/// to test the limit.
constexpr double kCapacityRiseRatio = 1.05;
constexpr Duration kSlowProbeDuration = 3s;
constexpr double kMinTestedFraction = 0.8;

/// How fast the ignored delay and loss follow lower values, per second.
constexpr double kIgnoredDecayRate = 0.2;

}  // namespace

void UplinkEstimator::update_limit(const UplinkObservation& observation, Duration interval, Timestamp now) {
  const CommonImpairment& common = observation.common;
  if (state_ == State::draining) {
    continue_draining(observation, now);
    if (state_ == State::probing) ++drain_count_;
    return;
  }
  const double decay = std::exp(-kIgnoredDecayRate * to_seconds(interval));
  if (common.queue_delay < ignored_delay_) ignored_delay_ = from_seconds(to_seconds(ignored_delay_) * decay);
  if (common.loss_fraction < ignored_loss_fraction_) ignored_loss_fraction_ *= decay;

  const bool is_congested = common.network_count >= kMinNetworkCount && (has_queue(common) || has_loss(observation)) &&
                            observation.delivered_rate >= max_rate_ * kMinUplinkFraction;
  congestion_start_time_ = is_congested ? std::min(congestion_start_time_, now) : kNever;
  if (is_congested && (state_ == State::probing || now - congestion_start_time_ >= kMeasurementDuration)) {
    start_draining(observation, now);
  } else if (state_ == State::probing) {
    raise_limit(observation, interval, now);
  }
}

bool UplinkEstimator::has_queue(const CommonImpairment& common) const {
  const Duration excess_delay = common.queue_delay - (3 * ignored_delay_ / 2);
  if (state_ != State::unlimited) return excess_delay > kProbeQueueDelay;
  return excess_delay > kEntryQueueDelay && common.median_queue_delay < common.queue_delay * kMaxDelaySpread;
}

bool UplinkEstimator::has_loss(const UplinkObservation& observation) const {
  // A probe overflows a short queue only with the heavy flows' bursts.
  const bool is_limited = state_ != State::unlimited;
  const double common_fraction = is_limited ? observation.common.upper_loss_fraction : observation.common.loss_fraction;
  // A light path's loss fraction falls slowly, and that of all paths together shows that the loss has ended.
  return std::min(common_fraction, observation.loss_fraction) >
         (2 * ignored_loss_fraction_) + (is_limited ? kProbeLossFraction : kEntryLossFraction);
}

void UplinkEstimator::start_draining(const UplinkObservation& observation, Timestamp now) {
  state_ = State::draining;
  drain_start_time_ = now;
  congestion_ = observation;
  continue_draining(observation, now);
}

void UplinkEstimator::continue_draining(const UplinkObservation& observation, Timestamp now) {
  const Duration queue_delay = observation.common.queue_delay;
  const Duration elapsed = now - drain_start_time_;
  const WireRate carried_rate =
      std::max(observation.delivered_rate / (1 - ignored_loss_fraction_), max_rate_ * kMinUplinkFraction);
  // The first observation may include time before the fall, and the next ones still describe a busy link.
  const bool is_overrun = queue_delay > ignored_delay_ + kEntryQueueDelay || has_loss(observation);
  if (is_overrun && elapsed < kUplinkDrainDuration) {
    capacity_ = carried_rate;
  } else if (elapsed == 0ns) {
    capacity_ = observation.sent_rate * kProbedCapacityFraction;  // It is less noisy than the clients' reports.
  }
  double fraction = kProbeStartFraction;
  if (elapsed < kUplinkDrainDuration || elapsed >= kReportLag) {
    fraction -= to_seconds(std::max(queue_delay - ignored_delay_, 0ns)) / to_seconds(kUplinkDrainDuration);
  }
  limit_ = std::min(capacity_ * std::max(fraction, kMinDrainFraction), max_rate_);
  if (elapsed < kReportLag) {
    congestion_.common.queue_delay = std::max(congestion_.common.queue_delay, queue_delay);
    congestion_.loss_fraction = std::max(congestion_.loss_fraction, observation.loss_fraction);
  } else if (!has_queue(observation.common) && !has_loss(observation)) {
    state_ = State::probing;
  } else if (elapsed >= kUplinkDrainTimeout) {
    finish_draining(observation);
  }
}

/// The delay and loss that remain are not the uplink's. The limit stays only if it has removed most of one of them.
void UplinkEstimator::finish_draining(const UplinkObservation& observation) {
  const bool has_removed_queue =
      has_queue(congestion_.common) &&
      observation.common.queue_delay < std::max(congestion_.common.queue_delay / 2, kEntryQueueDelay);
  const bool has_removed_loss = congestion_.loss_fraction > (2 * observation.loss_fraction) + kProbeLossFraction;
  ignored_delay_ = observation.common.queue_delay;
  if (has_loss(observation))
    ignored_loss_fraction_ =
        std::min({observation.common.upper_loss_fraction, observation.loss_fraction, kMaxIgnoredLoss});
  state_ = has_removed_queue || has_removed_loss ? State::probing : State::unlimited;
  if (state_ == State::unlimited) limit_ = max_rate_;
}

void UplinkEstimator::raise_limit(const UplinkObservation& observation, Duration interval, Timestamp now) {
  const bool is_untested =
      observation.sent_rate < limit_ * kMinTestedFraction && now - drain_start_time_ > kSlowProbeDuration;
  const double carried_fraction = 1 - std::max(observation.loss_fraction - ignored_loss_fraction_, 0.0);
  const bool has_risen = std::min(observation.sent_rate, limit_) * carried_fraction > capacity_ * kCapacityRiseRatio;
  const double growth_rate = is_untested || has_risen ? kFastGrowthRate : kSlowGrowthRate;
  limit_ = std::min(limit_ * std::exp(growth_rate * to_seconds(interval)), max_rate_);
  if (limit_ == max_rate_) state_ = State::unlimited;
}

}  // namespace vuora
