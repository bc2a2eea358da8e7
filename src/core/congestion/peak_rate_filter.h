#pragma once

#include "core/congestion/delay_estimator.h"
#include "core/congestion/serialization_meter.h"

namespace vuora {

/// Estimates the rate at which the link delivers one train. Each segment of a train bounds that rate from below, and
/// from above if the link stretched it. The estimate moves only when consecutive segments contradict it.
class PeakRateFilter {
 public:
  /// `delays` must have seen `report`.
  void add_report(const DeliveryReport& report, const DelayEstimator& delays);
  void set_rate(WireRate rate) { rate_ = std::clamp(rate, kMinCapacity, kMaxCapacity); }
  /// A datagram that passes at `rate` or faster may have passed a token bucket.
  void set_min_line_rate(WireRate rate) { min_line_rate_ = rate; }

  /// Returns what the link may pass in no time at the start of a train.
  [[nodiscard]] WireBytes get_bucket_size() const;
  [[nodiscard]] WireRate get_rate() const { return rate_; }
  /// Returns whether the latest segments contradict the estimate, but are too few to move it.
  [[nodiscard]] bool is_rise_pending() const;
  [[nodiscard]] bool is_fall_pending() const { return evidence_.segment_count > 0 && !evidence_.is_increase; }
  /// Returns the upper bound of the latest segment of several samples, or kMaxCapacity.
  [[nodiscard]] WireRate get_upper_bound() const { return std::max(upper_bound_, rate_); }
  /// Returns whether the delays of single datagrams confirm the rate, which other traffic cannot cause.
  [[nodiscard]] bool is_rate_serialized() const { return serialization_.agrees_with(rate_); }
  /// Returns whether the latest change came from long segments of equal rate, as only an unshared link gives.
  [[nodiscard]] bool is_exact() const { return is_exact_; }
  /// Returns when the latest train left whose first sample did not confirm the estimate.
  [[nodiscard]] Timestamp get_doubt_time() const { return doubt_time_; }
  /// Returns when the latest train left that would have shown any fall of the capacity.
  [[nodiscard]] Timestamp get_verification_time() const { return verification_time_; }
  /// Returns when the latest train that was long enough to be a measurement left.
  [[nodiscard]] Timestamp get_measurement_time() const { return measurement_time_; }
  /// Returns whether recent trains have ended with almost none of the delay that the estimate predicts. The link is
  /// then faster, or has a bucket that these trains are too short to empty.
  [[nodiscard]] bool are_trains_undelayed() const { return 4 * mean_end_delay_ < mean_expected_end_delay_; }

 private:
  struct Segment {
    WireBytes size;  // This and the durations omit the intervals in which a datagram was lost.
    Duration arrival_duration{};
    Duration send_duration{};
    Duration expected_duration{};  // On a link of the estimated rate.
    Duration start_delay{};        // The excess delay of the sample before it.
    WireRate lower_bound;
    WireRate min_rate;  // These two bound the rate that explains every interval between two arrivals.
    WireRate max_rate = kMaxCapacity;
    int interval_count = 0;
    int part_count = 1;  // Losses divide the segment, and each part has its own timing error.
  };

  /// Decaying sums over the latest intervals of a train.
  struct Spacing {
    WireBytes size;
    Duration arrival_duration{};
    Duration send_duration{};
  };

  /// Consecutive segments that contradict the estimate in one direction.
  struct Evidence {
    int segment_count = 0;
    Duration duration{};
    WireRate rate;                      // The nearest to the estimate that all of the segments permit.
    WireRate max_arrival_rate;          // This and the next are those of a fall.
    WireRate min_bound = kMaxCapacity;  // The lowest upper bound of the rate.
    bool is_increase = false;
    WireBytes size;  // This and the next describe the latest segment.
    Timestamp send_time;
  };

  void add_sample(const DeliverySample& sample, const DelayEstimator& delays);
  void judge_first_sample(const DeliverySample& sample, Duration excess_delay, Duration timing_error);
  void record_train_end(const DeliverySample& sample, const DelayEstimator& delays);
  void finish_segment(const DelayEstimator& delays);
  void update_spacing(const DeliverySample& sample, const DeliverySample& previous);
  /// Returns the rate that `segment` proves by its spacing. `has_waited` is whether the link delayed the sample before
  /// it.
  [[nodiscard]] WireRate compute_paced_rate(const Segment& segment, bool has_waited, Duration margin) const;
  void add_evidence(WireRate rate, const Segment& segment);

  WireRate rate_ = kInitialCapacity;
  WireRate min_line_rate_ = kMaxCapacity;
  WireRate upper_bound_ = kMaxCapacity;
  std::optional<DeliverySample> previous_;
  Timestamp bound_start_time_;  // Of the part of the train over which the lower bound is taken.
  WireBytes bound_start_size_;
  WireBytes train_size_;
  Timestamp expected_finish_time_;
  Timestamp measurement_time_ = Timestamp::min();
  Timestamp doubt_time_ = Timestamp::min();
  Timestamp verification_time_ = Timestamp::min();
  Duration excess_delay_{};    // Of the latest sample.
  Duration mean_end_delay_{};  // Of the last samples of recent trains, without the mean jitter.
  Duration mean_expected_end_delay_{};
  Segment segment_;
  Spacing spacing_;
  Evidence evidence_;
  SerializationMeter serialization_;
  int slow_start_count_ = 0;  // Of the trains since the latest whose first sample may have passed a bucket.
  bool is_exact_ = false;
};

}  // namespace vuora
