#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace vuora {

/// Limits a sender to `rate × (t + depth)` in any interval `t`, plus any overdraft that the caller charges.
/// The balance is kept as time, so it scales with the rate when the rate changes.
class TokenBucket {
 public:
  /// Starts full. `rate` must be positive.
  TokenBucket(WireRate rate, Duration depth, Timestamp now) : rate_(rate), depth_(depth), empty_time_(now - depth) {}

  void set_rate(WireRate rate) { rate_ = rate; }
  [[nodiscard]] WireRate get_rate() const { return rate_; }

  /// Returns the balance at `now`, which is negative after an overdraft.
  [[nodiscard]] WireBytes get_balance(Timestamp now) const { return rate_ * std::min(now - empty_time_, depth_); }

  /// Returns when the balance reaches zero.
  [[nodiscard]] Timestamp get_ready_time() const { return empty_time_; }
  /// Returns when the balance reaches `size`, or when the bucket is full if it cannot hold `size`.
  [[nodiscard]] Timestamp get_ready_time(WireBytes size) const { return empty_time_ + std::min(size / rate_, depth_); }

  /// Rounds the transmission time up, which keeps the sender at or below the rate.
  void charge_bytes(WireBytes size, Timestamp now) {
    empty_time_ = std::max(empty_time_, now - depth_) + size / rate_ + 1ns;
  }

 private:
  WireRate rate_;
  Duration depth_;
  Timestamp empty_time_;  // The time at which the balance is zero.
};

}  // namespace vuora
