#pragma once

#include <optional>

#include "core/congestion/delivery_report.h"

namespace vuora {

/// Measures the rate of a saturated link: one that delays consecutive samples, and releases them evenly and more slowly
/// than they were sent. Neither a token bucket nor an error of the base delay distorts that rate.
class SaturationMeter {
 public:
  struct Measurement {
    WireRate min_rate;  // The bounds differ by what jitter can explain.
    WireRate max_rate;
    Duration stretch{};  // By how much the arrivals took longer than the sends.
    int interval_count = 0;
  };

  /// `excess_delay` is the sample's one-way delay above the base delay.
  [[nodiscard]] std::optional<Measurement> add_sample(const DeliverySample& sample, Duration excess_delay,
                                                      Duration jitter);

 private:
  /// Consecutive intervals between arrivals that have one rate.
  struct Run {
    int interval_count = 0;
    WireBytes size;
    Duration arrival_duration{};
    Duration send_duration{};
  };

  Run run_;
  Timestamp send_time_;  // This and the next two describe the latest sample.
  Timestamp arrival_time_;
  bool is_delayed_ = false;
};

}  // namespace vuora
