#pragma once

#include "core/congestion/delivery_report.h"

namespace vuora {

/// Recognizes a token-bucket shaper: a link that has stretched long trains to an exact rate, and yet passes the start
/// of a train in no time. Such a start proves no higher rate until more bytes have passed than the bucket can explain.
class ShaperDetector {
 public:
  /// A datagram that takes no longer has met no measurable rate limit.
  static constexpr Duration kMaxInstantDelay = 100us;
  /// The transmission of a smaller sample is too short to time on any link.
  static constexpr WireBytes kMinTimedSize{500};

  /// Call when the link has stretched a train of `train_size` bytes so far to exactly `rate`.
  void record_exact_rate(WireRate rate, WireBytes train_size, Timestamp send_time);
  /// `excess_delay` is the sample's one-way delay above the base delay.
  void add_sample(const DeliverySample& sample, bool starts_train, Duration excess_delay);

  /// Returns the shaper's rate, or kMaxCapacity if there is no sign of one.
  [[nodiscard]] WireRate get_rate() const { return has_bucket_ ? exact_rate_ : kMaxCapacity; }

 private:
  WireRate exact_rate_ = kMaxCapacity;
  WireBytes excess_size_;  // Delivered beyond `exact_rate_`, which is what a shaper's bucket would lack.
  WireBytes bucket_size_;
  Timestamp arrival_time_;  // Of the latest sample.
  Timestamp expiry_time_ = Timestamp::min();
  int slow_start_count_ = 0;  // Consecutive trains whose first sample took its time at `exact_rate_`.
  bool has_bucket_ = false;
};

}  // namespace vuora
