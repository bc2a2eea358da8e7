#include "core/congestion/delay_gradient_controller.h"

namespace vuora {
namespace {

// The customary parameters of GCC.
constexpr double kOveruseDecreaseFactor = 0.85;
constexpr double kRateGrowthPerSecond = 0.08;
constexpr double kMaxRatePerDeliveryRate = 1.5;
constexpr WireBytes kAdditiveIncrease{1'200};  // Per response time.
constexpr Duration kResponseTime = 100ms;      // Beyond the round trip.
constexpr double kNearCapacityRatio = 1.15;
constexpr double kHeavyLossRate = 0.1;
constexpr std::int64_t kLossWindowDatagramCount = 100;
constexpr Duration kProbeInterval = 5s;
constexpr double kApplicationLimitedUtilization = 0.65;
constexpr Duration kPushbackDelay = 100ms;

/// GCC paces at up to 2.5 × its rate, which the limit of 1.25 × the capacity does not permit.
constexpr double kGradientPacingGain = 1.2;

}  // namespace

void DelayGradientController::activate_path(const PathEstimate& carried, Timestamp now) {
  decision_.probe_time = now;
  if (carried.capacity <= WireRate{}) return;
  probe_estimator_.set_capacity(carried.capacity);
  set_rate(carried.capacity * kOveruseDecreaseFactor);
  decision_.is_measured = true;
}

void DelayGradientController::handle_report(const DeliveryReport& report, Timestamp now) {
  delays_.add_samples(report.samples, now);
  delivery_rate_.add_samples(report.samples, now);
  probe_estimator_.add_report(report, delays_.get_base_delay(), now);
  for (const DeliverySample& sample : report.samples) detector_.add_sample(sample);
  decision_.queue_delay = delays_.get_queue_delay();
  if (awaits_probe_result_ && probe_estimator_.get_measurement_time() == now) apply_probe_result(now);
  apply_usage(report.round_trip, now);
  apply_loss(report, now);
  update_time_ = now;
}

void DelayGradientController::apply_probe_result(Timestamp now) {
  awaits_probe_result_ = false;
  const WireRate probed_rate = probe_estimator_.get_capacity() * kOveruseDecreaseFactor;
  if (!decision_.is_measured) {
    set_rate(probed_rate);
    decision_.is_measured = probe_estimator_.is_measured();
    if (!decision_.is_measured) decision_.probe_time = now;
  } else if (delivery_rate_.get_rate() < decision_.capacity * kApplicationLimitedUtilization) {
    set_rate(std::max(decision_.capacity, probed_rate));
  }
}

void DelayGradientController::apply_usage(Duration round_trip, Timestamp now) {
  const WireRate delivery_rate = delivery_rate_.get_rate();
  WireRate rate = decision_.capacity;
  if (detector_.get_usage() == LinkUsage::overused && now > decrease_time_ + round_trip) {
    rate = std::min(rate, delivery_rate * kOveruseDecreaseFactor);
    rate_at_overuse_ = delivery_rate;
    decrease_time_ = now;
  } else if (detector_.get_usage() == LinkUsage::normal && rate < delivery_rate * kMaxRatePerDeliveryRate) {
    const bool is_near_capacity =
        rate < rate_at_overuse_ * kNearCapacityRatio && rate * kNearCapacityRatio > rate_at_overuse_;
    const WireRate increase_per_second =
        is_near_capacity ? kAdditiveIncrease / (round_trip + kResponseTime) : rate * kRateGrowthPerSecond;
    rate = rate + increase_per_second * to_seconds(now - std::min(update_time_, now));
  }
  set_rate(rate);
}

void DelayGradientController::apply_loss(const DeliveryReport& report, Timestamp now) {
  datagram_count_ += report.datagram_count;
  lost_count_ += report.lost_count;
  if (datagram_count_ < kLossWindowDatagramCount) return;
  const double loss_rate = std::min(static_cast<double>(lost_count_) / static_cast<double>(datagram_count_), 1.0);
  datagram_count_ = lost_count_ = 0;
  if (loss_rate <= kHeavyLossRate || now < decrease_time_ + report.round_trip + kResponseTime) return;
  set_rate(decision_.capacity * (1 - (loss_rate / 2)));
  decrease_time_ = now;
}

void DelayGradientController::handle_feedback_timeout(Duration excess_delay) {
  if (excess_delay > kPushbackDelay) decision_.sustainable_rate = decision_.capacity / 2;
}

void DelayGradientController::handle_probe_started(Timestamp now) {
  awaits_probe_result_ = true;
  decision_.probe_time = now + kProbeInterval;
}

void DelayGradientController::set_rate(WireRate rate) {
  decision_.capacity = decision_.sustainable_rate = std::clamp(rate, kMinCapacity, kMaxCapacity);
  decision_.pacing_rate = decision_.capacity * kGradientPacingGain;
}

}  // namespace vuora
