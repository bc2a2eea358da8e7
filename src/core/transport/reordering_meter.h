#pragma once

#include <algorithm>
#include <functional>

#include "core/congestion/windowed_extremum.h"

namespace vuora {

/// Measures how often, and by how much, datagrams arrive after ones that were sent later.
class ReorderingMeter {
 public:
  void add_ordered_arrival() { update_fraction(0); }

  void add_late_arrival(Duration lateness, Timestamp now) {
    update_fraction(1);
    max_lateness_.add_sample(lateness, now);
  }

  /// Rarer reordering leaves enough exact arrival times to measure the link; see journal/hard-links.md.
  [[nodiscard]] bool is_frequent() const { return late_fraction_ > kMinFrequentFraction; }
  /// Covers the latest one to two seconds that had a late arrival.
  [[nodiscard]] Duration get_max_lateness() const { return max_lateness_.get_value(); }

 private:
  static constexpr int kAveragedArrivalCount = 128;
  static constexpr double kMinFrequentFraction = 0.1;

  void update_fraction(double sample) {
    arrival_count_ = std::min(arrival_count_ + 1, kAveragedArrivalCount);
    late_fraction_ += (sample - late_fraction_) / arrival_count_;
  }

  int arrival_count_ = kAveragedArrivalCount / 5;  // As many ordered ones, so that it takes three late arrivals.
  double late_fraction_ = 0;
  WindowedExtremum<Duration, std::greater<>> max_lateness_{1s};
};

}  // namespace vuora
