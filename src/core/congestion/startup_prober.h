#pragma once

#include <boost/container/static_vector.hpp>

#include "core/congestion/delay_estimator.h"

namespace vuora {

/// Sizes the trains of padding that measure a new path. Each is longer than the one before, until one is conclusive.
class StartupProber {
 public:
  /// Returns the size of the first train.
  [[nodiscard]] WireBytes start_probing();
  void add_samples(std::span<const DeliverySample> samples, const DelayEstimator& delays);
  /// Returns the size of the next train, or 0 if the proven rate is final.
  [[nodiscard]] WireBytes finish_train(const DelayEstimator& delays);
  /// Returns the highest rate at which the link has carried a whole train; 0 before the first.
  [[nodiscard]] WireRate get_proven_rate() const { return proven_rate_; }

  /// Returns the highest rate at which the link has carried one burst or train.
  [[nodiscard]] WireRate get_line_rate() const { return std::max(line_rate_, proven_rate_); }

 private:
  /// Four trains reach the largest size. The others replace those whose reports were lost or reordered.
  static constexpr std::size_t kMaxTrainCount = 10;

  /// What has arrived of a train.
  struct Train {
    int sample_count = 0;
    bool has_loss = false;
    bool may_have_passed_bucket = false;
    WireBytes size;
    Timestamp send_time;
    Timestamp last_send_time;
    Timestamp arrival_time;
    WireBytes first_size;  // Up to the first sample that the link has spaced.
    Timestamp first_arrival_time;
  };

  /// `interval` is the time since the arrival of the train's previous sample.
  void match_interval(WireBytes size, Duration interval, Duration jitter);

  WireBytes train_size_;
  WireRate proven_rate_;
  WireRate line_rate_;
  WireRate interval_rate_;           // The highest between two arrivals.
  int matching_interval_count_ = 0;  // That had this rate.
  boost::container::static_vector<Train, kMaxTrainCount> trains_;
};

}  // namespace vuora
