#include "core/congestion/shaper_detector.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// A link has no bucket if this many trains start slowly although it was idle.
constexpr int kPlainLinkTrainCount = 4;
/// A light flow cannot outlast a bucket, so it stops assuming one after this time.
constexpr Duration kShaperLifetime = 120s;
/// Two measurements of one shaper differ by less than this factor.
constexpr double kSameRateRatio = 1.1;

}  // namespace

void ShaperDetector::record_exact_rate(WireRate rate, WireBytes train_size, Timestamp send_time) {
  if (rate > exact_rate_ * kSameRateRatio || exact_rate_ > rate * kSameRateRatio)
    bucket_size_ = excess_size_ = train_size;
  bucket_size_ = std::max(bucket_size_, excess_size_);
  exact_rate_ = rate;
  expiry_time_ = send_time + kShaperLifetime;
}

void ShaperDetector::add_sample(const DeliverySample& sample, bool starts_train, Duration excess_delay) {
  const Duration interval =
      std::clamp(sample.arrival_time - std::exchange(arrival_time_, sample.arrival_time), 0ns, kShaperLifetime);
  if (exact_rate_ == kMaxCapacity) return;
  excess_size_ = std::max(excess_size_ - exact_rate_ * interval, WireBytes{}) + sample.size;
  if (starts_train && sample.size >= kMinTimedSize) {
    const Duration duration = sample.size / exact_rate_;
    if (excess_delay < std::min(kMaxInstantDelay, duration / 4)) {
      has_bucket_ = true;
      slow_start_count_ = 0;
    } else if (excess_delay < 2 * duration && interval > 2 * duration && ++slow_start_count_ >= kPlainLinkTrainCount) {
      expiry_time_ = Timestamp::min();
    }
  }
  if (excess_size_ > bucket_size_ * 2) expiry_time_ = Timestamp::min();
  has_bucket_ = has_bucket_ && sample.send_time < expiry_time_;
}

}  // namespace vuora
