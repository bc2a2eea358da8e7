#include "capacity_estimator.h"

#include <utility>

namespace vuora::capacity_controller {
namespace {

/// A busy uplink may hide this much of the base delay. A rate that dispersion does not confirm allows for it.
constexpr Duration kMaxBaseDelayError = 300us;
/// Such a rate also needs a train of this duration at the estimate, because a busy flow's own queue can hide more.
constexpr Duration kMinUnconfirmedDuration = 2500us;
/// A train measures the link if it takes this long at the estimate, and five times the jitter, or has this size.
constexpr Duration kMinTrainDuration = 1ms;
constexpr WireBytes kSufficientTrainSize{24'000};
/// Frames of this size bound the capacity well enough that a probe would add little.
constexpr WireBytes kLargeTrainSize{16'000};
/// At start-up, a train of four datagrams also measures a link that it kept busy for longer than jitter usually lasts.
constexpr WireBytes kMinSlowTrainSize{4'800};
constexpr Duration kMinSlowTrainSpan = 5ms;
/// A shallow buffer drops at least this many datagrams of the first probe. The few that remain must measure the link.
constexpr std::int64_t kMinOverflowCount = 6;
constexpr WireBytes kMinTrainSize{1'600};  // More than one datagram.
/// If nothing larger arrived, the path dropped the train's fragments for their size, which says nothing of its rate.
constexpr WireBytes kMaxMessageSize{600};
/// A host has stalled a train if one gap of at least this length takes most of its span, or if datagrams arrive
/// together that would take the link longer than Wi-Fi aggregates.
constexpr Duration kMinStallDuration = 1500us;
constexpr WireBytes kMinBatchSize{2'400};
constexpr Duration kMaxAggregationDuration = 5ms;
/// A longer train is measured in parts, which grow with the jitter.
constexpr Duration kMaxTrainSpan = 20ms;
/// A train of this span moves the estimate by itself, because jitter and aggregation hardly affect it.
constexpr Duration kLongTrainSpan = 120ms;
/// The in-flight limit or a stall divides a backlog into trains, so it counts for this long after a long one.
constexpr Duration kBacklogHoldDuration = 400ms;
/// Offsets what the train's last burst and random loss take from that rate.
constexpr double kLongTrainGain = 1.05;
constexpr Duration kMaxJitter = 10ms;
constexpr Duration kUnmeasuredJitter = 2500us;
constexpr Duration kHighJitter = 400us;
constexpr int kJitterWindowCount = 32;
constexpr WireBytes kMaxSizeDifference{100};  // 0.2 ms on the slowest promised link.
/// A change of delay counts up to a multiple of the jitter plus this. That cuts little from a link's jitter, but most
/// from a host's stalls, which leave the other trains exact.
constexpr Duration kInitialJitterStep = 1ms;
constexpr Duration kJitterStep = 250us;
/// Limits the effect of a wrong base delay.
constexpr double kMaxIncreaseFactor = 5;
/// A new path's base delay rests on a few samples, which a late host may all have delayed. For this long, an
/// increase is withdrawn as far as a later base delay no longer proves it.
constexpr Duration kRevisionDuration = 4s;
/// A late train proves little, and real hosts have overestimated by at most 1.73 times (journal/many-machines.md).
constexpr double kMinRevisionFactor = 0.65;
/// No error of the base delay lets a train prove this much more than a carried estimate.
constexpr double kDecisiveFactor = 1.5;
constexpr double kAgreementTolerance = 0.08;

/// Streak lengths that move the estimate. Jitter and aggregation compress a train in about one case out of four, and
/// an overestimate breaks the pacing limit, so dispersion alone needs the longest streak.
constexpr int kProvenIncreaseCount = 2;
constexpr int kDispersionIncreaseCount = 8;
constexpr int kDecreaseCount = 4;
constexpr int kSustainedDecreaseCount = 2;
constexpr Duration kSustainedDecreaseSpan = 40ms;

/// Jitter that keeps the order delays a datagram by the most that any just before it drew. So a train arrives
/// stretched, by up to the mean jitter if many datagrams lie within it.
Duration compute_jitter_stretch(Duration jitter, WireRate capacity) {
  constexpr WireBytes kHalfStretchSize{10'000};
  const WireBytes size = capacity * jitter;
  return jitter * size.count / (size + kHalfStretchSize).count;
}

}  // namespace

void CapacityEstimator::Streak::extend_above(WireRate rate, WireRate estimate) {
  nearest_rate = count == 0 ? rate : std::min(nearest_rate, rate);
  count = rate > estimate ? count + 1 : 0;
}

void CapacityEstimator::Streak::extend_below(const Measurement& measurement, WireRate estimate) {
  const WireRate rate = (measurement.min_dispersion + measurement.max_dispersion) / 2;
  *this = measurement.max_dispersion < estimate
              ? Streak{count + 1, span + measurement.span, std::max(nearest_rate, rate)}
              : Streak{};
}

void CapacityEstimator::carry_capacity(WireRate capacity) {
  set_capacity(capacity);
  is_carried_ = true;
}

void CapacityEstimator::replace_capacity(WireRate capacity) {
  set_capacity(capacity);
  proof_.reset();
  for (Streak* streak : {&proven_increase_, &dispersion_increase_}) {
    if (streak->nearest_rate <= capacity_) *streak = {};
  }
}

void CapacityEstimator::add_report(const DeliveryReport& report, const BaseDelay& base, Timestamp now) {
  has_overflowed_ =
      !is_measured_ &&
      (has_overflowed_ || (report.lost_count >= kMinOverflowCount && report.lost_count * 2 > report.datagram_count));
  for (const DeliverySample& sample : report.samples) {
    if (train_ && train_->first.train_id != sample.train_id) finish_train(base, now);
    const Duration idle_duration = compute_idle_duration(sample, base);
    update_jitter(sample);
    const Duration max_span = kMaxTrainSpan + 8 * (is_measured_ ? jitter_ : kUnmeasuredJitter);
    if (extend_train(train_, sample, idle_duration) >= max_span) finish_train(base, now);
    extend_long_train(sample, idle_duration, base);
  }
  if (report.ends_train) finish_train(base, now);
  revise_proof(base, now);
}

void CapacityEstimator::revise_proof(const BaseDelay& base, Timestamp now) {
  if (!proof_ || now > revision_end_time_) return;
  revision_end_time_ = std::min(revision_end_time_, now + kRevisionDuration);
  const WireRate proven_rate = measure_train(proof_->train, base, proof_->jitter).proven_rate;
  set_capacity(std::min(capacity_, std::max(proven_rate, proof_->min_capacity)));
}

Duration CapacityEstimator::compute_idle_duration(const DeliverySample& sample, const BaseDelay& base) const {
  const Timestamp entry_time = sample.first_send_time + base.delay - base.size / capacity_;
  return std::max(entry_time - last_sample_.arrival_time, 0ns);
}

Duration CapacityEstimator::extend_train(std::optional<Train>& train, const DeliverySample& sample,
                                         Duration idle_duration) {
  if (!train || train->first.train_id != sample.train_id) {
    train = Train{.first = sample, .last_arrival_time = sample.arrival_time};
  } else {
    train->idle_duration += idle_duration;
    train->longest_gap = std::max(train->longest_gap, sample.arrival_time - train->last_arrival_time - idle_duration);
  }
  train->size += sample.size;
  train->largest_sample_size = std::max(train->largest_sample_size, sample.size);
  train->last_arrival_time = sample.arrival_time;
  return sample.arrival_time - train->first.arrival_time;
}

bool CapacityEstimator::is_increase_pending() const {
  return proven_increase_.count > 0 && proven_increase_.nearest_rate > capacity_ * (1 + kAgreementTolerance);
}

Duration CapacityEstimator::get_max_jitter() const {
  return jitter_ + kUnmeasuredJitter / (std::int64_t{1} << (jitter_sample_count_ * 2 / 3));
}

void CapacityEstimator::update_jitter(const DeliverySample& sample) {
  const DeliverySample previous = std::exchange(last_sample_, sample);
  const bool follows_pause = sample.arrival_time - previous.arrival_time > 2 * (sample.size / capacity_);
  if (sample.train_id == previous.train_id || !follows_pause || is_jitter_frozen_) return;
  const std::optional<DeliverySample> previous_start = std::exchange(last_train_start_, sample);
  if (!previous_start) return;
  // Without a capacity, only equal transmission times cancel out.
  if (!is_measured_ && std::abs((sample.burst_size - previous_start->burst_size).count) > kMaxSizeDifference.count)
    return;
  const auto compute_delay = [&](const DeliverySample& start) {
    return start.arrival_time - start.return_time - start.burst_size / capacity_;
  };
  const Duration previous_delay = compute_delay(*previous_start);
  const Duration limit = is_jitter_measured() ? jitter_ * 5 / 4 + kJitterStep : 4 * jitter_ + kInitialJitterStep;
  const Duration change =
      std::clamp(compute_delay(sample), previous_delay - limit, previous_delay + limit) - previous_delay;
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, kJitterWindowCount);
  // Two uniformly distributed delays differ by two thirds of their mean.
  jitter_ = std::min(jitter_ + (std::chrono::abs(change) * 3 / 2 - jitter_) / jitter_sample_count_, kMaxJitter);
}

void CapacityEstimator::extend_long_train(const DeliverySample& sample, Duration idle_duration, const BaseDelay& base) {
  if (extend_train(long_train_, sample, idle_duration) < kLongTrainSpan) return;
  backlog_end_time_ = sample.send_time + kBacklogHoldDuration;
  set_capacity(std::max(capacity_, measure_train(*long_train_, base, jitter_).proven_rate * kLongTrainGain));
  long_train_.reset();
  proof_.reset();
}

CapacityEstimator::Measurement CapacityEstimator::measure_train(const Train& train, const BaseDelay& base,
                                                                Duration jitter) const {
  const Duration span = train.last_arrival_time - train.first.arrival_time;
  const Duration margin = compute_timing_margin(jitter);
  const Duration stretch = compute_jitter_stretch(jitter, capacity_);
  const auto compute_dispersion = [&](Duration interval) {
    return interval > 0ns ? (train.size - train.first.size) / interval : kMaxCapacity;
  };
  const auto compute_transit_rate = [&](Duration base_error) {
    const Duration delay = std::max(train.last_arrival_time - train.first.first_send_time, base.delay);
    return (train.size - base.size) / (delay - base.delay + margin + base_error);
  };
  const WireRate min_dispersion = span > 0ns ? compute_dispersion(span + margin) : WireRate{};
  const WireRate confirmed_rate = std::min(compute_transit_rate(0ns), min_dispersion);
  const WireRate unconfirmed_rate =
      std::min(compute_transit_rate(kMaxBaseDelayError + jitter / 2), compute_dispersion(span - stretch));
  const bool outlasts_base_error = train.size >= std::min(capacity_ * kMinUnconfirmedDuration, kSufficientTrainSize);
  return {.size = train.size,
          .span = span,
          .proven_rate = outlasts_base_error ? std::max(confirmed_rate, unconfirmed_rate) : confirmed_rate,
          .min_dispersion = min_dispersion,
          .max_dispersion = compute_dispersion(span - train.idle_duration - stretch - margin)};
}

bool CapacityEstimator::is_stalled(const Train& train, const Measurement& measurement) {
  const bool has_batch = train.largest_sample_size >= kMinBatchSize;
  if (has_batch && train.largest_sample_size > measurement.max_dispersion * kMaxAggregationDuration) return true;
  const bool has_several_gaps = has_batch || train.size - train.first.size >= kMinTrainSize;
  return has_several_gaps && train.longest_gap > std::max(kMinStallDuration, measurement.span / 3 * 2);
}

void CapacityEstimator::finish_train(const BaseDelay& base, Timestamp now) {
  const std::optional<Train> train = std::exchange(train_, std::nullopt);
  if (!train || train->size < kMinTrainSize || train->largest_sample_size <= kMaxMessageSize) return;
  const auto lasts_for = [&](Duration duration) {
    return train->size >= std::min(capacity_ * duration, kSufficientTrainSize);
  };
  const Measurement measurement = measure_train(*train, base, jitter_);
  if (is_stalled(*train, measurement)) {
    sustained_decrease_ = {};
    return;
  }

  sustained_decrease_.extend_below(measurement, capacity_);
  // A probe under the pacing limit is short at a stale estimate, but long on the link.
  const bool has_outlasted_estimate =
      !is_measured_ && train->size >= kMinSlowTrainSize && measurement.span - train->idle_duration >= kMinSlowTrainSpan;
  if (has_outlasted_estimate || (has_overflowed_ && measurement.max_dispersion < capacity_) ||
      lasts_for(std::max(kMinTrainDuration, 5 * jitter_))) {
    apply_measurement(*train, measurement);
    ++measurement_count_;
    is_measured_ = is_measured_ || (measurement_count_ >= kStartupMeasurementCount && decrease_.count == 0);
    measurement_time_ = now;
  }
  if (train->size >= kLargeTrainSize) large_train_time_ = now;
  if (sustained_decrease_.count >= kSustainedDecreaseCount && sustained_decrease_.span >= kSustainedDecreaseSpan) {
    accept_streak(sustained_decrease_);
    is_measured_ = true;
  }
}

void CapacityEstimator::apply_measurement(const Train& train, const Measurement& measurement) {
  const bool agrees =
      std::max(measurement.proven_rate, measurement.min_dispersion) < capacity_ * (1 + kAgreementTolerance) &&
      measurement.max_dispersion >= capacity_;
  // A train that arrived late but undispersed leaves the capacity open. Above kSufficientTrainSize that costs little.
  const bool is_conclusive = measurement.max_dispersion < capacity_ * 2 || measurement.size >= kSufficientTrainSize;
  agreement_count_ = agrees && is_conclusive ? agreement_count_ + 1 : 0;

  if (train.first.size * 2 < train.size) upper_bound_ = measurement.max_dispersion;
  proven_increase_.extend_above(measurement.proven_rate, capacity_);
  dispersion_increase_.extend_above(measurement.min_dispersion, capacity_);
  const WireRate previous_rate = decrease_.nearest_rate;
  decrease_.extend_below(measurement, capacity_);
  // The initial value is only a guess, so the measurement nearest to it deserves no preference.
  if (!is_measured_ && decrease_.count == kStartupMeasurementCount) {
    decrease_.nearest_rate = (previous_rate + measurement.min_dispersion) / 2;
  }
  const int proven_count = jitter_ > kHighJitter ? 2 * kProvenIncreaseCount : kProvenIncreaseCount;
  // A new path's base delay is uncertain, so a carried estimate yields to one train only if that proves far more.
  const bool is_trusted = is_measured_ || (is_carried_ && measurement.proven_rate < capacity_ * kDecisiveFactor);
  if (proven_increase_.count >= (is_trusted ? proven_count : 1)) {
    const WireRate earlier_capacity = proof_ ? std::min(proof_->min_capacity, capacity_) : capacity_;
    accept_streak(proven_increase_);
    proof_ = {train, jitter_, std::max(earlier_capacity, capacity_ * kMinRevisionFactor)};
  } else if (dispersion_increase_.count >= kDispersionIncreaseCount) {
    proof_.reset();
    accept_streak(dispersion_increase_);
  } else if (decrease_.count >= (is_measured() ? kDecreaseCount : kStartupMeasurementCount)) {
    accept_streak(decrease_);
  }
}

void CapacityEstimator::accept_streak(const Streak& streak) {
  set_capacity(std::min(streak.nearest_rate, capacity_ * kMaxIncreaseFactor));
  proven_increase_ = dispersion_increase_ = decrease_ = sustained_decrease_ = {};
}

}  // namespace vuora::capacity_controller
