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
constexpr std::int64_t kLossPeriodDatagramCount = 100;
constexpr Duration kProbeInterval = 5s;
constexpr double kApplicationLimitedUtilization = 0.65;
constexpr Duration kPushbackDelay = 100ms;
constexpr WireRate kMinGradientRate = WireRate::from_mbps(0.4);
constexpr double kGradientUtilization = 0.92;

/// GCC paces at up to 2.5 × its rate, which the limit of 1.25 × the capacity does not permit.
constexpr double kGradientPacingGain = 1.2;

}  // namespace

ProbeRequest DelayGradientController::activate_path(const PathEstimate& carried, Timestamp /*now*/) {
  is_active_ = true;
  decision_.is_measured = carried.capacity > WireRate{};
  if (decision_.is_measured) set_rate(carried.capacity * kOveruseDecreaseFactor);
  probe_time_ = kNever;
  return {.train_size = prober_.start_probing()};
}

ProbeRequest DelayGradientController::handle_report(const DeliveryReport& report, Timestamp now) {
  delays_.add_report(report, decision_.budget, now);
  if (!is_active_) return {};
  WireBytes delivered_size;
  for (const DeliverySample& sample : report.samples) {
    detector_.add_sample(sample);
    delivered_size += sample.size;
  }
  delivery_rate_.add_bytes(delivered_size, now);
  decision_.queue_delay = delays_.get_queue_delay();
  decision_.foreign_queue_delay = delays_.get_foreign_queue_delay();
  const WireBytes train_size = continue_probing(report, now);
  apply_usage(delays_.get_min_round_trip() + decision_.queue_delay, now);
  apply_loss(report, now);
  update_time_ = now;
  return {.train_size = train_size};
}

WireBytes DelayGradientController::continue_probing(const DeliveryReport& report, Timestamp now) {
  if (probe_time_ != kNever) {
    if (now < probe_time_ || delivery_rate_.get_rate() >= decision_.budget * kApplicationLimitedUtilization) return {};
    probe_time_ = kNever;
    return prober_.start_probing();
  }
  prober_.add_samples(report.samples, delays_);
  if (!report.ends_probe) return {};
  const WireBytes train_size = prober_.finish_train(delays_);
  if (train_size > WireBytes{}) return train_size;
  const WireRate probed_rate = prober_.get_proven_rate() * kOveruseDecreaseFactor;
  set_rate(decision_.is_measured ? std::max(decision_.budget, probed_rate) : probed_rate);
  decision_.is_measured = true;
  probe_time_ = now + kProbeInterval;
  return {};
}

void DelayGradientController::apply_usage(Duration round_trip, Timestamp now) {
  const WireRate delivery_rate = delivery_rate_.get_rate();
  WireRate rate = decision_.budget;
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
  datagram_count_ += report.losses.datagram_count;
  lost_count_ += report.losses.lost_count;
  if (datagram_count_ < kLossPeriodDatagramCount) return;
  const double loss_rate = std::min(static_cast<double>(lost_count_) / static_cast<double>(datagram_count_), 1.0);
  datagram_count_ = lost_count_ = 0;
  if (loss_rate <= kHeavyLossRate || now < decrease_time_ + delays_.get_min_round_trip() + kResponseTime) return;
  set_rate(decision_.budget * (1 - (loss_rate / 2)));
  decrease_time_ = now;
}

void DelayGradientController::handle_feedback_timeout(Duration excess_delay) {
  if (excess_delay > kPushbackDelay) decision_.content_rate = decision_.budget / 2;
}

void DelayGradientController::set_rate(WireRate rate) {
  decision_.peak_rate = decision_.budget = std::clamp(rate, kMinGradientRate, kMaxCapacity);
  decision_.content_rate = decision_.budget * kGradientUtilization;
  decision_.pacing_rate = decision_.budget * kGradientPacingGain;
}

}  // namespace vuora
