#pragma once

#include "core/congestion/windowed_extremum.h"

namespace vuora {

/// Smooths round-trip samples as in RFC 9002, section 5.
class RoundTripEstimator {
 public:
  void add_sample(Duration sample, Timestamp now) {
    minimum_.add_sample(sample, now);
    variation_ = has_sample_ ? (3 * variation_ + std::chrono::abs(smoothed_ - sample)) / 4 : sample / 4;
    smoothed_ = has_sample_ ? (7 * smoothed_ + sample) / 8 : sample;
    has_sample_ = true;
  }

  void reset_minimum(Duration minimum, Timestamp now) { minimum_.reset_value(std::max(minimum, get_minimum()), now); }

  [[nodiscard]] Duration get_minimum() const { return has_sample_ ? minimum_.get_value() : kInitialRoundTrip; }
  [[nodiscard]] Duration get_smoothed() const { return smoothed_; }
  /// Returns a time that few round trips exceed.
  [[nodiscard]] Duration get_upper_bound() const { return smoothed_ + std::max(4 * variation_, kTimerSlack); }

 private:
  static constexpr Duration kInitialRoundTrip = 40ms;
  static constexpr Duration kTimerSlack = 3ms;

  WindowedExtremum<Duration> minimum_{10s};
  Duration smoothed_ = kInitialRoundTrip;
  Duration variation_ = kInitialRoundTrip / 2;
  bool has_sample_ = false;
};

}  // namespace vuora
