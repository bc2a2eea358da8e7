#pragma once

#include "backlog_controller.h"
#include "capacity_estimator.h"
#include "capacity_prover.h"
#include "limit_ramp.h"
#include "pacing_limiter.h"
#include "probe_timer.h"
#include "rate_meter.h"
#include "share_limiter.h"
#include "volatility_meter.h"

namespace vuora::capacity_controller {

/// The default controller. Train dispersion gives the capacity, which sets the pacing rate. Queue delay sets how much
/// of the capacity the session should use.
class DispersionController final : public CongestionController {
 public:
  explicit DispersionController(Timestamp now) : probes_(now) {}

  void activate_path(const PathEstimate& carried, Timestamp now) override;
  void set_keyframe_rate(WireRate rate) override { keyframe_rate_ = rate; }
  void handle_expiry(Timestamp now) override;
  void handle_report(const DeliveryReport& report, Timestamp now) override;
  void handle_feedback_timeout(Duration excess_delay) override;
  void handle_probe_started(Timestamp now) override;
  [[nodiscard]] const RateDecision& get_decision() const override { return decision_; }

 private:
  /// Permits the rate that the session needs to resume, although its proof may have expired in the outage. A link that
  /// has fallen below that rate breaks promise 5 whatever the gateway does.
  void add_resume_limit(Timestamp now);
  void update_ramp(Timestamp now);
  void apply_trains(const DeliveryReport& report, Timestamp now);
  /// Returns the highest bound of the report.
  WireRate apply_bounds(const DeliveryReport& report, Timestamp now);
  /// Returns whether the flow saturates its link, so that `backlog_` sets the estimate and the pacing gain.
  bool apply_backlog(const DeliveryReport& report, WireRate previous_capacity, WireRate peak_rate, Timestamp now);
  void update_rates(Duration queue_growth);
  [[nodiscard]] double compute_pacing_gain() const;
  /// Returns the least capacity on which promise 5 covers the session.
  [[nodiscard]] WireRate get_resume_rate() const;
  /// Returns whether the pacing limit is far below the estimate.
  [[nodiscard]] bool is_limit_stale() const;
  /// Returns whether the delay has been raised for longer than jitter explains.
  [[nodiscard]] bool has_lasting_queue(Timestamp now) const;
  /// Returns whether the flow has a slow link to itself whose capacity rarely changes.
  [[nodiscard]] bool has_steady_slow_link() const;
  [[nodiscard]] ProbeTimer::Path describe_path() const;
  /// Returns the longest-lived limit that permits most of the current pacing rate.
  [[nodiscard]] PacingLimit find_renewed_limit() const;

  RateDecision decision_;
  QueueDelayTracker delays_;
  CapacityEstimator estimator_;
  CapacityProver prover_;
  PacingLimiter limiter_;
  LimitRamp ramp_;
  RateMeter delivery_rate_{200ms};
  ShareLimiter share_;
  WindowedExtremum<WireRate, std::greater<>> earlier_capacity_{20s};
  VolatilityMeter volatility_;
  WireRate keyframe_rate_;
  WireRate previous_limit_;  // At the last update of the ramp.
  Duration round_trip_{};
  Timestamp standing_queue_time_ = Timestamp::min();
  Timestamp report_time_ = Timestamp::min();
  Timestamp short_queue_time_ = Timestamp::min();
  Timestamp decrease_time_ = Timestamp::min();
  Timestamp growth_end_time_ = Timestamp::min();
  Timestamp slow_start_end_time_ = Timestamp::min();
  ProbeTimer probes_;
  BacklogController backlog_;
};

}  // namespace vuora::capacity_controller
