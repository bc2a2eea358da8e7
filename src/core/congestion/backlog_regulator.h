#pragma once

#include <optional>

#include "core/congestion/congestion_controller.h"
#include "core/congestion/delay_estimator.h"

namespace vuora {

/// Sets the budget of a flow whose encoder ignores its target. Such a flow is owed 90% of its link in every second,
/// which leaves no margin for a multiplicative cut. So while the link is saturated, the flow sends just under what
/// arrives, and the flows of a shared link together send just under its capacity. Otherwise the budget grows.
/// See journal/backlog-regulator.md.
class BacklogRegulator {
 public:
  /// `delays` must have seen `report`. `decision` is the previous one, and `sent_rate` is the flow's recent mean.
  void add_report(const DeliveryReport& report, const DelayEstimator& delays, const RateDecision& decision,
                  WireRate sent_rate, Timestamp now);
  /// Forgets the overflows, and doubles the share unless the link has a long queue.
  void forget_congestion();
  /// See CongestionController::handle_failed_recovery.
  void handle_failed_recovery(const DelayEstimator& delays, Timestamp now);
  /// Sets `budget` and `max_in_flight_size`, and lowers `pacing_rate`. While is_competing, it only raises the rates.
  void update_decision(RateDecision& decision) const;

  /// Returns whether the link's queue has failed to drain, and so belongs to a loss-based flow.
  [[nodiscard]] bool is_competing() const { return report_time_ < competition_end_time_; }
  /// Returns a lower bound of the peak rate, which other flows' frames bias low. `max_rate` is its recent maximum.
  [[nodiscard]] WireRate get_min_peak_rate(WireRate max_rate) const;

 private:
  /// Exponentially decayed sums over the time for which the link has been saturated.
  struct Arrivals {
    double received_byte_count = 0;
    double covered_byte_count = 0;  // Includes the lost datagrams.
    double duration_s = 0;
    Timestamp end_time = kNever;
  };

  /// Loss that a policer or a short buffer causes.
  struct Overflow {
    double random_loss_rate = 0;
    double safe_loss_rate = 0;  // While the share is too low to overflow.
    WireRate min_share;         // Just under the share that a queue last measured.
    Timestamp min_share_end_time = Timestamp::min();
    double excess_count = 0;  // Of the runs of losses, beyond the tolerated rate.
    bool is_active = false;
    bool is_random = false;             // A lower share has not ended the loss.
    WireRate max_received_rate;         // While `is_active`.
    Timestamp time = Timestamp::min();  // When `rate` was last set.
    WireRate rate;                      // The share at the latest overflow.
    WireRate previous_rate;             // The share at the overflow before that one.
  };

  void detect_overflow(const LossSample& losses, const RateDecision& decision);
  void detect_standing_queue(Duration queue_delay, Duration round_trip, bool is_share_used);
  void update_window(const DeliveryReport& report, Duration queue_delay);
  void measure_arrivals(const DeliveryReport& report, Duration jitter);
  void follow_arrival_rate(Duration queue_delay, Duration interval);
  void grow_share(Duration response_time, Duration interval);
  [[nodiscard]] bool is_policed() const;

  WireRate share_ = kMaxCapacity;  // The flow's part of the link.
  WireRate trial_rate_;            // The peak rate to try while `is_link_underused_`.
  WireRate peak_rate_ = kMaxCapacity;
  double gain_ = 1;                  // The budget divided by `share_`.
  bool is_link_underused_ = false;   // The flow has sent at its pacing rate for a response time, and met no queue.
  WireRate settled_share_;           // Halfway through the time in which a queue must shrink.
  std::optional<WireBytes> window_;  // Limits the bytes in flight while the queue is long.
  WireBytes in_flight_size_;         // Just before the latest report.
  DeliverySample latest_sample_;
  Arrivals arrivals_;
  Overflow overflow_;
  Duration ignored_delay_{};    // A short delay that did not drain, such as an error of the base delay.
  Duration max_queue_delay_{};  // Since `drain_time_`.
  Timestamp report_time_;
  Timestamp slow_start_end_time_;
  Timestamp saturation_time_;      // When `share_` last followed the arrival rate.
  Timestamp train_start_time_;     // Since then, the flow has sent without a pause or frequent loss.
  Timestamp drain_time_ = kNever;  // When the queue was last short or shrinking.
  Timestamp competition_end_time_ = Timestamp::min();
};

}  // namespace vuora
