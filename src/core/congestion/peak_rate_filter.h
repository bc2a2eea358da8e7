#pragma once

#include "core/congestion/delay_estimator.h"
#include "core/congestion/shaper_detector.h"

namespace vuora {

/// Estimates the rate at which the link delivers one train. Each segment of a train bounds that rate from below, and
/// from above if the link stretched it. The estimate moves only when consecutive segments contradict it.
class PeakRateFilter {
 public:
  /// `delays` must have seen `report`.
  void add_report(const DeliveryReport& report, const DelayEstimator& delays);
  void set_rate(WireRate rate) { rate_ = std::clamp(rate, kMinCapacity, shaper_.get_trial_rate()); }
  void set_shaper_rate(WireRate rate, Timestamp now) { shaper_.set_rate(rate, now); }

  [[nodiscard]] WireRate get_rate() const { return rate_; }
  /// Returns whether the latest segments contradict the estimate, but are too few to move it.
  [[nodiscard]] bool is_change_pending() const { return evidence_.segment_count > 0; }
  /// Returns the upper bound of the latest segment of several samples, or kMaxCapacity.
  [[nodiscard]] WireRate get_upper_bound() const { return std::max(upper_bound_, rate_); }
  /// Returns whether the latest change came from long segments of equal rate, as only an unshared link gives.
  [[nodiscard]] bool is_exact() const { return is_exact_; }
  /// Returns whether the latest train's first sample arrived later than the estimate explains.
  [[nodiscard]] bool is_train_late() const { return is_train_late_; }
  /// Returns when the latest train that was long enough to be a measurement left.
  [[nodiscard]] Timestamp get_measurement_time() const { return measurement_time_; }
  /// See ShaperDetector::get_rate.
  [[nodiscard]] WireRate get_shaper_rate() const { return shaper_.get_rate(); }

 private:
  struct Segment {
    WireBytes size;  // This and the durations omit the intervals in which a datagram was lost.
    Duration arrival_duration{};
    Duration send_duration{};
    Duration expected_duration{};  // On a link of the estimated rate.
    WireRate lower_bound;
    WireRate min_rate = kMaxCapacity;  // Of an interval between two arrivals.
    WireRate max_rate;
    int interval_count = 0;
    int part_count = 1;  // Losses divide the segment, and each part has its own timing error.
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
  Timestamp bound_start_time_;  // Of the part of the train over which the lower bound is taken.
  WireBytes bound_start_size_;
  WireBytes train_size_;
  Timestamp expected_finish_time_;
  Timestamp measurement_time_ = Timestamp::min();
  Duration excess_delay_{};  // Of the latest sample.
  Segment segment_;
  Evidence evidence_;
  ShaperDetector shaper_;
  bool is_train_late_ = false;
  bool is_exact_ = false;
};

}  // namespace vuora
