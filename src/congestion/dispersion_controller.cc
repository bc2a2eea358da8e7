#include "congestion/dispersion_controller.h"

#include <cmath>
#include <utility>

namespace vuora {
namespace {

/// Pacing this far above the estimate reveals more capacity, and stays under 1.25 × the true capacity even if the
/// estimate is 11% too high. A backlogged flow's gain falls to 1 at kBacklogQueueDelay, so a backlog waits in the
/// gateway's queue.
constexpr double kPacingGain = 1.12;
constexpr Duration kBacklogQueueDelay = 25ms;
/// After a decrease, a flow that uses this part of its link paces at up to this gain, to find the earlier capacity
/// again quickly. It stays below that capacity, so the limit holds even if the decrease was wrong.
constexpr double kRecoveryUtilization = 0.2;
constexpr double kMaxRecoveryGain = 2.5;
/// Start-up probes that meet a late host leave a fast link at the initial guess. The flow then paces well above it,
/// so that its first frames measure the link. This ends well before the pacing limit applies.
constexpr double kSlowStartGain = 3;
constexpr Duration kSlowStartDuration = 1500ms;
/// On a fast link, a light flow's trains are single bursts, which need no gain. Its few measurements correct an
/// overestimate slowly, so it keeps more margin.
constexpr WireRate kFastLinkCapacity = WireRate::from_mbps(25);
constexpr double kLightPacingGain = 1.04;
/// A lower carried estimate comes from an outage. Measuring again is faster than growing from it.
constexpr WireRate kMinCarriedCapacity = WireRate::from_mbps(1.5);
/// That measurement starts from the slowest promised link, because kInitialCapacity could break the pacing limit.
constexpr WireRate kCapacityAfterOutage = WireRate::from_mbps(4);
/// Queue delay up to this is jitter or lateness.
constexpr Duration kDelayTolerance = 10ms;
/// Spans the time in which a loss-based flow refills the queue after it has backed off.
constexpr Duration kBulkFlowCycle = 15s;

/// A link whose capacity has been falling is likely to fall again, faster than an encoder can follow.
constexpr double kHeadroomPerVolatility = 0.5;
constexpr double kMinUtilization = 0.5;
/// The sustainable rate is cut to drain the queue within this time, but not below kMinDrainFactor.
constexpr Duration kDrainDuration = 150ms;
constexpr double kMinDrainFactor = 0.25;

/// The probe interval is multiplied by 4 with each measurement that confirms the estimate, up to 1.9 s. An idle flow
/// then notices a slower link before that link counts as steady.
constexpr Duration kMinProbeInterval = 120ms;
constexpr std::int64_t kMaxProbeDoublingCount = 4;
constexpr WireRate kMaxProbeRate = WireRate::from_mbps(0.25);
constexpr Duration kProbeBudgetDepth = 8s;

/// A slow uplink divides probes into pieces that measure nothing. After this many, the estimate falls in steps until
/// trains form, because it could otherwise stay above the capacity unnoticed.
constexpr int kMaxDividedProbeCount = 1;
constexpr double kDividedProbeFactor = 0.75;

double compute_excess_ratio(Duration delay, Duration scale) {
  return std::clamp(to_seconds(delay - kDelayTolerance) / to_seconds(scale), 0.0, 1.0);
}

}  // namespace

DispersionController::DispersionController(Timestamp now) : probe_budget_(kMaxProbeRate, kProbeBudgetDepth, now) {}

void DispersionController::activate_path(WireRate carried_capacity, Timestamp now) {
  if (carried_capacity > WireRate{}) {
    decision_.is_measured = carried_capacity >= kMinCarriedCapacity;
    estimator_.set_capacity(decision_.is_measured ? carried_capacity : kCapacityAfterOutage);
  }
  decision_.probe_time = now;
  update_rates(delays_.get_queue_growth());
}

void DispersionController::allow_slow_start(Timestamp now) { slow_start_end_time_ = now + kSlowStartDuration; }

void DispersionController::handle_report(const DeliveryReport& report, Timestamp now) {
  report_time_ = now;
  round_trip_ = report.round_trip;
  delays_.add_samples(report.samples, now);
  delivery_rate_.add_samples(report.samples, now);
  if (delays_.get_queue_growth() > kDelayTolerance) estimator_.discard_unproven_increase();
  estimator_.add_report(report, delays_.get_base_delay(), now);
  decision_.is_measured = decision_.is_measured || estimator_.is_measured();
  is_guess_unrefuted_ = is_guess_unrefuted_ || (decision_.is_measured && estimator_.get_capacity() == kInitialCapacity);
  decision_.queue_delay = delays_.get_queue_delay();
  if (delays_.get_standing_delay() > kDelayTolerance) standing_queue_time_ = now;
  decision_.has_standing_queue = now < standing_queue_time_ + kBulkFlowCycle;
  if (estimator_.is_measured()) volatility_.add_sample(estimator_.get_capacity(), now);
  decision_.jitter = estimator_.get_jitter();
  if (decision_.is_measured) peak_capacity_.add_sample(estimator_.get_capacity(), now);
  share_.update_limit({.capacity = estimator_.get_capacity(),
                       .delivery_rate = delivery_rate_.get_rate(),
                       .queue_delay = decision_.queue_delay,
                       .queue_growth = delays_.get_queue_growth(),
                       .samples = report.samples,
                       .round_trip = round_trip_},
                      now);
  update_rates(delays_.get_queue_growth());
  if (estimator_.get_measurement_time() == now) unanswered_probe_count_ = 0;
  decision_.probe_time = compute_probe_time();
}

void DispersionController::handle_feedback_timeout(Duration excess_delay) {
  if (excess_delay > kDrainDuration) slow_start_end_time_ = Timestamp::min();
  update_rates(std::max(delays_.get_queue_growth(), excess_delay - delays_.get_standing_delay()));
}

void DispersionController::handle_probe_started(Timestamp now) {
  const std::optional<Timestamp> previous_time = std::exchange(probe_start_time_, now);
  const bool was_divided =
      previous_time && report_time_ > *previous_time && estimator_.get_train_time() < *previous_time;
  divided_probe_count_ = was_divided ? divided_probe_count_ + 1 : 0;
  ++unanswered_probe_count_;
  const WireRate reduced_capacity = estimator_.get_capacity() * kDividedProbeFactor;
  if (divided_probe_count_ > kMaxDividedProbeCount && reduced_capacity > delivery_rate_.get_rate() * kPacingGain) {
    estimator_.set_capacity(reduced_capacity);
    update_rates(delays_.get_queue_growth());
    unanswered_probe_count_ = 1;
  }
  probe_budget_.charge_bytes(compute_probe_size(decision_), now);
  decision_.probe_time = compute_probe_time();
}

void DispersionController::update_rates(Duration queue_growth) {
  const WireRate capacity = estimator_.get_capacity();

  const double drain_factor = std::max(1 - compute_excess_ratio(queue_growth, kDrainDuration), kMinDrainFactor);
  const double utilization = std::max(1 - (kHeadroomPerVolatility * volatility_.get_volatility()), kMinUtilization);
  decision_.capacity = capacity;
  decision_.pacing_rate = capacity * compute_pacing_gain();
  decision_.sustainable_rate = std::min(capacity * utilization, share_.get_limit()) * drain_factor;
}

double DispersionController::compute_pacing_gain() const {
  const WireRate capacity = estimator_.get_capacity();
  const bool is_light = delivery_rate_.get_rate() < capacity * kRecoveryUtilization;
  const bool is_slow_start = is_guess_unrefuted_ && report_time_ < slow_start_end_time_ && capacity >= kInitialCapacity;
  if (is_light && capacity > kFastLinkCapacity && !is_slow_start) return kLightPacingGain;
  const double max_gain = is_light ? kPacingGain : kMaxRecoveryGain;
  const bool is_backlogged = estimator_.is_backlogged();
  const double gain =
      is_slow_start ? kSlowStartGain : std::clamp(peak_capacity_.get_value() / capacity, kPacingGain, max_gain);
  const Duration queue_delay = is_backlogged ? delays_.get_queue_delay() : delays_.get_queue_growth();
  return std::lerp(gain, is_backlogged ? 1 : kPacingGain,
                   compute_excess_ratio(queue_delay, kBacklogQueueDelay - kDelayTolerance));
}

Timestamp DispersionController::compute_probe_time() const {
  if (!probe_start_time_) return decision_.probe_time;
  const auto get_interval = [](std::int64_t exponent) {
    return kMinProbeInterval * (1 << std::min(exponent, kMaxProbeDoublingCount));
  };
  if (unanswered_probe_count_ > 0) return *probe_start_time_ + round_trip_ + get_interval(unanswered_probe_count_ - 1);
  if (!estimator_.is_measured()) return estimator_.get_measurement_time();
  const std::int64_t doubling_count = 2 * estimator_.get_agreement_count();
  return std::max(estimator_.get_measurement_time() + get_interval(doubling_count), probe_budget_.get_ready_time());
}

}  // namespace vuora
