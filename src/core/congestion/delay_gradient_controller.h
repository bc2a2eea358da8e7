#pragma once

#include "core/congestion/rate_meter.h"
#include "core/congestion/startup_prober.h"
#include "core/congestion/trendline_detector.h"

namespace vuora {

/// The peer of RateController, after Google Congestion Control (GCC): it cuts its rate when the delay rises or
/// loss is heavy, and otherwise raises it slowly. As in GCC, probe trains set the initial rate and may raise it later.
class DelayGradientController final : public CongestionController {
 public:
  ProbeRequest activate_path(const PathEstimate& carried, Timestamp now) override;
  ProbeRequest handle_report(const DeliveryReport& report, Timestamp now) override;
  void handle_feedback_timeout(Duration excess_delay) override;
  [[nodiscard]] const RateDecision& get_decision() const override { return decision_; }

 private:
  [[nodiscard]] WireBytes continue_probing(const DeliveryReport& report, Timestamp now);
  void apply_usage(Duration round_trip, Timestamp now);
  void apply_loss(const DeliveryReport& report, Timestamp now);
  void set_rate(WireRate rate);

  RateDecision decision_;
  DelayEstimator delays_;
  StartupProber prober_;
  TrendlineDetector detector_;
  RateMeter delivery_rate_{250ms};
  WireRate rate_at_overuse_;
  Timestamp update_time_ = kNever;
  Timestamp decrease_time_ = Timestamp::min();
  std::int64_t datagram_count_ = 0;
  std::int64_t lost_count_ = 0;
  Timestamp probe_time_ = Timestamp::min();  // kNever while a probe is in progress.
  bool is_active_ = false;
};

}  // namespace vuora
