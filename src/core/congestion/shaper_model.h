#pragma once

#include <utility>

#include "core/congestion/delay_estimator.h"
#include "core/congestion/delivery_envelope.h"
#include "core/congestion/saturation_meter.h"

namespace vuora {

/// Models a token-bucket shaper: a link that passes the start of a train at the rate of the line in front of it, and
/// the rest at its own rate. What passes early proves no higher rate until it exceeds the tokens that the bucket can
/// hold.
class ShaperModel {
 public:
  /// Starts from what another gateway measured.
  void set_shaper(WireRate rate, WireBytes bucket_size, Timestamp now);
  /// A link that is saturated at `rate` or more is the line in front of a shaper, and not a shaper.
  void set_min_line_rate(WireRate rate) { min_line_rate_ = rate; }
  /// `delays` must have seen `sample`. A fall of the rate to under `max_shaper_rate` is taken for an empty bucket at
  /// once. Any other fall is only if a later burst passes at the line's rate.
  void add_sample(const DeliverySample& sample, const DelayEstimator& delays, WireRate max_shaper_rate);
  /// Returns the size of a train that verifies the rate, or 0. The link must be shaped.
  [[nodiscard]] WireBytes poll_train_size(Duration round_trip, Timestamp now);
  /// Call while the link is known to delay the start of every train.
  void forget_suspected_bucket() {
    if (!is_shaped_ && bucket_size_ > WireBytes{}) forget_bucket();
  }
  /// Call while padding keeps the supposed bucket from refilling. A link that then exceeds it is not that shaper.
  void forget_exceeded_bucket() {
    if (std::exchange(is_rise_suspected_, false)) forget_bucket();
  }
  /// Returns true once after the rate has recently risen by an unknown factor, and then forgets the shaper.
  [[nodiscard]] bool poll_rate_rise();

  [[nodiscard]] bool is_shaped() const { return is_shaped_; }
  [[nodiscard]] WireBytes get_bucket_size() const { return bucket_size_; }
  /// Returns the shaper's rate, or kMaxCapacity if the link is not shaped.
  [[nodiscard]] WireRate get_rate() const { return is_shaped() ? rate_ : kMaxCapacity; }
  /// Returns the highest rate at which the link has been saturated, or 0.
  [[nodiscard]] WireRate get_saturated_rate() const { return saturated_rate_; }
  /// Returns when the link was last saturated at its present rate.
  [[nodiscard]] Timestamp get_measurement_time() const { return measurement_time_; }
  /// Returns the rate to fill. It exceeds the shaper's while the bucket lasts, because only then can a rise show.
  [[nodiscard]] WireRate compute_trial_rate() const;

 private:
  /// Counts the bytes that were delivered from `start_time` on.
  struct Window {
    Timestamp start_time = kNever;
    WireBytes size;
    bool starts_empty = false;  // The bucket was empty at `start_time`, so its size does not matter.

    /// Returns the tokens that these bytes have taken from a bucket that refills at `rate`.
    [[nodiscard]] WireBytes compute_excess(WireRate rate, Timestamp end_time) const {
      return size - rate * (end_time - std::min(start_time, end_time));
    }
  };

  void update_line_run(const DeliverySample& sample, Duration jitter);
  void charge_tokens(const DeliverySample& sample, Duration excess_delay, Duration timing_error);
  /// `idle_time` is the time for which the link had nothing to send before `sample`.
  void classify_burst(const DeliverySample& sample, Duration excess_delay, Duration idle_time,
                      const DelayEstimator& delays);
  void detect_bucket(const SaturationMeter::Measurement& measurement, WireRate max_shaper_rate,
                     const DelayEstimator& delays);
  void update_rate(const SaturationMeter::Measurement& measurement, Duration timing_error);
  void update_bucket_size(const SaturationMeter::Measurement& measurement);
  void accept_measurement(const SaturationMeter::Measurement& measurement);
  void raise_rate();
  void forget_bucket();

  SaturationMeter meter_;
  DeliveryEnvelope envelope_;  // Since the rate last changed.
  WireRate rate_ = kMaxCapacity;
  WireRate measured_rate_;  // The upper bound of the latest measurement.
  WireRate highest_rate_;   // Since the bucket was found. A lower rate may be that of another bottleneck.
  WireRate saturated_rate_;
  WireRate min_line_rate_ = kMaxCapacity;
  WireBytes bucket_size_;      // Only suspected unless `is_shaped_`.
  WireBytes unverified_size_;  // Of the frames since the latest verification.
  Window used_tokens_;
  Window line_run_;                              // The latest samples that together passed at the line's rate.
  Timestamp departure_time_;                     // Of the latest sample from the link.
  Timestamp suspicion_time_ = Timestamp::min();  // When the bucket was first suspected.
  Timestamp empty_time_;                         // When a sample last waited for tokens.
  Timestamp measurement_time_ = Timestamp::min();
  Timestamp verification_time_ = Timestamp::min();
  Duration first_delay_{};       // Beyond the jitter, of the latest sample that waited behind none of this flow.
  double slow_start_count_ = 0;  // Of the consecutive bursts that the link delayed although it had been idle.
  bool is_shaped_ = false;
  bool was_unshaped_ = false;       // The link has been saturated without passing anything early.
  bool may_share_bucket_ = false;   // The link has been saturated while other traffic used it.
  bool is_rise_suspected_ = false;  // The link has delivered more than the latest measurement explains.
  bool is_rise_test_due_ = false;
  bool has_risen_ = false;
};

}  // namespace vuora
