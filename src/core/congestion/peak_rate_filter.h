#pragma once

#include "core/congestion/delay_estimator.h"

namespace vuora {

/// Estimates the rate at which the link delivers one train. Each segment of a train bounds that rate from below, and
/// from above if the link stretched it. The estimate moves only when consecutive segments contradict it.
class PeakRateFilter {
 public:
  /// `delays` must have seen `report`.
  void add_report(const DeliveryReport& report, const DelayEstimator& delays);
  void set_rate(WireRate rate) { rate_ = std::clamp(rate, kMinCapacity, kMaxCapacity); }

  [[nodiscard]] WireRate get_rate() const { return rate_; }
  /// Returns whether the latest segments were slower than the estimate, but are too few to lower it.
  [[nodiscard]] bool is_decrease_pending() const { return evidence_.segment_count > 0 && evidence_.rate < rate_; }
  /// Returns the upper bound of the latest segment of several samples, or kMaxCapacity.
  [[nodiscard]] WireRate get_upper_bound() const { return std::max(upper_bound_, rate_); }

 private:
  struct Segment {
    WireBytes size;  // This and the durations omit the intervals in which a datagram was lost.
    Duration arrival_duration{};
    Duration send_duration{};
    Duration expected_duration{};  // On a link of the estimated rate.
    WireRate lower_bound;
  };

  /// Consecutive segments that contradict the estimate in one direction.
  struct Evidence {
    int segment_count = 0;
    Duration duration{};
    WireRate rate;  // The nearest to the estimate.
  };

  void add_sample(const DeliverySample& sample, const DelayEstimator& delays, Duration timing_error);
  void finish_segment(Duration timing_error);
  void add_evidence(WireRate rate, Duration duration);

  WireRate rate_ = kInitialCapacity;
  WireRate upper_bound_ = kMaxCapacity;
  std::optional<DeliverySample> previous_;
  Timestamp train_start_time_;
  WireBytes train_size_;
  Timestamp expected_finish_time_;
  Segment segment_;
  Evidence evidence_;
};

}  // namespace vuora
