#include "core/congestion/startup_prober.h"

#include <algorithm>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// Ten of the smallest datagrams, which take under 100 ms at 0.5 Mbps.
constexpr WireBytes kFirstTrainSize{6'000};
constexpr std::int64_t kTrainGrowthFactor = 4;
/// A frame behind a train of this duration is still on time.
constexpr Duration kMaxTrainDuration = 100ms;
/// Proves kInitialCapacity through 40 ms of jitter.
constexpr WireBytes kMaxTrainSize{400'000};
/// Measures a fast link through a few milliseconds of jitter.
constexpr WireBytes kLongTrainSize{96'000};
/// A larger error in the forward direction alone comes from other flows' frames.
constexpr Duration kBusyTimingError = 8ms;
constexpr int kErrorsPerPreciseTrain = 4;
/// Jitter and batching merge arrivals, so this many separate ones, and one per millisecond or datagram, show a link
/// without them.
constexpr int kMinSeparateArrivalCount = 8;
/// Only the link's own rate gives this many intervals between arrivals rates within kExactRateRatio.
constexpr int kMinMatchingIntervalCount = 3;
/// Enough for a picture. More would only add to the queue of a link that is already full.
constexpr WireRate kMaxMatchedRate = WireRate::from_mbps(2);

}  // namespace

WireBytes StartupProber::start_probing() {
  trains_.assign(1, {});
  return train_size_ = kFirstTrainSize;
}

void StartupProber::add_samples(std::span<const DeliverySample> samples, const DelayEstimator& delays) {
  Train& train = trains_.back();
  for (const DeliverySample& sample : samples) {
    train.has_loss = train.has_loss || sample.follows_loss;
    if (!sample.is_probe) continue;
    if (train.sample_count > 0)
      match_interval(sample.size, sample.arrival_time - train.arrival_time, delays.get_jitter());
    if (train.sample_count++ == 0) train.send_time = sample.first_send_time;
    const Duration first_delay = delays.compute_excess_delay(train.send_time, train.first_arrival_time);
    const Duration span = sample.arrival_time - train.first_arrival_time;
    const bool was_first_early =
        to_seconds(2 * first_delay) * static_cast<double>((train.size + sample.size - train.first_size).count) <
        to_seconds(span) * static_cast<double>(train.first_size.count);
    if (train.size == WireBytes{} || (train.size <= kMinBucketSize && was_first_early)) {
      train.first_arrival_time = sample.arrival_time;
      train.first_size = train.size + sample.size;
    }
    train.may_have_passed_bucket = was_first_early || train.first_size > WireBytes{2'000};
    train.arrival_time = sample.arrival_time;
    train.size += sample.size;
    train.last_send_time = sample.send_time;
    line_rate_ = std::max(
        line_rate_, delays.compute_min_rate(sample.burst_size - kMinBucketSize, sample.send_time, sample.arrival_time));
  }
}

void StartupProber::match_interval(WireBytes size, Duration interval, Duration jitter) {
  if (size < kMinTimedSize || interval <= jitter) return;
  const WireRate rate = size / interval;
  if (rate > interval_rate_ * kExactRateRatio) {
    interval_rate_ = rate;
    matching_interval_count_ = 0;
  }
  if (rate * kExactRateRatio >= interval_rate_) ++matching_interval_count_;
}

WireBytes StartupProber::finish_train(const DelayEstimator& delays) {
  // Each train corrects the base delay, on which the bounds of the earlier ones rest.
  proven_rate_ = {};
  for (const Train& train : trains_) {
    proven_rate_ =
        std::max(proven_rate_,
                 delays.compute_min_rate(train.size - (train.may_have_passed_bucket ? kMinBucketSize : WireBytes{}),
                                         train.send_time, train.arrival_time));
  }
  // Those bounds count other traffic's queue as transmission time, and if it overflows, little of a train arrives.
  if (matching_interval_count_ >= kMinMatchingIntervalCount) {
    proven_rate_ = std::max(proven_rate_, std::min(interval_rate_, kMaxMatchedRate));
  }
  const Train train = trains_.back();
  // A busy uplink has spread this train, and the link has not delayed its end, so nothing refutes the assumed capacity.
  const Duration end_delay = delays.compute_excess_delay(train.last_send_time, train.arrival_time);
  if (train.size > kFirstTrainSize * 2 && end_delay < WireBytes{2'000} / kInitialCapacity &&
      delays.get_timing_error() < kBusyTimingError / 4) {
    proven_rate_ = std::max(proven_rate_, kInitialCapacity);
  }
  if (trains_.size() == kMaxTrainCount) return {};
  trains_.emplace_back();
  const bool is_incomplete = train.size < train_size_ * 2 / 3;
  // A report has no arrival time for datagrams that arrived together with a later train.
  if (train.sample_count == 0 || (is_incomplete && !train.has_loss)) return train_size_;
  // A longer train would only lose more to a short queue or a policer, and harm other flows.
  const bool is_overflow = train_size_ > kFirstTrainSize && is_incomplete && delays.get_reordering() == 0ns;
  // The train may have passed a shaper's bucket.
  if (get_line_rate() >= kFastLineRate && train_size_ < kMaxBucketSize && !is_overflow) {
    return train_size_ = train_size_ * kTrainGrowthFactor;
  }
  const Duration span = std::clamp<Duration>(train.arrival_time - train.first_arrival_time, 1us, 10s);
  const Duration timing_error = delays.get_timing_error();
  const std::int64_t possible_count = std::min(train.size.count / 2'000, span / 1ms);
  const bool is_evenly_spaced = train.sample_count >= std::max<std::int64_t>(kMinSeparateArrivalCount, possible_count);
  // The spacing of separate arrivals also measures a link with a queue.
  const WireRate spacing_rate =
      (train.size - train.first_size) / (span + std::max(timing_error / 4, delays.get_reordering()));
  if (is_evenly_spaced) proven_rate_ = std::max(proven_rate_, spacing_rate);
  // The spacing shows whether the link has the bucket that the bound allows for.
  const double max_gain = 1.1 * static_cast<double>(train.size.count) /
                          static_cast<double>(std::max(train.size - kMinBucketSize, kMinTimedSize).count);
  if (span > kErrorsPerPreciseTrain * timing_error && max_gain > 1)
    proven_rate_ = std::clamp(spacing_rate, proven_rate_, proven_rate_ * max_gain);
  // A longer train overcomes jitter, but would only add to other traffic's queue.
  const bool is_precise = is_evenly_spaced && train_size_ > kFirstTrainSize &&
                          span > train.last_send_time - train.send_time + 1ms &&
                          span > kErrorsPerPreciseTrain * std::min(timing_error, delays.get_jitter() + 5ms);
  const bool is_fast =
      proven_rate_ >= kInitialCapacity && train_size_ > kFirstTrainSize &&
      (train_size_ >= kLongTrainSize || train.size / proven_rate_ > 2 * kErrorsPerPreciseTrain * timing_error);
  // A pause of the client merges arrivals, and may delay the last of them far beyond its transmission.
  const bool is_merged =
      train.sample_count < kMinSeparateArrivalCount &&
      train.size / train.sample_count > (timing_error > kBusyTimingError ? kMinBucketSize : kFirstTrainSize * 2);
  const WireRate max_rate = is_merged ? kMaxCapacity : train.size / std::max(span - timing_error, span / 2);
  const WireBytes next_size = std::min({train_size_ * kTrainGrowthFactor, max_rate * kMaxTrainDuration, kMaxTrainSize});
  const bool is_busy = !is_merged && train.sample_count >= kMinSeparateArrivalCount * 3 / 4 &&
                       timing_error > 8 * delays.get_jitter() + kBusyTimingError && train_size_ >= kLongTrainSize / 4;
  if (is_overflow || is_busy || is_precise || is_fast || (next_size < train_size_ * 3 / 2 && !is_merged)) return {};
  return train_size_ = next_size;
}

}  // namespace vuora
