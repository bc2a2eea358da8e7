#pragma once

#include "core/congestion/delay_estimator.h"

namespace vuora {

/// Finds the end of a dip that jitter hides from frames. A test is one continuous train at the pacing rate, divided
/// into steps that are long enough to measure through the jitter. It continues while each step proves a higher rate.
class RiseTester {
 public:
  /// Returns the rate that `report` proves by ending a step, or 0. `delays` must have seen `report`.
  /// With `tolerates_queue`, only a step that gains nothing ends the test.
  [[nodiscard]] WireRate add_report(const DeliveryReport& report, const DelayEstimator& delays, bool tolerates_queue,
                                    Timestamp now);
  /// Ends a test, and schedules the next one soon. Call when the rate has fallen, or may be too low.
  void schedule_test(Timestamp now);
  /// Starts a test that is due. Returns the size of the padding that continues the train, or 0.
  [[nodiscard]] WireBytes poll_train_size(WireRate proven_rate, const DelayEstimator& delays, Timestamp now);
  /// Does nothing unless is_testing.
  void stop_test(Timestamp now);

  [[nodiscard]] bool is_scheduled() const { return due_time_ != kNever; }
  [[nodiscard]] bool is_testing() const { return step_time_ != kNever; }
  /// Returns whether the link has delayed the latest test by more than jitter explains.
  [[nodiscard]] bool has_met_limit() const { return has_met_limit_; }

 private:
  void start_step(WireRate proven_rate, Timestamp now);

  std::optional<DeliverySample> first_sample_;  // Of the step. `step_size_` counts the later ones.
  WireBytes step_size_;
  WireRate proven_rate_;  // At the start of the step.
  Timestamp step_time_ = kNever;
  Timestamp fall_time_;
  Timestamp due_time_ = kNever;
  bool has_met_limit_ = false;
};

}  // namespace vuora
