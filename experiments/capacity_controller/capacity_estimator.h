#pragma once

#include <optional>

#include "queue_delay_tracker.h"

namespace vuora::capacity_controller {

/// Estimates a link's capacity from the arrival times of trains. A train leaves faster than the estimate, so its
/// arrival rate can raise the estimate as well as lower it. Only several consecutive trains that agree move it.
class CapacityEstimator {
 public:
  void set_capacity(WireRate capacity) { capacity_ = std::clamp(capacity, kMinCapacity, kMaxCapacity); }
  /// Takes the previous gateway's measurement, which one train does not raise as it does the initial guess.
  void carry_capacity(WireRate capacity);
  /// Takes a rate that the link has carried.
  void replace_capacity(WireRate capacity);
  void add_report(const DeliveryReport& report, const BaseDelay& base, Timestamp now);
  /// Call while delay is above its recent minimum. A host that is catching up delivers trains faster than the link.
  void discard_unproven_increase() { dispersion_increase_ = {}; }
  void set_jitter_frozen(bool is_frozen) { is_jitter_frozen_ = is_frozen; }

  [[nodiscard]] WireRate get_capacity() const { return capacity_; }
  /// Returns whether a recent train was long, so that the pacer and not the encoder sets the flow's rate.
  [[nodiscard]] bool is_backlogged() const { return last_sample_.send_time < backlog_end_time_; }
  /// Returns the mean random delay, from the first arrivals of consecutive trains.
  [[nodiscard]] Duration get_jitter() const { return jitter_; }
  /// Returns that mean plus an allowance, which shrinks with the number of its samples.
  [[nodiscard]] Duration get_max_jitter() const;
  [[nodiscard]] bool is_jitter_measured() const { return jitter_sample_count_ >= kMinJitterSampleCount; }
  [[nodiscard]] bool is_measured() const { return is_measured_; }
  /// Returns the highest capacity that the latest dispersed train permits.
  [[nodiscard]] WireRate get_upper_bound() const { return upper_bound_; }
  /// Returns when a train that was long enough to measure the link last ended, unless it was stalled.
  [[nodiscard]] Timestamp get_measurement_time() const { return measurement_time_; }
  /// Returns when a train last ended that bounds the capacity, even if jitter keeps it from measuring the link.
  [[nodiscard]] Timestamp get_large_train_time() const { return large_train_time_; }
  /// Returns whether the latest trains proved a higher capacity, but are too few to move the estimate.
  [[nodiscard]] bool is_increase_pending() const;
  /// Returns how many consecutive measurements have agreed with the estimate.
  [[nodiscard]] std::int64_t get_agreement_count() const { return agreement_count_; }

 private:
  /// Shorter streaks move the estimate until this many measurements are in.
  static constexpr int kStartupMeasurementCount = 2;
  /// The mean of this many samples is within about a fifth of the true jitter.
  static constexpr int kMinJitterSampleCount = 16;

  struct Train {
    DeliverySample first;
    WireBytes size;
    Timestamp last_arrival_time;
    Duration longest_gap{};    // Between two arrivals.
    Duration idle_duration{};  // In which the link had nothing of the train to transmit.
    WireBytes largest_sample_size;
  };

  struct Measurement {
    WireBytes size;
    Duration span{};          // From the first arrival to the last.
    WireRate proven_rate;     // From the first send to the last arrival. Delay anywhere can only lower it.
    WireRate min_dispersion;  // The arrival rate over `span`, at either end of the timing tolerance.
    WireRate max_dispersion = kMaxCapacity;
  };

  /// Consecutive measurements on one side of the estimate.
  struct Streak {
    int count = 0;
    Duration span{};
    WireRate nearest_rate;

    void extend_above(WireRate rate, WireRate estimate);
    void extend_below(const Measurement& measurement, WireRate estimate);
  };

  /// The train behind the latest increase.
  struct Proof {
    Train train;
    Duration jitter{};
    WireRate min_capacity;
  };

  /// Returns the span of the extended train.
  static Duration extend_train(std::optional<Train>& train, const DeliverySample& sample, Duration idle_duration);
  /// Returns for how long the link had transmitted the previous sample before `sample` reached it.
  [[nodiscard]] Duration compute_idle_duration(const DeliverySample& sample, const BaseDelay& base) const;
  void update_jitter(const DeliverySample& sample);
  void extend_long_train(const DeliverySample& sample, Duration idle_duration, const BaseDelay& base);
  [[nodiscard]] Measurement measure_train(const Train& train, const BaseDelay& base, Duration jitter) const;
  /// Returns whether pauses explain the train's span. A slow link spaces datagrams evenly.
  [[nodiscard]] static bool is_stalled(const Train& train, const Measurement& measurement);
  void finish_train(const BaseDelay& base, Timestamp now);
  void apply_measurement(const Train& train, const Measurement& measurement);
  void revise_proof(const BaseDelay& base, Timestamp now);
  void accept_streak(const Streak& streak);

  WireRate capacity_ = kInitialCapacity;
  std::optional<Train> train_;
  std::optional<Train> long_train_;
  std::optional<Proof> proof_;
  Timestamp revision_end_time_ = kNever;
  Duration jitter_{};
  int jitter_sample_count_ = 0;
  DeliverySample last_sample_;
  std::optional<DeliverySample> last_train_start_;
  Timestamp backlog_end_time_ = Timestamp::min();
  Streak proven_increase_;
  Streak dispersion_increase_;
  Streak decrease_;
  Streak sustained_decrease_;  // Counts short trains too.
  bool is_measured_ = false;
  bool has_overflowed_ = false;  // Before the first measurement.
  bool is_jitter_frozen_ = false;
  bool is_carried_ = false;
  WireRate upper_bound_ = kMaxCapacity;
  std::int64_t measurement_count_ = 0;
  std::int64_t agreement_count_ = 0;
  Timestamp large_train_time_ = Timestamp::min();
  Timestamp measurement_time_ = Timestamp::min();
};

}  // namespace vuora::capacity_controller
