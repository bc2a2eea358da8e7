#include "core/congestion/delay_estimator.h"

#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// A minimum is kept for one to two periods, in which a queue of delay-based flows empties many times.
constexpr Duration kBasePeriod = 10s;
/// Limits the effect of a client that reports absurd times.
constexpr Duration kMaxQueueDelay = 5s;
/// A report's own size changes its delay on a slow upstream by up to this.
constexpr Duration kReturnDelayError = 1ms;
/// Jitter and a late host do not delay every report by this much for this long.
constexpr Duration kMinRouteIncrease = 8ms;
constexpr Duration kMinRouteDuration = 250ms;
/// Datagrams that arrive at under this fraction of their send interval were held. A busy queue keeps their spacing.
constexpr double kCompressionRatio = 0.25;
/// Holds count as jitter if they recur in two of three such periods.
constexpr Duration kCompressionPeriod = 500ms;
/// A longer random delay is an outage.
constexpr Duration kMaxJitter = 120ms;
/// The lowest of many delays exceeds the propagation delay by at most this fraction of their range.
constexpr double kBaseErrorFraction = 0.3;
/// Jitter does not give this many intervals between arrivals one rate, so the reports' own delays then have another
/// cause, such as a busy upstream or a slewing clock.
constexpr int kMinEvenSpacingCount = 6;
constexpr double kEvenSpacingTolerance = 0.02;
constexpr Duration kEvenSpacingLifetime = 3s;
/// A queue that the flow's own bytes would keep on a link of this fraction of the peak rate is its own. Otherwise each
/// early arrival and each error of that rate would count as other traffic for as long as the queue stands.
constexpr double kMinOwnDrainFraction = 0.96;
/// A base delay that was raised for a slewing clock may include a queue, until an idle moment in this time corrects it.
constexpr Duration kBaseIncreaseLifetime = 3s;
/// Other traffic delays over a third of the datagrams that follow a pause. A late host delays a few.
constexpr int kScorePerWait = 2;
constexpr int kMaxOtherTrafficScore = 12;
/// Of kernel timestamps and send calls.
constexpr Duration kMinTimingError = 80us;

}  // namespace

void DelayEstimator::RangeMeter::add_delay(Duration delay, Duration tolerance) {
  constexpr int kAveragedCount = 16;
  const std::optional<Duration> previous_delay = std::exchange(previous_delay_, delay);
  if (!previous_delay ||
      (tolerance > range_ / 3 && std::chrono::abs(delay - *previous_delay) < tolerance && range_ > 1ms))
    return;
  difference_count_ = std::min(difference_count_ + 1, kAveragedCount);
  // The mean difference of uniform values is a third of their range. The cap keeps one outage from counting.
  const Duration max_difference = difference_count_ < kAveragedCount / 2 ? kMaxJitter / 3 : 2 * range_ + 1ms;
  const Duration difference = std::clamp(std::chrono::abs(delay - *previous_delay) - tolerance, 0ns, max_difference);
  range_ = std::min(range_ + ((3 * difference - range_) / difference_count_), kMaxJitter);
}

DelayEstimator::DelayEstimator() : base_(kBasePeriod), return_base_(kBasePeriod), min_round_trip_(kBasePeriod) {
  update_errors();
}

void DelayEstimator::add_report(const DeliveryReport& report, WireRate peak_rate, Timestamp now) {
  reordering_ = std::min(report.reordering, kMaxJitter);
  update_base_delay(report, peak_rate, now);
  is_spacing_even_ = now < even_spacing_time_ + kEvenSpacingLifetime;
  queue_delay_ = foreign_queue_delay_ = kMaxQueueDelay;
  mean_foreign_delay_ = {};
  WireBytes lost_size = report.covered_size;
  for (const DeliverySample& sample : report.samples) lost_size -= sample.size;
  Duration lost_duration = std::max(lost_size, WireBytes{}) / peak_rate;
  for (const DeliverySample& sample : report.samples) {
    const Timestamp departure_time = sample.arrival_time - base_.get_value().delay;
    detect_even_spacing(sample, now);
    detect_other_traffic(sample);
    if (sample.is_probe) probe_finish_time_ = departure_time;
    // A sample shows the path's own delay unless it waited behind earlier ones.
    if (sample.first_send_time >= std::max(own_finish_time_, probe_finish_time_) &&
        (!previous_ || previous_->train_id != sample.train_id)) {
      const WireBytes size_difference{std::abs((sample.size - std::exchange(first_sample_size_, sample.size)).count)};
      forward_range_.add_delay(sample.arrival_time - sample.send_time, size_difference / peak_rate);
    }
    const Duration transmission_time = sample.size / peak_rate;
    // A lost datagram may have taken its time on the link.
    const Timestamp finish_time =
        std::max(own_finish_time_, sample.return_time) + sample.size / (peak_rate * kMinOwnDrainFraction);
    own_finish_time_ = std::min(finish_time + (sample.follows_loss ? lost_duration : 0ns), departure_time);
    lost_duration -= std::max(own_finish_time_ - finish_time, 0ns);
    const Duration foreign_delay = std::min(departure_time - own_finish_time_, kMaxQueueDelay);
    foreign_queue_delay_ = std::min(foreign_queue_delay_, foreign_delay);
    mean_foreign_delay_ += foreign_delay / std::ssize(report.samples);
    measure_jitter(sample, foreign_delay, peak_rate, now);
    queue_delay_ = std::clamp(departure_time - sample.return_time - transmission_time, 0ns, queue_delay_);
  }
  update_errors();
  has_longer_route_ = detect_longer_route(report.return_delay, now);
}

WireRate DelayEstimator::compute_min_rate(WireBytes size, Timestamp send_time, Timestamp arrival_time) const {
  if (size < kMinTimedSize) return {};
  const BaseDelay& base = base_.get_value();
  // Some of `size` may have arrived `reordering_` after the sample's last datagram.
  const Duration elapsed = std::clamp(compute_excess_delay(send_time, arrival_time), 0ns, kMaxQueueDelay) +
                           base_increase_ + (kMinTimingError / 2) +
                           std::max(from_seconds(to_seconds(get_timing_error()) * kBaseErrorFraction), reordering_);
  // The base delay hides the transmission of its own burst, which took less than the round trip.
  return std::max((size - base.size) / elapsed, size / (elapsed + get_min_round_trip()));
}

void DelayEstimator::claim_queue() {
  if (previous_) own_finish_time_ = previous_->arrival_time - base_.get_value().delay;
  foreign_queue_delay_ = mean_foreign_delay_ = burst_foreign_delay_ = {};
}

void DelayEstimator::update_base_delay(const DeliveryReport& report, WireRate peak_rate, Timestamp now) {
  BaseDelay lowest{.delay = Duration::max()};
  const DeliverySample* previous = previous_ ? &*previous_ : nullptr;
  for (const DeliverySample& sample : report.samples) {
    WireBytes size = std::max(sample.size, sample.burst_size);
    // On a link that is never idle for long, even the least delayed sample has waited for part of the previous one.
    if (previous != nullptr && sample.arrival_time - previous->arrival_time < sample.size / peak_rate * 5 / 4) {
      const WireBytes sent_size = peak_rate * (sample.first_send_time - previous->send_time);
      size += std::clamp(previous_wait_size_ - sent_size, WireBytes{}, kMinBucketSize * 2);
    }
    lowest = std::min(lowest, {sample.arrival_time - sample.send_time, size});
    previous_wait_size_ = size;
    previous = &sample;
  }
  min_round_trip_.add_sample({std::clamp(lowest.delay + report.return_delay, 0ns, kMaxQueueDelay), lowest.size}, now);
  // A clock that slews lengthens one direction by as much as it shortens the other, and leaves the round trip alone.
  const Duration min_base = get_min_round_trip() - report.return_delay;
  if (base_.get_value().delay < min_base - kReturnDelayError - (get_jitter() / 4)) {
    if (previous_) base_increase_ = std::min(base_increase_ + min_base - base_.get_value().delay, kMaxQueueDelay);
    base_increase_time_ = now;
    base_.reset_value({min_base, min_round_trip_.get_value().size}, now);
  }
  // A base delay that a slow clock keeps lowering would absorb a growing queue, which the round trip still shows.
  if (lowest.delay < base_.get_value().delay - (kReturnDelayError / 4) && get_jitter() < kReturnDelayError * 4) {
    base_.add_sample({min_base + kReturnDelayError, min_round_trip_.get_value().size}, now);
  }
  const Duration base_decrease = std::max(base_.get_value().delay - lowest.delay, 0ns);
  base_increase_ =
      now < base_increase_time_ + kBaseIncreaseLifetime ? std::max(base_increase_ - base_decrease, 0ns) : 0ns;
  base_.add_sample(lowest, now);
  const Duration min_return_base = get_min_round_trip() - lowest.delay;
  if (return_base_.get_value() < min_return_base - kMinRouteIncrease / 2)
    return_base_.reset_value(min_return_base, now);
  return_base_.add_sample(report.return_delay, now);
  return_range_.add_delay(report.return_delay);
}

void DelayEstimator::measure_jitter(const DeliverySample& sample, Duration foreign_delay, WireRate peak_rate,
                                    Timestamp now) {
  if (now >= period_end_time_) {
    compression_maxima_ = {0ns, compression_maxima_[0], compression_maxima_[1]};
    period_end_time_ = now + kCompressionPeriod;
  }
  const DeliverySample previous = std::exchange(previous_, sample).value_or(sample);
  const Duration send_gap = sample.send_time - previous.send_time;
  held_size_ += sample.size;
  if (send_gap <= 0ns) return;
  // If the peak rate is too high, the flow's own queue also drains between its frames, but at the link's lower rate.
  const Duration arrival_gap = sample.arrival_time - std::exchange(burst_arrival_time_, sample.arrival_time);
  const bool is_released_at_once = arrival_gap <= std::exchange(held_size_, {}) / peak_rate * 5 / 4;
  const Duration decrease = std::exchange(burst_foreign_delay_, foreign_delay) - foreign_delay;
  const bool was_held = is_released_at_once && decrease > send_gap * (1 - kCompressionRatio);
  compression_ = was_held ? std::min(compression_ + decrease, kMaxJitter) : 0ns;
  compression_maxima_[0] = std::max(compression_maxima_[0], compression_);
}

/// Unlike the foreign queue delay, this needs no peak rate, so a fall of the capacity does not mislead it.
void DelayEstimator::detect_other_traffic(const DeliverySample& sample) {
  if (!previous_ || sample.follows_loss || compute_excess_delay(sample.first_send_time, previous_->arrival_time) > 0ns)
    return;
  const Duration max_own_delay = sample.size / kMinLinkRate + kReturnDelayError + 2 * return_range_.get_range();
  const bool has_waited = compute_excess_delay(sample.send_time, sample.arrival_time) > max_own_delay;
  // The transmission of a larger sample may hide a wait.
  if (!has_waited && sample.size >= kMinTimedSize) return;
  other_traffic_score_ = std::clamp(other_traffic_score_ + (has_waited ? kScorePerWait : -1), 0, kMaxOtherTrafficScore);
}

bool DelayEstimator::has_other_traffic() const { return other_traffic_score_ > kScorePerWait; }

void DelayEstimator::detect_even_spacing(const DeliverySample& sample, Timestamp now) {
  if (!previous_ || previous_->train_id != sample.train_id || sample.size < kMinTimedSize) return;
  const Duration interval = std::clamp<Duration>(sample.arrival_time - previous_->arrival_time, 1ns, kMaxQueueDelay);
  const WireRate rate = sample.size / interval;
  const bool is_even = std::abs((std::exchange(interval_rate_, rate) / rate) - 1) < kEvenSpacingTolerance;
  even_interval_count_ = is_even ? std::min(even_interval_count_ + 1, kMinEvenSpacingCount) : 0;
  if (even_interval_count_ == kMinEvenSpacingCount) even_spacing_time_ = now;
}

void DelayEstimator::update_errors() {
  // Jitter that keeps the order of a dense stream delays all of it alike, but the sparse reports show its range.
  const auto [low, high] = std::minmax(compression_maxima_[1], compression_maxima_[2]);
  jitter_ = std::max(
      std::clamp(compression_maxima_[0], low, high),
      is_spacing_even_ ? std::min(return_range_.get_range(), forward_range_.get_range()) : return_range_.get_range());
  jitter_ = std::max(jitter_, reordering_);
  timing_error_ = kMinTimingError + std::max(jitter_, forward_range_.get_range());
}

/// A longer route delays the reports by as much as the datagrams, and the link's queue does not.
bool DelayEstimator::detect_longer_route(Duration return_delay, Timestamp now) {
  const Duration increase = return_delay - return_base_.get_value();
  if (std::min(increase, queue_delay_) < kMinRouteIncrease + get_jitter()) {
    route_increase_ = Duration::max();
    route_change_time_ = kNever;
    return false;
  }
  route_increase_ = std::min(route_increase_, increase);
  route_change_time_ = std::min(route_change_time_, now + kMinRouteDuration);
  if (now < route_change_time_) return false;
  route_increase_ = std::min(route_increase_, queue_delay_ + kMinRouteIncrease);
  base_.reset_value({base_.get_value().delay + route_increase_, base_.get_value().size}, now);
  return_base_.reset_value(return_base_.get_value() + route_increase_, now);
  min_round_trip_.reset_value({get_min_round_trip() + 2 * route_increase_, base_.get_value().size}, now);
  queue_delay_ -= std::min(route_increase_, queue_delay_);
  claim_queue();
  route_increase_ = Duration::max();
  route_change_time_ = kNever;
  return true;
}

}  // namespace vuora
