#pragma once

#include "core/congestion/backlog_regulator.h"
#include "core/congestion/congestion_controller.h"
#include "core/congestion/loss_classifier.h"
#include "core/congestion/peak_rate_controller.h"
#include "core/congestion/rate_meter.h"
#include "core/congestion/share_limiter.h"

namespace vuora {

/// Decides the wire budget of one path, and how it is spent. The budget is the lower of two rates. The peak rate
/// follows the link within a few frames. The share limit falls on other traffic's queue and on congestion loss, and
/// otherwise grows, so the flows behind a shared or policed link converge to equal limits.
class RateController final : public CongestionController {
 public:
  RateController();

  ProbeRequest activate_path(const PathEstimate& carried, Timestamp now) override;
  ProbeRequest handle_report(const DeliveryReport& report, Timestamp now) override;
  void handle_feedback_timeout(Duration excess_delay) override;
  void forget_congestion() override;
  void handle_failed_recovery(WireRate uplink_share, Timestamp now) override;
  void spread_recovery_frame(WireBytes size, Duration duration, Timestamp now) override;
  void set_uplink_rate(WireRate rate) override { peak_.set_uplink_rate(rate); }
  void set_network_queue(const std::optional<QueueReport>& report) override { network_queue_ = report; }
  void set_unresponsive(bool is_unresponsive) override;
  [[nodiscard]] const RateDecision& get_decision() const override { return decision_; }

 private:
  void apply_peak_rate(WireRate previous_rate, Timestamp now);
  void apply_holds(const DeliverySample& sample);
  [[nodiscard]] bool has_foreign_queue() const;
  [[nodiscard]] WireBytes continue_probing(const DeliveryReport& report, Timestamp now);
  [[nodiscard]] ProbeRequest update_share_limit(const DeliveryReport& report, Timestamp now);
  void update_decision(Duration queue_delay);
  void update_rates(Duration queue_delay);

  [[nodiscard]] bool is_regulated() const { return is_unresponsive_ && !backlog_.is_competing(); }
  [[nodiscard]] bool is_competing() const { return share_.get_state() == ShareLimiter::State::competing; }
  [[nodiscard]] bool is_link_shared() const;
  [[nodiscard]] BudgetStatus get_budget_status() const;
  [[nodiscard]] LinkObservation observe_link(Timestamp now) const;
  [[nodiscard]] WireRate compute_budget(Duration excess_delay) const;
  [[nodiscard]] WireRate compute_content_rate(Duration excess_delay) const;

  RateDecision decision_;
  bool is_active_ = false;  // A standby path carries only messages.
  bool is_unresponsive_ = false;
  bool has_probed_long_queue_ = false;
  bool has_joined_queue_ = false;     // The probes have waited in `network_queue_`.
  bool has_capacity_fallen_ = false;  // The peak rate is far below its maximum, and other flows did not cause that.
  double volatility_ = 0;
  Timestamp report_time_;
  WireRate spread_rate_;  // Limits the pacing rate until `spread_end_time_`.
  Timestamp spread_end_time_ = Timestamp::min();
  double excess_probe_loss_count_ = 0;  // Beyond what random loss explains.
  std::optional<QueueReport> network_queue_;
  RateMeter delivery_rate_;
  WindowedExtremum<Duration> standing_delay_;
  DelayEstimator delays_;
  PeakRateController peak_;
  LossClassifier losses_;
  ShareLimiter share_;
  BacklogRegulator backlog_;
};

}  // namespace vuora
