#pragma once

#include "core/congestion/backlog_regulator.h"
#include "core/congestion/congestion_controller.h"
#include "core/congestion/loss_classifier.h"
#include "core/congestion/peak_rate_controller.h"
#include "core/congestion/rate_meter.h"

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
  void set_uplink_rate(WireRate rate) override { peak_.set_uplink_rate(rate); }
  void set_unresponsive(bool is_unresponsive) override;
  [[nodiscard]] const RateDecision& get_decision() const override { return decision_; }

 private:
  enum class State : std::uint8_t {
    standby,    // The path carries only messages.
    probing,    // Trains of padding measure the peak rate.
    growing,    // The queue is short, and the share limit grows.
    congested,  // Other traffic's queue is above its target, and the share limit falls once per response time.
    competing,  // That queue has ignored the cuts, so it belongs to a loss-based flow, and only loss cuts the limit.
  };

  void apply_peak_rate(WireRate previous_rate, Timestamp now);
  void apply_delay(Timestamp now);
  void apply_holds(const DeliverySample& sample, Timestamp now);
  [[nodiscard]] ProbeRequest apply_loss(const DeliveryReport& report, Timestamp now);
  void grow_share_limit(Timestamp now);
  /// Cuts from `max_unused_factor` times the delivery rate, but from at least `min_cut_factor` of the available rate.
  void cut_share_limit(double max_unused_factor, double min_cut_factor, Timestamp now);
  void update_decision(Duration queue_delay);
  void update_rates(Duration queue_delay);
  [[nodiscard]] bool is_regulated() const { return is_unresponsive_ && !backlog_.is_competing(); }

  [[nodiscard]] WireRate get_available_rate() const { return std::min(peak_.get_rate(), share_limit_); }
  [[nodiscard]] BudgetStatus get_budget_status() const;
  [[nodiscard]] bool is_queue_long() const;
  [[nodiscard]] WireRate compute_budget(Duration excess_delay) const;
  [[nodiscard]] WireRate compute_content_rate(Duration excess_delay) const;
  [[nodiscard]] Duration compute_target_delay() const;
  /// Returns the time from a change of the rate until the reports show its effect.
  [[nodiscard]] Duration compute_response_time() const;

  RateDecision decision_;
  State state_ = State::standby;
  bool is_unresponsive_ = false;
  bool is_limited_by_loss_ = false;  // At the latest cut, the link was dropping datagrams.
  WireRate share_limit_ = kMaxCapacity;
  WireRate uncongested_limit_ = kMaxCapacity;  // The share limit before the latest series of cuts.
  WireRate target_rate_ = kInitialCapacity;    // The available rate when the state was last `growing`.
  double growth_age_s_ = 0;
  double volatility_ = 0;
  Timestamp report_time_;
  Timestamp congestion_time_;  // In `congested`, when that state began. In `competing`, when the queue was last long.
  Timestamp growth_time_;      // The end of the response time of the latest cut.
  RateMeter delivery_rate_;
  WindowedExtremum<WireRate, std::greater<>> max_delivery_rate_;
  WindowedExtremum<Duration> standing_delay_;
  DelayEstimator delays_;
  PeakRateController peak_;
  LossClassifier losses_;
  BacklogRegulator backlog_;
};

}  // namespace vuora
