#include "core/congestion/share_limiter.h"

#include <cmath>
#include <utility>

#include "core/congestion/peak_rate_controller.h"

namespace vuora {
namespace {

/// The feedback interval, the interval of rate targets and an encoder's lag.
constexpr Duration kEncoderResponseTime = 120ms;

/// The target queue is this plus the time of kTargetBacklog at the flow's rate. A faster flow must yield first, because
/// it takes more of the queue for its own.
constexpr Duration kTargetDelay = 2500us;
constexpr WireBytes kTargetBacklog{900};
/// See LinkObservation::is_delay_uncertain and LinkObservation::tolerates_queue.
constexpr Duration kUncertainDelayMargin = 7ms;
constexpr Duration kToleratedDelay = 70ms;
/// One frame of another flow, or a late host, delays datagrams for a shorter time.
constexpr Duration kMinCongestionDuration = 20ms;
/// A queue under this fraction of its maximum is draining, and needs no further cut.
constexpr double kDrainingFraction = 0.85;
/// A loss-based flow fills more of a queue than this.
constexpr Duration kMinCompetingDelay = 15ms;

/// A cut adds this to the reciprocal of the limit in Mbps, so a limit far above the others' falls to them in few cuts.
constexpr double kDecreasePerMbps = 0.075;
/// It takes at most this fraction of the rate that the flow uses.
constexpr double kMaxUsedDecrease = 0.17;
/// A cut for loss counts twice. It takes this fraction of the used rate, and at least twice that of an unused limit.
constexpr double kLossDecrease = 0.14;
/// An overload cuts the limit to this fraction less than the delivery rate.
constexpr double kOverloadDecrease = 0.1;
/// A flow uses a limit of up to this multiple of its delivery rate.
constexpr double kUsedRateGain = 1.1;
/// A policer can be far below the peak rate, but one loss must not cut a light flow to its mean rate.
constexpr double kMinPolicerCutFactor = 0.125;

/// Up to 1 Mbps, the limit grows by the first of these per second, plus the second times the cube of its age in
/// seconds. So it approaches the previous congestion slowly, and an obsolete limit is gone within seconds.
constexpr double kLinearGrowth = 0.1;
constexpr double kCubicGrowth = 0.02;
/// Per second, of a young limit that loss has caused. A policer's bucket hides an excess, and a slow flow needs long to
/// count its losses.
constexpr double kMaxLossyGrowth = 0.15;
/// A slow start begins with the age at which the limit reaches the peak rate within this time.
constexpr Duration kSlowStartDuration = 3s;
/// See LinkObservation::tolerates_queue.
constexpr double kTolerantGrowth = 2.4;
/// The age decays with this time constant behind a queue at its target. A flow that has missed a cut of the others
/// would otherwise grow faster than they do.
constexpr Duration kLoadedAgeDecayTime = 750ms;
/// A queue that causes no cut for this long is noise.
constexpr Duration kMaxCutInterval = 10s;
/// Each start of `congested` multiplies the age by this, even if no cut follows.
constexpr double kCongestedAgeFactor = 0.7;
/// The growth beside a loss-based flow is that of this age.
constexpr double kCompetingAgeSeconds = 4;
/// Quiet content says nothing of a policer or a short queue, and a radio that sleeps gives no warning before a freeze.
/// Such a limit ages this much slower.
constexpr double kUntestedAgingFactor = 0.4;

}  // namespace

ShareLimiter::ShareLimiter() : max_delivery_rate_(kDeliveryRateWindow) {}

void ShareLimiter::start_slowly(WireRate peak_rate) {
  limit_ = std::min(limit_, kSlowStartLimit);
  growth_age_s_ = std::sqrt(peak_rate.to_mbps()) / std::cbrt(1.5 * kCubicGrowth * to_seconds(kSlowStartDuration));
}

void ShareLimiter::add_observation(const LinkObservation& link) {
  const Duration interval =
      std::min(link.time - std::min(std::exchange(link_, link).time, link.time), kDeliveryRateWindow);
  max_delivery_rate_.add_sample(link.delivery_rate, link.time);
  max_queue_delay_ = std::max(max_queue_delay_, link.queue_delay);
  ignored_delay_ = std::min(ignored_delay_, link.queue_delay);
  const bool is_queue_long = link.queue_delay > compute_target_delay();
  if (state_ == State::competing) {
    if (is_queue_long && link.queue_delay > kMinCompetingDelay) congestion_time_ = link.time;
    if (link.time > congestion_time_ + kCompetitionDuration) state_ = State::growing;
  } else if (!is_queue_long) {
    state_ = State::growing;
  } else if (state_ == State::growing) {
    state_ = State::congested;
    growth_age_s_ *= kCongestedAgeFactor;
    congestion_time_ = link.time;
    max_queue_delay_ = link.queue_delay;
  } else if (link.time > congestion_time_ + kCompetitionDuration + link.round_trip) {
    handle_standing_queue();
  } else if (link.time >= congestion_time_ + kMinCongestionDuration + link.jitter && !link.is_route_change_pending &&
             to_seconds(link.queue_delay) > to_seconds(max_queue_delay_) * kDrainingFraction) {
    cut_limit(compute_cut_limit(false));
  }
  if (state_ == State::congested || is_held()) return;
  if (link.time > hold_end_time_ + kEncoderResponseTime) is_cutting_ = false;
  if (limit_ < kMaxCapacity) grow_limit(interval);
}

void ShareLimiter::handle_standing_queue() {
  const bool is_short = link_.queue_delay <= kMinCompetingDelay;
  if (is_short) ignored_delay_ = link_.queue_delay;
  state_ = is_short ? State::growing : State::competing;
  congestion_time_ = link_.time;
  uncongested_limit_ = limit_ = std::max(limit_, congested_delivery_rate_);
  is_cutting_ = false;
}

void ShareLimiter::handle_overflow() {
  // A loss-based flow yields to an overflow too, so a queue that keeps overflowing says nothing of its owner.
  congestion_time_ = link_.time;
  cut_limit(compute_cut_limit(true));
}

void ShareLimiter::handle_overload() {
  if (state_ == State::competing) state_ = State::congested;
  congestion_time_ = link_.time;
  const WireRate rate = std::max(get_max_delivery_rate(), get_available_rate() * kMinPolicerCutFactor);
  // On a long path, a smaller cut would delay this one for too long.
  if (is_cutting_ && !was_cut_for_overload_) hold_end_time_ = link_.time;
  cut_limit(std::min(limit_, rate) * (1 - kOverloadDecrease));
  was_cut_for_overload_ = true;
}

void ShareLimiter::hold_limit() { hold_end_time_ = link_.time + link_.round_trip + kEncoderResponseTime; }

void ShareLimiter::accelerate_growth() { growth_age_s_ = std::max(growth_age_s_, kCompetingAgeSeconds); }

void ShareLimiter::undo_cuts() {
  if (link_.time == kNever) return;
  if (link_.time < hold_end_time_ + kCompetitionDuration) limit_ = std::max(limit_, uncongested_limit_);
  hold_limit();
}

WireRate ShareLimiter::get_available_rate() const {
  return std::min(limit_, std::max(link_.peak_rate, get_max_delivery_rate()));
}

Duration ShareLimiter::compute_target_delay() const {
  if (link_.tolerates_queue) return kToleratedDelay;
  // A link that is not known to be shared needs stronger evidence.
  const bool needs_margin = link_.is_delay_uncertain && limit_ > link_.peak_rate * 2;
  return kTargetDelay + (kTargetBacklog / std::max(get_available_rate(), kMinLinkRate)) +
         (needs_margin ? kUncertainDelayMargin : 0ns) + ignored_delay_ + std::min(link_.jitter, kMaxTargetJitter);
}

WireRate ShareLimiter::compute_cut_limit(bool is_for_loss) const {
  const WireRate rate = get_available_rate();
  const WireRate used_rate = std::min(rate, get_max_delivery_rate() * kUsedRateGain);
  const double factor = 1 / (1 + (kDecreasePerMbps * rate.to_mbps() * (is_for_loss ? 2 : 1)));
  if (!is_for_loss) return std::max(rate * factor, used_rate * (1 - kMaxUsedDecrease));
  return std::max(rate * std::min(factor, 1 - (2 * kLossDecrease)), used_rate * (1 - kLossDecrease));
}

void ShareLimiter::cut_limit(WireRate limit) {
  if (is_held()) return;
  if (!std::exchange(is_cutting_, true)) {
    uncongested_limit_ = limit_;
    congested_delivery_rate_ = get_max_delivery_rate();
  }
  set_limit(limit);
  was_cut_for_overload_ = false;
  is_limited_by_loss_ = link_.has_congestion_loss;
  growth_age_s_ = 0;
  max_queue_delay_ = link_.queue_delay;
  hold_limit();
}

void ShareLimiter::grow_limit(Duration interval) {
  const bool is_untested = (is_limited_by_loss_ && get_max_delivery_rate() < limit_ * kLimitedFraction) ||
                           (link_.jitter > kMaxTargetJitter && limit_ < link_.peak_rate);
  const double interval_s = to_seconds(interval) * (is_untested ? kUntestedAgingFactor : 1);
  if (state_ == State::competing) {
    accelerate_growth();
  } else if (hold_end_time_ == Timestamp::min() || link_.time < hold_end_time_ + kMaxCutInterval) {
    const double load = std::clamp(to_seconds(std::max(link_.queue_delay, link_.mean_queue_delay) - link_.jitter) /
                                       to_seconds(compute_target_delay()),
                                   0.0, 1.0);
    growth_age_s_ /= 1 + (load * to_seconds(interval) / to_seconds(kLoadedAgeDecayTime));
  }
  growth_age_s_ += interval_s;
  const double mbps = std::max(limit_.to_mbps(), 1.0);
  double growth = (kLinearGrowth + (kCubicGrowth * std::pow(growth_age_s_, 3))) / std::sqrt(mbps);
  if (is_limited_by_loss_ && state_ != State::competing) {
    growth = std::min(growth, limit_.to_mbps() * kMaxLossyGrowth * std::max(growth_age_s_ / kCompetingAgeSeconds, 1.0));
  }
  if (link_.tolerates_queue && !is_limited_by_loss_) growth += kTolerantGrowth * std::sqrt(mbps);
  set_limit(limit_ + WireRate::from_mbps(growth * interval_s));
}

}  // namespace vuora
