#pragma once

#include "core/congestion/delivery_report.h"

namespace vuora {

/// Recognizes a token-bucket shaper: a link that passes the start of a train at a far higher rate than the evenly
/// spaced rest. What passes at once proves no higher rate until it exceeds what the bucket can explain.
class ShaperDetector {
 public:
  /// Of the rates that exceed the shaper's. It stays under promise 3's 1.25.
  static constexpr double kMaxGain = 1.19;
  /// A datagram that takes no longer has met no measurable rate limit.
  static constexpr Duration kMaxInstantDelay = 100us;
  /// The transmission of a smaller sample is too short to time on any link.
  static constexpr WireBytes kMinTimedSize{500};

  /// `excess_delay` is the sample's one-way delay above the base delay.
  void add_sample(const DeliverySample& sample, bool starts_train, Duration excess_delay);
  /// Starts from the rate that another gateway measured.
  void set_rate(WireRate rate, Timestamp now);

  /// Returns the shaper's rate, or kMaxCapacity if there is no sign of one.
  [[nodiscard]] WireRate get_rate() const { return rate_; }
  /// Returns the rate to use. It exceeds the shaper's while the bucket lasts, because only then can a rise show.
  [[nodiscard]] WireRate get_trial_rate() const { return std::min(rate_ * trial_gain_, kMaxCapacity); }

 private:
  /// Consecutive samples that left the link's queue at one rate.
  struct EvenRun {
    int sample_count = 0;
    WireBytes size;
    Duration duration{};
  };

  /// What has arrived of the latest train.
  struct Train {
    Timestamp send_time;
    WireBytes size;
    Duration duration{};
    WireRate max_rate;  // Of its fastest burst.
  };

  void extend_run(const DeliverySample& sample, Duration interval);

  WireRate rate_ = kMaxCapacity;
  WireBytes excess_size_;  // Delivered beyond `rate_`, which is what the bucket would lack.
  WireBytes bucket_size_;
  Train train_;
  int slow_start_count_ = 0;
  EvenRun run_;
  Timestamp arrival_time_;       // Of the latest sample.
  Timestamp confirmation_time_;  // When the bucket was last empty.
  double trial_gain_ = 1;
};

}  // namespace vuora
