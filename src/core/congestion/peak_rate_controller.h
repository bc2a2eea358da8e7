#pragma once

#include <functional>

#include "core/congestion/bucket_tester.h"
#include "core/congestion/congestion_controller.h"
#include "core/congestion/pacing_limits.h"
#include "core/congestion/peak_rate_verifier.h"
#include "core/congestion/rate_meter.h"
#include "core/congestion/rise_tester.h"
#include "core/congestion/shaper_model.h"
#include "core/congestion/startup_prober.h"

namespace vuora {

/// Frames of a few datagrams. It is also the encoder's rate until the first probe is reported.
inline constexpr WireRate kLightFlowRateLimit = WireRate::from_mbps(2);
/// The feedback interval and an encoder's lag.
inline constexpr Duration kReactionDelay = 100ms;
/// A shorter queue may be a timing error.
inline constexpr Duration kMinDetectableQueue = 1500us;
/// Only a fall of the capacity builds a longer queue of the flow's own.
inline constexpr Duration kLongOwnQueue = 16ms;
/// Timing errors bias the peak rate low, fully from this size on.
inline constexpr Duration kMaxBiasingError = 5ms;
/// More jitter comes from holds, which empty their queue in each cycle and so do not raise the lowest delay.
inline constexpr Duration kMaxTargetJitter = 45ms;

/// What the wire budget loop knows of a path.
struct BudgetStatus {
  WireRate share_limit = kMaxCapacity;
  WireRate delivery_rate;
  bool is_unresponsive = false;     // The encoder ignores its rate target.
  bool is_limited_by_loss = false;  // At the latest cut of the share limit, the link was dropping datagrams.
  bool is_congested = false;        // Other traffic's queue is above its target.
  bool is_competing = false;        // That queue belongs to a loss-based flow.
  bool is_volatile = false;         // The capacity keeps falling.
};

/// Decides the peak rate of one path, the trains that measure it, and the pacing within a frame.
class PeakRateController {
 public:
  PeakRateController();

  /// Call before activate_path.
  void set_uplink_rate(WireRate rate);
  /// Returns the size of the first train, or 0 if `carried` has a capacity.
  [[nodiscard]] WireBytes activate_path(const PathEstimate& carried, Timestamp now);
  /// `delays` must have seen `report`.
  void add_report(const DeliveryReport& report, const DelayEstimator& delays, Timestamp now);
  /// Call after add_report while is_probing. Returns the size of the next train, or 0.
  [[nodiscard]] WireBytes continue_probing(const DeliveryReport& report, const DelayEstimator& delays,
                                           bool is_last_train);
  /// Call after add_report otherwise. `interval` is the time since the previous report.
  void grow_rate(const DelayEstimator& delays, const BudgetStatus& budget, const RateDecision& decision,
                 Duration interval, Timestamp now);
  /// Returns the size of a train that verifies the rate, or 0.
  [[nodiscard]] WireBytes poll_train_size(const DelayEstimator& delays, const BudgetStatus& budget,
                                          const RateDecision& decision, Timestamp now);
  /// Undoes the growth that no train has proved. Call at a cut of the share limit.
  void revert_unproven_growth(WireRate delivery_rate);
  /// Undoes a fall below `min_rate`, which other flows' frames have caused. Call after add_report.
  void limit_fall(WireRate min_rate) {
    if (get_rate() >= min_rate || filter_.is_rate_serialized()) return;
    filter_.set_rate(min_rate);
    unproven_gain_ = std::max(unproven_gain_, previous_unproven_gain_);
    has_fallen_ = false;
  }
  /// Measures a new path once more if it seems shaped, provided that the settling time permits it.
  void verify_startup_shaper(Timestamp now);
  /// An unresponsive flow's keyframes do not fit the rate. It then sends too little else to show a higher one.
  void request_rise_test(Timestamp now);
  /// Sets `peak_rate`, `unproven_gain`, `max_peak_rate`, `shaper_rate`, `pacing_rate` and `max_own_queue`.
  /// `own_delay` is the queue that the flow's own bytes explain.
  void update_decision(RateDecision& decision, const DelayEstimator& delays, const BudgetStatus& budget,
                       Duration own_delay) const;

  [[nodiscard]] bool is_probing() const { return is_probing_; }
  [[nodiscard]] bool is_testing_rise() const { return rise_tester_.is_testing(); }
  /// Returns the rate that video may fill while is_probing, or 0.
  [[nodiscard]] WireRate get_proven_rate() const;
  [[nodiscard]] WireRate get_rate() const { return filter_.get_rate(); }
  /// Returns the highest rate that the latest train permits if it had the link to itself, or kMaxCapacity.
  [[nodiscard]] WireRate compute_upper_bound(const DelayEstimator& delays) const;
  /// Returns the rate at which the link's queue drains, which a shaper keeps under the peak rate.
  [[nodiscard]] WireRate get_drain_rate() const { return std::min(get_rate(), shaper_.get_rate()); }
  /// Returns the highest recent rate. On a shared link, it is that of the whole link.
  [[nodiscard]] WireRate get_max_rate() const { return max_rate_.get_value(); }
  /// Returns whether the latest report lowered the rate by more than a tenth.
  [[nodiscard]] bool has_fallen() const { return has_fallen_; }
  /// See PeakRateFilter::is_exact.
  [[nodiscard]] bool is_exact() const { return filter_.is_exact() || is_shaped(); }
  [[nodiscard]] bool is_shaped() const { return shaper_.is_shaped(); }

 private:
  [[nodiscard]] WireBytes start_probing(Timestamp now);
  /// Returns whether the rate is under a quarter of its recent maximum.
  [[nodiscard]] bool may_follow_dip() const { return get_rate() * 4 < get_max_rate(); }
  [[nodiscard]] bool needs_bucket_test(const DelayEstimator& delays, bool is_unshared) const;
  [[nodiscard]] bool needs_rise_test(const DelayEstimator& delays, const BudgetStatus& budget) const;
  /// See ShaperModel::add_sample.
  [[nodiscard]] WireRate compute_max_shaper_rate() const;
  [[nodiscard]] WireRate compute_pacing_rate(const BudgetStatus& budget, const RateDecision& decision,
                                             Duration own_delay) const;

  PeakRateFilter filter_;
  ShaperModel shaper_;
  StartupProber prober_;
  BucketTester bucket_tester_;
  RiseTester rise_tester_;
  PeakRateVerifier verifier_;
  WindowedExtremum<WireRate, std::greater<>> max_rate_;
  RateMeter covered_rate_{2 * kReactionDelay};  // Of the reported datagrams, whether they arrived or not.
  WireRate min_line_rate_ = kFastLineRate;      // A link that seems this fast may hide a shaper.
  WireRate previous_rate_;                      // Of a shaper that is probed again.
  WireRate highest_rate_;                       // That the path has ever had.
  Timestamp report_time_;
  Timestamp frame_time_ = Timestamp::min();  // When a large datagram other than padding was last reported.
  Timestamp probing_deadline_ = Timestamp::min();
  WireBytes first_train_size_;         // Of a repeated probing, until it is requested.
  double unproven_gain_ = 1;           // By which the rate has grown without a measurement.
  double previous_unproven_gain_ = 1;  // Before the latest report.
  Duration undelayed_duration_{};      // For which the flow has filled its rate, and the link has not delayed it.
  bool is_probing_ = false;
  bool has_fallen_ = false;
  bool has_verified_shaper_ = false;
  bool has_reordered_ = false;
  bool is_rise_test_requested_ = false;  // Until such a test has ended.
  int due_test_count_ =
      0;  // Of rise tests for a capacity that reordering or TCP's slow start hid from the first trains.
};

}  // namespace vuora
