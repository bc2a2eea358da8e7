#include "core/congestion/peak_rate_filter.h"

#include <cmath>
#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// A longer train is divided, so that a falling capacity shows before the train ends.
constexpr Duration kSegmentDuration = 15ms;
/// A segment of this many timing errors is a measurement. A shorter one gives only bounds.
constexpr double kErrorsPerMeasurement = 3;
/// A segment that was sent over this many timing errors can show the gain of the pacing rate over the estimate.
constexpr int kErrorsPerPacedSegment = 16;
/// A bucket hides the pacing gain in a train of up to this multiple of its size.
constexpr std::int64_t kBucketsPerPacedTrain = 8;
/// The estimate moves after this many segments, or after two that together last kEvidenceDuration.
constexpr double kEvidenceSegmentCount = 3;
constexpr Duration kEvidenceDuration = 25ms;
/// A smaller difference confirms the estimate.
constexpr double kRateTolerance = 1.01;
/// One datagram of another flow stretches a short train by less than this.
constexpr double kMinStretchRatio = 1.12;
/// Noise does not give this many intervals rates within kExactRateRatio.
constexpr int kMinEvenIntervalCount = 3;
/// A segment of this many timing errors shows any fall that matters.
constexpr int kErrorsPerVerification = 5;
/// A bucket does not let this many consecutive trains start slowly, nor a few of them exactly at the estimated rate.
constexpr int kMinSlowStartCount = 100;
constexpr int kExactStartWeight = 10;
constexpr int kMaxBucketProofCount = 20;
/// Measurements that do not contradict the estimate are averaged over this many segment durations.
constexpr double kAveragedSegmentCount = 8;

Duration scale_duration(Duration duration, double factor) { return from_seconds(to_seconds(duration) * factor); }

Duration compute_interval(const DeliverySample& sample, const DeliverySample& previous) {
  return std::clamp<Duration>(sample.arrival_time - previous.arrival_time, 1ns, 10s);
}

}  // namespace

void PeakRateFilter::add_report(const DeliveryReport& report, const DelayEstimator& delays) {
  const Duration timing_error = delays.get_timing_error();
  const Duration segment_duration = std::max(kSegmentDuration, scale_duration(timing_error, kErrorsPerMeasurement));
  for (const DeliverySample& sample : report.samples) {
    add_sample(sample, delays);
    if (segment_.arrival_duration >= segment_duration) finish_segment(delays);
  }
  if (report.ends_train) finish_segment(delays);
}

bool PeakRateFilter::is_rise_pending() const {
  return evidence_.is_increase && evidence_.rate > rate_ * kMinStretchRatio;
}

void PeakRateFilter::add_sample(const DeliverySample& sample, const DelayEstimator& delays) {
  const Duration jitter = delays.get_jitter();
  const std::optional<DeliverySample> previous = std::exchange(previous_, sample);
  const bool continues_train = previous && previous->train_id == sample.train_id;
  if (!continues_train) {
    finish_segment(delays);
    if (previous) record_train_end(*previous, delays);
    if (sample.send_time > evidence_.send_time + kSettlingTime) evidence_ = {};
    bound_start_time_ = expected_finish_time_ = sample.first_send_time;
    train_size_ = bound_start_size_ = {};
    spacing_ = {};
  }
  const Timestamp finish_time = std::max(expected_finish_time_ + sample.size / rate_,
                                         sample.return_time + std::min(sample.size, sample.burst_size) / rate_);
  const Duration excess_delay = delays.compute_excess_delay(sample.send_time, sample.arrival_time);
  // The base delay includes the transmission of its own sample, at the old rate or at the new.
  const bool is_serialized = serialization_.add_sample(sample.burst_size - delays.get_base_size() / 2, excess_delay);
  // A standing queue can give such delays too, but then the arrivals are closer together than that rate permits.
  if (is_serialized && serialization_.get_rate() * kMinStretchRatio < rate_ && previous &&
      2 * compute_interval(sample, *previous) > sample.size / serialization_.get_rate()) {
    set_rate(serialization_.get_rate());
    evidence_ = {};
    is_exact_ = true;
  }
  if (continues_train && train_size_ > get_bucket_size()) update_spacing(sample, *previous);
  // A lost datagram may or may not have taken its time on the link.
  if (continues_train && !sample.follows_loss && train_size_ > get_bucket_size()) {
    if (segment_.size == WireBytes{}) segment_.start_delay = excess_delay_;
    segment_.size += sample.size;
    const Duration interval = compute_interval(sample, *previous);
    segment_.arrival_duration += interval;
    segment_.min_rate = std::max(segment_.min_rate, sample.size / (interval + jitter));
    if (interval > jitter) segment_.max_rate = std::min(segment_.max_rate, sample.size / (interval - jitter));
    ++segment_.interval_count;
    segment_.send_duration += sample.send_time - previous->send_time;
    segment_.expected_duration += finish_time - expected_finish_time_;
  }
  expected_finish_time_ = finish_time;
  if (continues_train && sample.follows_loss) ++segment_.part_count;

  train_size_ += sample.size;
  excess_delay_ = excess_delay;
  const bool follows_idle_link =
      !continues_train || (sample.size == sample.burst_size && excess_delay_ < sample.size / rate_ / 3);
  // A sample that arrives one transmission time after the previous may have waited for tokens.
  const bool is_back_to_back =
      previous && std::chrono::abs(sample.arrival_time - previous->arrival_time - sample.size / rate_) <
                      sample.size / rate_ / 10 + jitter / 2;
  if (follows_idle_link && !is_back_to_back && sample.size >= kMinTimedSize) {
    judge_first_sample(sample, excess_delay, delays.get_timing_error());
  }
  segment_.lower_bound =
      std::max({segment_.lower_bound,
                delays.compute_min_rate(train_size_ - bound_start_size_ - get_bucket_size(), bound_start_time_,
                                        sample.arrival_time),
                delays.compute_min_rate(sample.burst_size - get_bucket_size(), sample.send_time, sample.arrival_time)});
}

void PeakRateFilter::record_train_end(const DeliverySample& sample, const DelayEstimator& delays) {
  constexpr int kAveragedTrainCount = 8;
  if (train_size_ < kMinTimedSize) return;
  // The base delay includes the transmission of its own sample. Beyond the jitter, a small datagram would be faster.
  const Duration hidden_delay = std::min(delays.get_base_size() / rate_, delays.get_jitter());
  const Duration expected_delay = std::max(expected_finish_time_ - sample.send_time - hidden_delay, 0ns);
  const Duration delay = std::clamp(excess_delay_ - delays.get_jitter() / 2, -expected_delay, 2 * expected_delay);
  mean_end_delay_ += (delay - mean_end_delay_) / kAveragedTrainCount;
  mean_expected_end_delay_ += (expected_delay - mean_expected_end_delay_) / kAveragedTrainCount;
}

WireBytes PeakRateFilter::get_bucket_size() const {
  return slow_start_count_ < kMinSlowStartCount ? kMinBucketSize : WireBytes{};
}

void PeakRateFilter::judge_first_sample(const DeliverySample& sample, Duration excess_delay, Duration timing_error) {
  const Duration duration = sample.size / rate_;
  const bool is_early = excess_delay + kMaxInstantDelay / 4 < duration * 2 / 3;
  const bool is_late = excess_delay > scale_duration(duration, kMinStretchRatio) + timing_error / 2;
  // A probe that renewed the doubt would make a static screen send probes for ever.
  if (!sample.is_probe && (is_early || is_late || timing_error > kMaxConfirmingError)) doubt_time_ = sample.send_time;
  const Duration link_delay =
      excess_delay - (sample.return_time - sample.send_time) - sample.burst_size / min_line_rate_;
  if (link_delay < std::min(timing_error, duration) / 5) {
    // A flow that fills the link often finds the bucket empty, so each proof of it counts for long.
    slow_start_count_ = std::max(std::min(slow_start_count_, 0) - (is_early ? kMinSlowStartCount : 0),
                                 -kMaxBucketProofCount * kMinSlowStartCount);
  } else if (!is_late && (!is_early || sample.size <= kMinBucketSize / 2)) {
    const int weight = link_delay > 2 * timing_error ? kExactStartWeight : 1;
    slow_start_count_ = std::min(slow_start_count_ + weight, kMinSlowStartCount);
  }
}

void PeakRateFilter::finish_segment(const DelayEstimator& delays) {
  const Segment segment = std::exchange(segment_, {});
  // A light flow's frame is one datagram, which has no interval and proves no rate near the estimate.
  if (segment.interval_count == 0 && segment.lower_bound * kMinStretchRatio <= rate_) return;
  const bool is_even =
      segment.interval_count >= kMinEvenIntervalCount && segment.min_rate < segment.max_rate * kExactRateRatio;
  const bool is_precise = is_even && delays.get_jitter() < segment.arrival_duration / 32;
  // After a steep fall, the flow's own queue inflates the timing error.
  const bool is_steep_fall = is_even && segment.arrival_duration > segment.expected_duration * 3 / 2;
  Duration timing_error = scale_duration(delays.get_timing_error(), std::sqrt(segment.part_count));
  if (is_precise || is_steep_fall) {
    timing_error = std::min(timing_error, segment.part_count * delays.get_jitter() + segment.arrival_duration / 32);
  }
  const bool is_measurement = segment.arrival_duration >= scale_duration(timing_error, kErrorsPerMeasurement);
  const Duration margin = is_measurement ? timing_error / 2 : timing_error * 3 / 2;
  WireRate lower_bound = segment.lower_bound;
  // Behind a queue, only the spacing of the arrivals counts. Batching can shorten it, but not below that of the sends.
  const Duration min_send_duration = std::min(kSegmentDuration / 2, kErrorsPerPacedSegment * timing_error);
  const bool has_waited = segment.start_delay >= timing_error + kSegmentDuration / 8;
  const bool may_use_tokens = train_size_ < get_bucket_size() * kBucketsPerPacedTrain && !has_waited;
  const bool is_paced =
      is_measurement && !may_use_tokens && segment.send_duration >= std::max(min_send_duration, timing_error);
  if (is_paced) lower_bound = std::max(lower_bound, compute_paced_rate(segment, has_waited, margin / 2));
  const Duration min_duration = segment.arrival_duration - margin;
  const bool has_queue = excess_delay_ > margin + kSegmentDuration / 8;
  if (segment.size > WireBytes{}) {
    if ((has_queue && is_paced) || min_duration > segment.send_duration + margin) {
      upper_bound_ = segment.size / min_duration;
      // The bound from the delay allows for a bucket that the link may not have, and the spacing shows by how much.
      const WireRate spacing_rate = segment.size / (segment.arrival_duration + timing_error);
      // It holds only if the bucket was empty: the sample before the segment waited, and no later one passed faster.
      const bool was_saturated = segment.arrival_duration > segment.send_duration &&
                                 segment.start_delay > std::max(timing_error, kMinTimedSize / spacing_rate) &&
                                 segment.min_rate < upper_bound_ * kMinStretchRatio;
      if (was_saturated) lower_bound = std::max(lower_bound, std::min(spacing_rate, segment.lower_bound * 2));
      lower_bound = std::min(lower_bound, upper_bound_);
    } else {
      upper_bound_ = kMaxCapacity;
    }
  }

  if (previous_ && (is_paced || lower_bound * kMinStretchRatio > rate_)) measurement_time_ = previous_->send_time;
  if (previous_ && segment.send_duration < segment.expected_duration &&
      segment.expected_duration > kErrorsPerVerification * timing_error) {
    verification_time_ = previous_->send_time;
  }
  if (is_precise && segment.arrival_duration >
                        std::max(kSegmentDuration / 2, scale_duration(segment.send_duration, kMinStretchRatio)))
    is_exact_ = true;
  const bool is_stretched = segment.size >= kMinTimedSize &&
                            (is_precise || min_duration > scale_duration(segment.send_duration, kMinStretchRatio));
  // Jitter can stretch each part between two losses, but only a slower link also builds a queue.
  const bool is_fragmented = segment.part_count > 1 && !is_precise && excess_delay_ < 2 * timing_error;
  if (is_stretched && !is_fragmented &&
      segment.arrival_duration - std::max(margin, timing_error) >
          scale_duration(segment.expected_duration, kRateTolerance)) {
    const Duration duration = is_measurement ? segment.arrival_duration : min_duration;
    add_evidence(segment.size / (is_steep_fall ? segment.arrival_duration + delays.get_jitter() / 4 : duration),
                 segment);
  } else if (lower_bound > rate_ * kRateTolerance) {
    add_evidence(lower_bound, segment);
    // On a quiet path, the delay and the spacing of one segment confirm each other.
    if (delays.get_timing_error() < kMaxConfirmingError && lower_bound > rate_ * kMinStretchRatio &&
        segment.size > WireBytes{} && upper_bound_ < lower_bound * 2) {
      set_rate(lower_bound);
      evidence_ = {};
    }
  } else if (is_fall_pending() ? segment.size * 4 > evidence_.size * 3 &&
                                     (is_measurement || segment.send_duration <= segment.size / rate_)
                               : is_measurement) {
    evidence_ = {};
    const double error = to_seconds((segment.size / rate_) - segment.arrival_duration) /
                         to_seconds(std::max({segment.arrival_duration, segment.expected_duration, kSegmentDuration}));
    // Jitter stretches the intervals that remain between losses, but only a slower link also builds a queue.
    const bool is_explained = error < 0 && segment.part_count > 1 && delays.get_queue_delay() < timing_error;
    if (is_paced && !is_explained &&
        segment.send_duration < scale_duration(segment.size / rate_, has_queue ? kExactRateRatio : 1)) {
      // An error beyond the pacing gain comes from arrivals that a stall has merged.
      set_rate(rate_ * (1 + (std::min(error, kPeakPacingGain - 1) / kAveragedSegmentCount)));
    }
  }
  if (previous_ && segment.size > WireBytes{}) {
    // The next segment must not inherit a bound from before a fall of the capacity.
    bound_start_time_ = previous_->send_time;
    bound_start_size_ = train_size_ - std::min(previous_->burst_size, train_size_);
  }
}

void PeakRateFilter::update_spacing(const DeliverySample& sample, const DeliverySample& previous) {
  const Duration interval = compute_interval(sample, previous);
  // A lost datagram counts as at most one of the same size, and never as faster than `rate_`.
  const WireBytes size = sample.follows_loss ? std::clamp(rate_ * interval, sample.size, sample.size * 2) : sample.size;
  const WireBytes kept_size = std::clamp(get_bucket_size() * kBucketsPerPacedTrain - size, WireBytes{}, spacing_.size);
  const double weight = static_cast<double>(kept_size.count) / std::max(static_cast<double>(spacing_.size.count), 1.0);
  spacing_ = {
      .size = kept_size + size,
      .arrival_duration = scale_duration(spacing_.arrival_duration, weight) + interval,
      .send_duration = scale_duration(spacing_.send_duration, weight) + (sample.send_time - previous.send_time)};
}

WireRate PeakRateFilter::compute_paced_rate(const Segment& segment, bool has_waited, Duration margin) const {
  const WireRate rate = segment.size / (std::max(segment.arrival_duration, segment.send_duration) + margin);
  // A stall also delays a sample, but then some later ones pass faster than the whole segment.
  const bool is_bucket_empty = has_waited && segment.min_rate < rate * kMinStretchRatio;
  if (is_bucket_empty || spacing_.size <= segment.size) return rate;
  // A train that is no faster than the link leaves tokens in the bucket, however long it is. They pass a few datagrams
  // as the pacer has bunched them, so a short segment counts only together with the intervals before it.
  return std::min(rate, spacing_.size / (std::max(spacing_.arrival_duration, spacing_.send_duration) + margin));
}

void PeakRateFilter::add_evidence(WireRate rate, const Segment& segment) {
  const Duration duration = segment.arrival_duration;
  const bool is_increase = rate > rate_;
  if (is_increase && evidence_.is_increase) {
    // The weak bound of a short frame does not limit that of a longer train.
    const bool is_strong = rate > rate_ * (kMinStretchRatio * kMinStretchRatio);
    const bool was_strong = evidence_.rate > rate_ * (kMinStretchRatio * kMinStretchRatio);
    if (was_strong && !is_strong && duration < evidence_.duration / evidence_.segment_count / 2) return;
    if (is_strong && !was_strong) evidence_ = {};
  }
  if (evidence_.segment_count == 0 || evidence_.is_increase != is_increase)
    evidence_ = {.rate = rate, .is_increase = is_increase};
  is_exact_ = evidence_.segment_count > 0 && evidence_.duration + duration >= kSegmentDuration / 4 &&
              rate < evidence_.rate * kExactRateRatio && evidence_.rate < rate * kExactRateRatio;
  evidence_.max_arrival_rate = std::max(evidence_.max_arrival_rate, segment.size / duration);
  evidence_.min_bound = std::min(evidence_.min_bound, rate);
  // The weak bound of a short frame does not limit a fall that its own arrival rate confirms.
  evidence_.rate = is_increase ? evidence_.min_bound : std::max(evidence_.max_arrival_rate, evidence_.min_bound);
  evidence_.duration += duration;
  evidence_.size = segment.size;
  evidence_.send_time = previous_->send_time;
  if (++evidence_.segment_count >= (evidence_.duration >= kEvidenceDuration ? 2 : kEvidenceSegmentCount)) {
    // set_rate may have moved the estimate past the evidence since its first segment.
    const WireRate new_rate = std::exchange(evidence_, {}).rate;
    set_rate(is_increase ? std::max(rate_, new_rate) : std::min(rate_, new_rate));
  }
}

}  // namespace vuora
