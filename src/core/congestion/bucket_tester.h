#pragma once

#include "core/base/units.h"

namespace vuora {

/// A link that no probe has saturated may be a shaper with tokens left. This schedules a train of padding that empties
/// its bucket before promise 3 bounds the bursts. Each session picks a random time, because the train needs the
/// uplink's whole rate.
class BucketTester {
 public:
  /// Plans a test that ends by `deadline` if the uplink has `line_rate`.
  void schedule_test(WireRate line_rate, Timestamp deadline, Timestamp now);
  [[nodiscard]] bool is_due(Timestamp now) const;
  /// Returns the size of the train.
  [[nodiscard]] WireBytes start_test(WireRate peak_rate, Timestamp now);
  /// Call when no train is in flight. Plans another test if this one was cancelled, or a slow uplink was too busy.
  void finish_test(Duration round_trip, Timestamp now);
  /// A fall of the peak rate cancels the train because it has found a limit, so that needs no repetition.
  void handle_fall() { missing_size_ = {}; }
  void add_covered_bytes(WireBytes size) { missing_size_ -= std::min(size, missing_size_); }

 private:
  WireBytes missing_size_;  // A test that ends before the reports have covered this much was cancelled.
  WireRate line_rate_;
  Timestamp deadline_;
  Timestamp due_time_ = kNever;
  Timestamp late_time_ = kNever;  // From which the train in flight has taken too long.
};

}  // namespace vuora
