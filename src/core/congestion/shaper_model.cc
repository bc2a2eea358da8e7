#include "core/congestion/shaper_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// DelayEstimator allows for a smaller bucket on every link.
constexpr WireBytes kMinShaperBucketSize{4'500};
/// Two measurements of one link differ by less.
constexpr double kShaperRateTolerance = 1.02;
/// A rate that the link has exceeded rises by this factor, with which the pacing rate stays under promise 3's 1.25
/// times the capacity.
constexpr double kRateStep = 1.09;
/// Other traffic does not space this many intervals evenly. A short queue holds fewer of a probe.
constexpr int kMinIntervalCount = 5;
constexpr int kMinProbeIntervalCount = 2;
/// A link has no bucket if it delays this many consecutive bursts after a pause, or fewer if it was only suspected.
constexpr double kMaxSlowStartCount = 40;
constexpr double kMaxSuspectedSlowStartCount = 3;
/// A sample with this much more delay than the timing error has waited for tokens.
constexpr Duration kMinTokenWait = 2ms;
/// At 1 Mbps. It grows with the root of the rate, because a slow link has no delay to spare for the queue that ends a
/// trial.
constexpr double kTrialGrowthPerSecond = 0.1;
/// A link that has fallen to 0.8 times the pacing rate empties its bucket with a train of five times the tokens. An
/// unchanged link does with just over eight times.
constexpr std::int64_t kFallTestFactor = 6;
constexpr std::int64_t kRiseTestFactor = 11;

bool is_consistent(const SaturationMeter::Measurement& measurement, WireRate rate) {
  return rate < measurement.max_rate * kShaperRateTolerance && measurement.min_rate < rate * kShaperRateTolerance;
}

}  // namespace

void ShaperModel::set_shaper(WireRate rate, WireBytes bucket_size, Timestamp now) {
  rate_ = measured_rate_ = highest_rate_ = rate;
  bucket_size_ = std::clamp(bucket_size, kMinShaperBucketSize, kMaxBucketSize);
  empty_time_ = departure_time_ = now;
  is_shaped_ = true;
}

void ShaperModel::add_sample(const DeliverySample& sample, const DelayEstimator& delays, WireRate max_shaper_rate) {
  const Duration excess_delay =
      std::clamp<Duration>(delays.compute_excess_delay(sample.send_time, sample.arrival_time), 0ns, 10s);
  const Duration timing_error = delays.get_timing_error();
  const Duration jitter = delays.get_jitter();
  const Duration idle_time = sample.first_send_time - std::exchange(departure_time_, sample.send_time + excess_delay);
  if (sample.untimed_size > WireBytes{}) envelope_.add_bytes(sample.untimed_size, sample.untimed_send_time);
  envelope_.add_bytes(sample.size, sample.first_send_time);
  update_line_run(sample, jitter);
  if (idle_time > 0ns) first_delay_ = excess_delay - 2 * jitter;
  if (may_share_bucket_ && !was_unshaped_ && !is_shaped_ && sample.burst_size > kMinShaperBucketSize &&
      excess_delay < sample.burst_size / min_line_rate_ + jitter / 2) {
    set_shaper(std::max(saturated_rate_, rate_), kMaxBucketSize, departure_time_);
  }
  if (bucket_size_ > WireBytes{}) {
    charge_tokens(sample, excess_delay, timing_error);
    if (sample.size >= kMinTimedSize) classify_burst(sample, excess_delay, idle_time, delays);
  }
  const auto measurement = meter_.add_sample(sample, excess_delay, jitter);
  if (!measurement || measurement->min_rate >= min_line_rate_) return;
  const bool is_certain = measurement->interval_count >= kMinIntervalCount || measurement->stretch > 16 * timing_error;
  if (measurement->interval_count < (sample.is_probe ? kMinProbeIntervalCount : kMinIntervalCount) ||
      (!is_certain && (measurement->min_rate >= max_shaper_rate || sample.size > kMinBucketSize))) {
    return;
  }
  if (is_certain) {
    saturated_rate_ = std::max(saturated_rate_, measurement->min_rate);
  }
  if (is_shaped()) {
    update_rate(*measurement, timing_error);
  } else {
    detect_bucket(*measurement, max_shaper_rate, delays);
  }
}

/// A slow uplink divides a burst into parts that any link's bucket would pass.
void ShaperModel::update_line_run(const DeliverySample& sample, Duration jitter) {
  line_run_.size += sample.size;
  if (line_run_.start_time == kNever ||
      line_run_.compute_excess(min_line_rate_, departure_time_ - jitter / 8) <= WireBytes{}) {
    line_run_ = {.start_time = sample.send_time, .size = sample.burst_size};
  }
}

void ShaperModel::charge_tokens(const DeliverySample& sample, Duration excess_delay, Duration timing_error) {
  if (used_tokens_.compute_excess(rate_, sample.first_send_time) <= WireBytes{}) {
    used_tokens_ = {.start_time = sample.first_send_time};
  }
  const Timestamp refill_time = departure_time_ + kMinTokenWait + 2 * timing_error;
  if (is_shaped_ && used_tokens_.compute_excess(rate_ * kShaperRateTolerance, refill_time) > bucket_size_) {
    raise_rate();
  }
  used_tokens_.size += sample.size;
  if (sample.size >= kMinTimedSize && !sample.is_probe) unverified_size_ += sample.size;
  if (excess_delay > kMinTokenWait + timing_error + sample.burst_size / min_line_rate_) {
    empty_time_ = sample.send_time;
    // The delay may have another cause, so it never lowers the tokens.
    const WireBytes used_size = std::min(used_tokens_.compute_excess(rate_, departure_time_), bucket_size_);
    if (used_size + kMinShaperBucketSize > bucket_size_)
      used_tokens_ = {.start_time = departure_time_, .size = used_size, .starts_empty = true};
  }
}

void ShaperModel::classify_burst(const DeliverySample& sample, Duration excess_delay, Duration idle_time,
                                 const DelayEstimator& delays) {
  const Duration jitter = delays.get_jitter();
  const Duration duration = sample.burst_size / rate_;
  const Duration line_duration = sample.burst_size / min_line_rate_;
  // No bucket explains a larger excess, so `rate_` was a share of the link and not a shaper's rate.
  const bool is_refuted = used_tokens_.compute_excess(rate_ * kShaperRateTolerance, departure_time_) > kMaxBucketSize;
  // A flow that fills the link leaves only short pauses, but a bucket would also gain tokens in those.
  const bool has_gained_no_tokens =
      !is_shaped_ && idle_time > duration / 3 + jitter && excess_delay > duration - idle_time / 4;
  if (!is_shaped_ && (departure_time_ > suspicion_time_ + kSettlingTime || is_refuted)) {
    forget_bucket();
  } else if (2 * excess_delay < duration + line_duration * 3 / 4) {
    slow_start_count_ = 0;
    // A larger allowance for jitter would also cover the transmission on a link whose dip has ended.
    const Duration tolerance = std::min(jitter / 8, duration / 16);
    // The base delay hides the transmission of its own sample.
    const bool is_instant = excess_delay < line_duration + tolerance && sample.burst_size > delays.get_base_size();
    // Even a link without a shaper may pass two datagrams at once.
    if (is_instant && (!was_unshaped_ || line_run_.size > kMinShaperBucketSize)) is_shaped_ = true;
  } else if (excess_delay < duration + line_duration + jitter && (idle_time > duration || has_gained_no_tokens)) {
    // Jitter also delays most bursts that pass a bucket.
    slow_start_count_ += to_seconds(duration) / to_seconds(duration + 4 * jitter);
    if (slow_start_count_ >= (is_shaped_ ? kMaxSlowStartCount : kMaxSuspectedSlowStartCount)) forget_bucket();
  }
}

void ShaperModel::detect_bucket(const SaturationMeter::Measurement& measurement, WireRate max_shaper_rate,
                                const DelayEstimator& delays) {
  const Duration timing_error = delays.get_timing_error();
  const bool has_other_traffic =
      std::max(timing_error - 2 * delays.get_jitter(), first_delay_) > kMinShaperBucketSize / measurement.max_rate;
  if (measurement.min_rate > rate_ * kRateStep) bucket_size_ = {};
  const WireBytes excess =
      envelope_.compute_excess(measurement.max_rate * kShaperRateTolerance, departure_time_ + timing_error);
  if (excess > kMaxBucketSize) {
    bucket_size_ = {};  // No bucket explains it, so the capacity has fallen.
  } else if (excess > kMinShaperBucketSize) {
    if (bucket_size_ == WireBytes{}) suspicion_time_ = departure_time_;
    update_bucket_size(measurement);
    highest_rate_ = {};
    is_shaped_ = !was_unshaped_ && measurement.min_rate < max_shaper_rate;
  } else if (has_other_traffic) {
    // Other flows may have emptied the bucket.
    may_share_bucket_ = may_share_bucket_ || max_shaper_rate > WireRate{};
    if (!was_unshaped_ && measurement.min_rate < max_shaper_rate / 4)
      set_shaper(measurement.min_rate, kMaxBucketSize, departure_time_);
  } else if (bucket_size_ == WireBytes{}) {
    was_unshaped_ = true;
  }
  accept_measurement(measurement);
}

void ShaperModel::forget_bucket() {
  is_shaped_ = false;
  slow_start_count_ = 0;
  bucket_size_ = {};
  envelope_ = {};
}

void ShaperModel::update_rate(const SaturationMeter::Measurement& measurement, Duration timing_error) {
  const bool is_line_rate = !is_rise_suspected_ && measurement.min_rate >= std::max(rate_, highest_rate_ * kRateStep);
  if (is_consistent(measurement, measured_rate_) || is_consistent(measurement, rate_)) {
    update_bucket_size(measurement);
  } else if (measurement.stretch > timing_error && !is_line_rate) {
    envelope_ = {};
  } else {
    return;
  }
  accept_measurement(measurement);
}

/// Errs high, because a bucket that is too small would look like a rise of the rate.
void ShaperModel::update_bucket_size(const SaturationMeter::Measurement& measurement) {
  const WireBytes min_size = envelope_.compute_excess(measurement.max_rate * kShaperRateTolerance, departure_time_);
  if (min_size > bucket_size_) bucket_size_ = std::min(min_size + min_size / 8, kMaxBucketSize);
}

void ShaperModel::accept_measurement(const SaturationMeter::Measurement& measurement) {
  if (rate_ < measurement.min_rate || rate_ > measurement.max_rate) rate_ = measurement.min_rate;
  measured_rate_ = measurement.max_rate;
  if (measurement.max_rate * kRateStep > highest_rate_) highest_rate_ = rate_;
  used_tokens_ = {.start_time = departure_time_, .size = bucket_size_, .starts_empty = true};
  empty_time_ = measurement_time_ = verification_time_ = departure_time_;
  is_rise_suspected_ = is_rise_test_due_ = false;
}

/// The first step covers the error of a measurement, so only further ones show that the link has changed.
void ShaperModel::raise_rate() {
  is_rise_suspected_ = is_rise_test_due_ = true;
  const double proven_gain =
      departure_time_ < empty_time_ + kSettlingTime ? rate_ * kShaperRateTolerance / measured_rate_ : 1;
  rate_ = std::min(rate_ * kRateStep, kMaxCapacity);
  if (proven_gain > std::sqrt(kRateStep) && rate_ < highest_rate_) {
    rate_ = measured_rate_ = highest_rate_;
  } else {
    has_risen_ = proven_gain > kRateStep * (used_tokens_.starts_empty ? 1 : std::sqrt(kRateStep));
  }
  if (used_tokens_.starts_empty) return;
  // The bucket may also be larger than it seemed.
  used_tokens_.size -=
      std::max(used_tokens_.compute_excess(rate_, departure_time_) - bucket_size_ * 3 / 4, WireBytes{});
}

bool ShaperModel::poll_rate_rise() {
  if (!std::exchange(has_risen_, false)) return false;
  forget_bucket();
  saturated_rate_ = {};
  return true;
}

WireBytes ShaperModel::poll_train_size(Duration round_trip, Timestamp now) {
  const WireBytes tokens =
      std::clamp(bucket_size_ - used_tokens_.compute_excess(rate_, departure_time_), WireBytes{}, bucket_size_);
  const bool is_rise_test = std::exchange(is_rise_test_due_, false);
  const WireBytes size = is_rise_test ? (tokens + kMinShaperBucketSize) * kRiseTestFactor
                                      : std::min(tokens * 2, bucket_size_) * kFallTestFactor;
  const Duration duration = size / (rate_ * kPeakPacingGain);
  // A fall just after the start of one train must be reported from the next within the settling time.
  // Where other flows use the link, their frames would wait behind the train, and would spoil its measurement.
  const bool is_due = !may_share_bucket_ && unverified_size_ > kMinShaperBucketSize &&
                      now + duration + round_trip >= verification_time_ + kSettlingTime;
  if ((!is_due && !is_rise_test) || 2 * duration > kSettlingTime) return {};
  verification_time_ = now;
  unverified_size_ = {};
  return size;
}

WireRate ShaperModel::compute_trial_rate() const {
  const double growth = kTrialGrowthPerSecond * std::sqrt(rate_.to_mbps()) * to_seconds(departure_time_ - empty_time_);
  return rate_ * std::clamp(1 + growth, 1.0, kPeakPacingGain);
}

}  // namespace vuora
