#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// What the desktops', clients' and relays' own lateness means for a run.
class RigHealth {
 public:
  explicit RigHealth(const RunRecords& run);

  /// Returns whether the rig stood still in `interval` for at least `excess`, the time by which a limit was missed.
  [[nodiscard]] bool explains_failure(Interval interval, Duration excess) const;

  /// Returns why the run is invalid whatever its results, which is empty for a healthy rig.
  [[nodiscard]] const std::vector<std::string>& get_overloads() const { return overloads_; }
  [[nodiscard]] Duration get_max_lateness() const { return max_lateness_; }

 private:
  IntervalSet delays_;
  std::vector<std::string> overloads_;
  Duration max_lateness_{};
};

}  // namespace vuora
