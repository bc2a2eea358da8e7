#pragma once

#include "capacity_estimator.h"
#include "core/base/token_bucket.h"
#include "limit_ramp.h"

namespace vuora::capacity_controller {

/// Decides when a flow next sends a train of padding.
class ProbeTimer {
 public:
  /// The pacing limit is renewed this long before it expires. That leaves time to repeat a lost probe, and comes after
  /// the regular probe has been answered.
  static constexpr Duration kRenewalLeadTime = 650ms;

  struct Path {
    const RateDecision& decision;
    const CapacityEstimator& estimator;
    const LimitRamp& ramp;
    WireRate delivery_rate;
    WireRate earlier_capacity;
    Duration round_trip{};
    Timestamp report_time;
    Timestamp limit_expiry_time;
    bool is_growing = false;  // The flow has just delivered more than its estimate.
    bool has_steady_slow_link = false;
  };

  explicit ProbeTimer(Timestamp now);

  void record_probe(const RateDecision& decision, Timestamp now);
  void record_measurement() { unanswered_count_ = 0; }
  /// Returns whether the last probe has had time to raise the capacity, and has not.
  [[nodiscard]] bool has_capacity_settled(const Path& path) const;
  [[nodiscard]] Timestamp compute_probe_time(const Path& path) const;

 private:
  [[nodiscard]] Timestamp compute_regular_time(const Path& path) const;

  Timestamp start_time_ = kNever;  // Of the last probe, as is the next member.
  WireRate capacity_;
  int unanswered_count_ = 0;
  /// Bounds the probes on a link whose measurements never agree.
  TokenBucket budget_;
  TokenBucket reserve_;
};

}  // namespace vuora::capacity_controller
