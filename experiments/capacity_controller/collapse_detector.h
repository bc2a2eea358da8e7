#pragma once

#include <vector>

#include "congestion_controller.h"

namespace vuora::capacity_controller {

/// Measures a steep fall of the capacity from the first arrivals after it. Each millisecond that a fall to a fifth goes
/// unnoticed adds four to the link's queue.
class CollapseDetector {
 public:
  /// Takes samples that waited in the link's queue. `capacity` is the estimate before them.
  void add_samples(std::span<const DeliverySample> samples, WireRate capacity);
  void clear_samples() { arrivals_.clear(); }

  /// Returns the arrival rate of the newest samples if that is far below their sending rate, or else kMaxCapacity.
  [[nodiscard]] WireRate compute_upper_bound() const;
  /// Returns the mean difference between the gap before an arrival and its transmission time.
  [[nodiscard]] Duration get_gap_error() const { return gap_error_; }

 private:
  struct Arrival {
    Timestamp send_time;
    Timestamp time;
    WireBytes total_size;
  };

  std::vector<Arrival> arrivals_;
  Duration gap_error_ = 500us;
};

}  // namespace vuora::capacity_controller
