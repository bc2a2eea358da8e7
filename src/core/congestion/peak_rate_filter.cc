#include "core/congestion/peak_rate_filter.h"

#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// A longer train is divided, so that a falling capacity shows before the train ends.
constexpr Duration kSegmentDuration = 15ms;
/// A segment of this many timing errors is a measurement. A shorter one gives only bounds.
constexpr double kErrorsPerMeasurement = 3;
/// A segment that was sent over this many timing errors can show the gain of the pacing rate over the estimate.
constexpr int kErrorsPerPacedSegment = 16;
/// The estimate moves after this many segments, or after two that together last kEvidenceDuration.
constexpr double kEvidenceSegmentCount = 3;
constexpr Duration kEvidenceDuration = 25ms;
/// A smaller difference confirms the estimate.
constexpr double kRateTolerance = 1.01;
/// One datagram of another flow stretches a short train by less than this.
constexpr double kMinStretchRatio = 1.12;
/// Noise does not give two segments, or this many intervals, rates within this factor.
constexpr int kMinEvenIntervalCount = 3;
constexpr double kExactRateRatio = 1.03;
/// Measurements that do not contradict the estimate are averaged over this many segment durations.
constexpr double kAveragedSegmentCount = 8;

Duration scale_duration(Duration duration, double factor) { return from_seconds(to_seconds(duration) * factor); }

}  // namespace

void PeakRateFilter::add_report(const DeliveryReport& report, const DelayEstimator& delays) {
  const Duration timing_error = delays.get_timing_error();
  const Duration segment_duration = std::max(kSegmentDuration, scale_duration(timing_error, kErrorsPerMeasurement));
  for (const DeliverySample& sample : report.samples) {
    add_sample(sample, delays, timing_error);
    if (segment_.arrival_duration >= segment_duration) finish_segment(timing_error);
  }
  if (report.ends_train) finish_segment(timing_error);
}

void PeakRateFilter::add_sample(const DeliverySample& sample, const DelayEstimator& delays, Duration timing_error) {
  const std::optional<DeliverySample> previous = std::exchange(previous_, sample);
  const bool continues_train = previous && previous->train_id == sample.train_id;
  if (!continues_train) {
    finish_segment(timing_error);
    bound_start_time_ = expected_finish_time_ = sample.first_send_time;
    train_size_ = bound_start_size_ = {};
  }
  const Timestamp finish_time = std::max(expected_finish_time_ + sample.size / rate_,
                                         sample.return_time + std::min(sample.size, sample.burst_size) / rate_);
  const Duration excess_delay = delays.compute_excess_delay(sample.send_time, sample.arrival_time);
  // A lost datagram may or may not have taken its time on the link.
  if (continues_train && !sample.follows_loss && train_size_ > delays.get_bucket_size()) {
    segment_.size += sample.size;
    const Duration interval = std::clamp<Duration>(sample.arrival_time - previous->arrival_time, 1ns, 10s);
    segment_.arrival_duration += interval;
    segment_.min_rate = std::min(segment_.min_rate, sample.size / interval);
    segment_.max_rate = std::max(segment_.max_rate, sample.size / interval);
    ++segment_.interval_count;
    segment_.send_duration += sample.send_time - previous->send_time;
    segment_.expected_duration += finish_time - expected_finish_time_;
  }
  expected_finish_time_ = finish_time;
  if (continues_train && sample.follows_loss) ++segment_.part_count;

  train_size_ += sample.size;
  excess_delay_ = excess_delay;
  shaper_.add_sample(sample, !continues_train, excess_delay);
  if (shaper_.get_rate() < kMaxCapacity) rate_ = shaper_.get_trial_rate();
  if (!continues_train && sample.size >= ShaperDetector::kMinTimedSize) {
    is_train_late_ = excess_delay > scale_duration(sample.size / rate_, kMinStretchRatio) + timing_error / 2;
  }
  segment_.lower_bound =
      std::max({segment_.lower_bound,
                delays.compute_min_rate(train_size_ - bound_start_size_, bound_start_time_, sample.arrival_time),
                delays.compute_min_rate(sample.burst_size, sample.send_time, sample.arrival_time)});
}

void PeakRateFilter::finish_segment(Duration timing_error) {
  const Segment segment = std::exchange(segment_, {});
  const bool is_even =
      segment.interval_count >= kMinEvenIntervalCount && segment.max_rate < segment.min_rate * kExactRateRatio;
  timing_error = is_even ? std::min(timing_error, segment.arrival_duration / 32)
                         : scale_duration(timing_error, std::sqrt(segment.part_count));
  const bool is_measurement = segment.arrival_duration >= scale_duration(timing_error, kErrorsPerMeasurement);
  const Duration margin = is_measurement ? timing_error / 2 : timing_error * 3 / 2;
  WireRate lower_bound = segment.lower_bound;
  // Behind a queue, only the spacing of the arrivals counts. Batching can shorten it, but not below that of the sends.
  const Duration min_send_duration = std::min(kSegmentDuration / 2, kErrorsPerPacedSegment * timing_error);
  const bool is_paced = is_measurement && segment.send_duration >= std::max(min_send_duration, timing_error);
  if (is_paced) {
    lower_bound =
        std::max(lower_bound, segment.size / (std::max(segment.arrival_duration, segment.send_duration) + margin / 2));
  }
  const Duration min_duration = segment.arrival_duration - margin;
  if (segment.size > WireBytes{}) {
    const bool has_queue = excess_delay_ > margin + kSegmentDuration / 8;
    if ((has_queue && is_paced) || min_duration > segment.send_duration + margin) {
      upper_bound_ = segment.size / min_duration;
      lower_bound = std::min(lower_bound, upper_bound_);
    } else {
      upper_bound_ = kMaxCapacity;
    }
  }

  if (previous_ && (is_paced || lower_bound * kMinStretchRatio > rate_)) measurement_time_ = previous_->send_time;
  if (is_even && segment.arrival_duration >
                     std::max(kSegmentDuration / 2, scale_duration(segment.send_duration, kMinStretchRatio)))
    is_exact_ = true;
  const bool is_stretched = segment.size >= ShaperDetector::kMinTimedSize &&
                            (is_even || min_duration > scale_duration(segment.send_duration, kMinStretchRatio));
  // Jitter can stretch each part between two losses, but only a slower link also builds a queue.
  const bool is_fragmented = segment.part_count > 1 && !is_even && excess_delay_ < 2 * timing_error;
  if (is_stretched && !is_fragmented && min_duration > scale_duration(segment.expected_duration, kRateTolerance)) {
    add_evidence(segment.size / (is_measurement ? segment.arrival_duration : min_duration), segment.arrival_duration);
  } else if (lower_bound > rate_ * kRateTolerance) {
    add_evidence(lower_bound, segment.arrival_duration);
  } else if (is_measurement || (evidence_.rate < rate_ && segment.size > WireBytes{} && !is_train_late_)) {
    evidence_ = {};
    const double error = to_seconds((segment.size / rate_) - segment.arrival_duration) /
                         to_seconds(std::max({segment.arrival_duration, segment.expected_duration, kSegmentDuration}));
    if (is_paced && segment.send_duration < scale_duration(segment.size / rate_, kExactRateRatio))
      set_rate(rate_ * (1 + (error / kAveragedSegmentCount)));
  }
  if (previous_ && segment.size > WireBytes{}) {
    // The next segment must not inherit a bound from before a fall of the capacity.
    bound_start_time_ = previous_->send_time;
    bound_start_size_ = train_size_ - std::min(previous_->burst_size, train_size_);
  }
}

void PeakRateFilter::add_evidence(WireRate rate, Duration duration) {
  const bool is_increase = rate > rate_;
  if (is_increase && evidence_.segment_count > 0 && evidence_.rate > rate_) {
    // The weak bound of a short frame does not limit that of a longer train.
    const bool is_strong = rate > rate_ * (kMinStretchRatio * kMinStretchRatio);
    const bool was_strong = evidence_.rate > rate_ * (kMinStretchRatio * kMinStretchRatio);
    if (was_strong && !is_strong && duration < evidence_.duration / evidence_.segment_count / 2) return;
    if (is_strong && !was_strong) evidence_ = {};
  }
  if (evidence_.segment_count == 0 || (evidence_.rate > rate_) != is_increase) evidence_ = {.rate = rate};
  is_exact_ = evidence_.segment_count > 0 && evidence_.duration + duration >= kSegmentDuration / 4 &&
              rate < evidence_.rate * kExactRateRatio && evidence_.rate < rate * kExactRateRatio;
  evidence_.rate = is_increase ? std::min(evidence_.rate, rate) : std::max(evidence_.rate, rate);
  evidence_.duration += duration;
  if (++evidence_.segment_count >= (evidence_.duration >= kEvidenceDuration ? 2 : kEvidenceSegmentCount)) {
    if (evidence_.rate * kMinStretchRatio < shaper_.get_rate() && !is_increase) {
      shaper_.set_rate(kMaxCapacity, previous_->send_time);
    }
    set_rate(std::exchange(evidence_, {}).rate);
  }
}

}  // namespace vuora
