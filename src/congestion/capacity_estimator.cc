#include "congestion/capacity_estimator.h"

namespace vuora {
namespace {

/// The assumed error of an interval between two timestamps.
constexpr Duration kTimingTolerance = 80us;
/// A train measures the link if it takes this long at the estimate, or has this size.
constexpr Duration kMinTrainDuration = 1ms;
constexpr WireBytes kSufficientTrainSize{24'000};
constexpr WireBytes kMinTrainSize{1'600};  // More than one datagram.
/// A longer train is measured in parts.
constexpr Duration kMaxTrainSpan = 20ms;
/// Limits the effect of a wrong base delay.
constexpr double kMaxIncreaseFactor = 5;
constexpr double kAgreementTolerance = 0.08;

/// Streak lengths that move the estimate. Jitter and aggregation compress a train in about one case out of four, and
/// an overestimate breaks the pacing limit, so dispersion alone needs the longest streak.
constexpr int kProvenIncreaseCount = 2;
constexpr int kDispersionIncreaseCount = 8;
constexpr int kDecreaseCount = 4;
constexpr int kSustainedDecreaseCount = 2;
constexpr Duration kSustainedDecreaseSpan = 40ms;

}  // namespace

void CapacityEstimator::Streak::extend_above(WireRate rate, WireRate estimate) {
  nearest_rate = count == 0 ? rate : std::min(nearest_rate, rate);
  count = rate > estimate ? count + 1 : 0;
}

void CapacityEstimator::Streak::extend_below(const Measurement& measurement, WireRate estimate) {
  const WireRate rate = measurement.max_dispersion;
  *this = rate < estimate ? Streak{count + 1, span + measurement.span, std::max(nearest_rate, rate)} : Streak{};
}

void CapacityEstimator::add_report(const DeliveryReport& report, const BaseDelay& base, Timestamp now) {
  for (const DeliverySample& sample : report.samples) {
    if (train_ && train_->first.train_id != sample.train_id) finish_train(base, now);
    if (!train_) train_ = Train{.first = sample};
    train_->size += sample.size;
    train_->last_arrival_time = sample.arrival_time;
    if (sample.arrival_time - train_->first.arrival_time >= kMaxTrainSpan) finish_train(base, now);
  }
  if (report.ends_train) finish_train(base, now);
}

CapacityEstimator::Measurement CapacityEstimator::measure_train(const Train& train, const BaseDelay& base) {
  Measurement measurement{.size = train.size, .span = train.last_arrival_time - train.first.arrival_time};
  if (measurement.span > kTimingTolerance) {
    const WireBytes dispersed_size = train.size - train.first.size;
    measurement.min_dispersion = dispersed_size / (measurement.span + kTimingTolerance);
    measurement.max_dispersion = dispersed_size / (measurement.span - kTimingTolerance);
  }
  const Duration transit_time = train.last_arrival_time - train.first.first_send_time - base.delay;
  const WireRate transit_rate = (train.size - base.size) / (std::max(transit_time, 0ns) + kTimingTolerance);
  measurement.proven_rate = std::min(transit_rate, measurement.max_dispersion);
  return measurement;
}

void CapacityEstimator::finish_train(const BaseDelay& base, Timestamp now) {
  if (!train_) return;
  const Measurement measurement = measure_train(*train_, base);
  train_.reset();
  if (measurement.size < kMinTrainSize) return;

  sustained_decrease_.extend_below(measurement, capacity_);
  if (measurement.size >= std::min(capacity_ * kMinTrainDuration, kSufficientTrainSize)) {
    apply_measurement(measurement);
    ++measurement_count_;
    measurement_time_ = now;
  }
  if (sustained_decrease_.count >= kSustainedDecreaseCount && sustained_decrease_.span >= kSustainedDecreaseSpan) {
    accept_streak(sustained_decrease_);
  }
}

void CapacityEstimator::apply_measurement(const Measurement& measurement) {
  const bool agrees =
      std::max(measurement.proven_rate, measurement.min_dispersion) < capacity_ * (1 + kAgreementTolerance) &&
      measurement.max_dispersion > capacity_ / (1 + kAgreementTolerance);
  agreement_count_ = agrees ? agreement_count_ + 1 : 0;

  proven_increase_.extend_above(measurement.proven_rate, capacity_);
  dispersion_increase_.extend_above(measurement.min_dispersion, capacity_);
  decrease_.extend_below(measurement, capacity_);
  if (proven_increase_.count >= (is_measured() ? kProvenIncreaseCount : 1)) {
    accept_streak(proven_increase_);
  } else if (dispersion_increase_.count >= kDispersionIncreaseCount) {
    accept_streak(dispersion_increase_);
  } else if (decrease_.count >= (is_measured() ? kDecreaseCount : 1)) {
    accept_streak(decrease_);
  }
}

void CapacityEstimator::accept_streak(const Streak& streak) {
  set_capacity(std::min(streak.nearest_rate, capacity_ * kMaxIncreaseFactor));
  proven_increase_ = dispersion_increase_ = decrease_ = sustained_decrease_ = {};
}

}  // namespace vuora
