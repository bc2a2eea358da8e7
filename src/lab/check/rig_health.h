#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// What the desktops', clients' and relays' own lateness, and the hosts' load, mean for a run.
class RigHealth {
 public:
  explicit RigHealth(const RunRecords& run);

  /// Returns whether the rig stood still or lacked CPU time in `interval` for at least `excess`, the time by which a
  /// limit was missed.
  [[nodiscard]] bool explains_failure(Interval interval, Duration excess) const;
  /// The same for a limit that a late rig cannot break, but a gateway that waits for a core can.
  [[nodiscard]] bool explains_gateway_failure(Interval interval, Duration excess) const;
  /// Returns whether the rig was overloaded or lacked CPU time for so long that the effects may appear at any time.
  [[nodiscard]] bool is_chronically_slow() const { return has_long_shortage_ || !overloads_.empty(); }

  /// Returns why the run is invalid whatever its results, which is empty for a healthy rig.
  [[nodiscard]] const std::vector<std::string>& get_overloads() const { return overloads_; }
  [[nodiscard]] Duration get_max_lateness() const { return max_lateness_; }

 private:
  IntervalSet delays_;
  IntervalSet cpu_shortages_;
  bool has_long_shortage_;
  std::vector<std::string> overloads_;
  Duration max_lateness_{};
};

}  // namespace vuora
