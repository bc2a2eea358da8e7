#include "core/congestion/shaper_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// Noise and other traffic do not space this many samples evenly for this long.
constexpr int kMinEvenSampleCount = 5;
constexpr Duration kMinEvenDuration = 8ms;
constexpr double kSameRateRatio = 1.1;
/// A link's capacity seldom falls by this factor within one train.
constexpr double kMinLineRateRatio = 4;
/// A link has no bucket if this many trains start slowly.
constexpr int kPlainLinkTrainCount = 3;
/// A smaller bucket distorts no estimate.
constexpr Duration kMinBucketDuration = 2ms;
/// A common size, for a shaper that another gateway has found.
constexpr WireBytes kAssumedBucketSize{64'000};
/// At 1 Mbps. It grows with the root of the rate, because a slow link has no delay to spare for the queue that ends a
/// trial.
constexpr double kTrialGrowthPerSecond = 0.1;
/// A light flow cannot outlast a bucket, so it stops assuming one after this time.
constexpr Duration kShaperLifetime = 120s;

bool is_same_rate(WireRate rate, WireRate other_rate) {
  return rate < other_rate * kSameRateRatio && other_rate < rate * kSameRateRatio;
}

}  // namespace

void ShaperDetector::set_rate(WireRate rate, Timestamp now) {
  rate_ = std::clamp(rate, kMinCapacity, kMaxCapacity);
  bucket_size_ = kAssumedBucketSize;
  confirmation_time_ = now;
}

void ShaperDetector::add_sample(const DeliverySample& sample, bool starts_train, Duration excess_delay) {
  const Duration interval =
      std::clamp<Duration>(sample.arrival_time - std::exchange(arrival_time_, sample.arrival_time), 1ns, 10s);
  excess_size_ = std::max(excess_size_ - rate_ * interval, WireBytes{}) + sample.size;
  const Duration age = sample.send_time - confirmation_time_;
  if (excess_size_ > bucket_size_ * 2 || age > kShaperLifetime) rate_ = kMaxCapacity;
  trial_gain_ = std::clamp(1 + (kTrialGrowthPerSecond * std::sqrt(rate_.to_mbps()) * to_seconds(age)), 1.0, kMaxGain);
  if (starts_train) {
    train_ = {.send_time = sample.first_send_time};
    // After a pause, a bucket would have passed the sample at once.
    const Duration duration = sample.size / rate_;
    if (excess_delay > std::min(duration, kMinBucketDuration)) confirmation_time_ = sample.send_time;
    if (sample.size >= kMinTimedSize && excess_delay < 2 * duration && interval > 2 * duration) {
      slow_start_count_ = excess_delay < duration / 2 ? 0 : slow_start_count_ + 1;
      if (slow_start_count_ >= kPlainLinkTrainCount) rate_ = kMaxCapacity;
    }
  }
  train_.size += sample.size;
  train_.duration = std::clamp<Duration>(excess_delay + (sample.send_time - train_.send_time), 0ns, 10s);
  train_.max_rate = std::max(train_.max_rate, sample.burst_size / std::max(excess_delay, kMaxInstantDelay / 2));
  if (excess_delay + kMaxInstantDelay < interval) {
    run_ = {};  // The link was idle.
  } else if (!sample.follows_loss) {
    extend_run(sample, interval);
  }
}

void ShaperDetector::extend_run(const DeliverySample& sample, Duration interval) {
  if (run_.sample_count > 0 && !is_same_rate(sample.size / interval, run_.size / run_.duration)) run_ = {};
  run_ = {.sample_count = run_.sample_count + 1, .size = run_.size + sample.size, .duration = run_.duration + interval};
  if (run_.sample_count < kMinEvenSampleCount || run_.duration < kMinEvenDuration) return;
  const WireRate rate = std::max(run_.size / run_.duration, kMinCapacity);
  const WireBytes head_start = train_.size - rate * train_.duration;
  if (train_.max_rate < rate * kMinLineRateRatio) return;
  if (!is_same_rate(rate, rate_)) {
    if (head_start / rate < kMinBucketDuration) return;
    bucket_size_ = excess_size_ = head_start + sample.size;
    slow_start_count_ = 0;
  }
  rate_ = rate;
  bucket_size_ = std::max(bucket_size_, excess_size_);
  confirmation_time_ = sample.send_time;
}

}  // namespace vuora
