#include "share_limiter.h"

namespace vuora::capacity_controller {
namespace {

/// The link is congested above either delay. The first exceeds the queue that a few coinciding frames build.
constexpr Duration kMaxQueueGrowth = 15ms;
constexpr Duration kMaxQueueDelay = 120ms;
/// A shorter queue is congested if it stays within this range while the flow loses this much. Random loss comes without
/// a queue, and a loss-based flow causes far less. Both together can look the same, so no slower flow is cut.
constexpr Duration kMinOverflowDelay = 1ms;
constexpr Duration kMaxOverflowDelay = 30ms;
constexpr double kMinOverflowLossRate = 0.05;
constexpr WireRate kMinOverflowRate = WireRate::from_mbps(3);
constexpr double kOverflowWindowDatagramCount = 80;
/// Spans several cycles of increase and decrease.
constexpr Duration kOverflowMemory = 4s;
/// Shorter congestion is a keyframe, a Wi-Fi scan or a late process.
constexpr Duration kMinCongestionDuration = 80ms;
/// The time in which an encoder follows a new rate target.
constexpr Duration kEncoderResponseTime = 120ms;
constexpr double kDecreaseFactor = 0.85;
/// A flow that delivers less than this is not the cause of the queue, so its first decrease starts from here.
constexpr WireRate kLightFlowRate = WireRate::from_mbps(5);
constexpr WireRate kIncreasePerSecond = WireRate::from_mbps(1.5);
/// After this long without a decrease, the competing traffic has probably left, and the limit grows exponentially.
constexpr Duration kAdditiveIncreaseDuration = 2s;
constexpr double kGrowthPerSecond = 1.5;
/// A flow with this part of the capacity is treated as the link's only user.
constexpr double kSoleUserShare = 0.7;

}  // namespace

void ShareLimiter::update_limit(const LinkObservation& link, Timestamp now) {
  const Duration own_delay = update_own_queue(link);
  const bool is_overflowing = detect_overflow(link, own_delay);
  if (is_overflowing || link.queue_growth - own_delay > kMaxQueueGrowth ||
      link.queue_delay - own_delay > kMaxQueueDelay) {
    congestion_start_time_ = std::min(congestion_start_time_, now);
    if (now - congestion_start_time_ >= kMinCongestionDuration) decrease_limit(link, now);
  } else {
    congestion_start_time_ = kNever;
    delay_at_decrease_ = {};
    if (limit_ < kMaxCapacity) increase_limit(now);
  }
  if (is_overflowing) overflow_time_ = now;
  // Trains through a short shared queue measure little more than the flow's own share.
  if (limit_ > link.capacity * kSoleUserShare && !is_queue_short(now)) limit_ = kMaxCapacity;
  update_time_ = now;
}

Duration ShareLimiter::update_own_queue(const LinkObservation& link) {
  // Datagrams that are lost at random have taken their time on the link too.
  const WireRate delivery_capacity = link.capacity * (1 - std::min(mean_loss_rate_, kMinOverflowLossRate));
  Duration delay = Duration::max();
  for (const DeliverySample& sample : link.samples) {
    own_queue_end_time_ = std::max(own_queue_end_time_, sample.send_time) + sample.size / delivery_capacity;
    delay = std::min(delay, own_queue_end_time_ - sample.send_time);
  }
  // A low capacity estimate must not accumulate a queue that does not exist.
  own_queue_end_time_ -= std::max(delay - link.queue_delay, 0ns);
  return std::min(delay, link.queue_delay);
}

bool ShareLimiter::is_queue_short(Timestamp now) const { return now < overflow_time_ + kOverflowMemory; }

bool ShareLimiter::detect_overflow(const LinkObservation& link, Duration own_delay) {
  const auto count = static_cast<double>(link.datagram_count);
  const double total_count = count + kOverflowWindowDatagramCount;
  mean_loss_rate_ += (static_cast<double>(link.lost_count) - (mean_loss_rate_ * count)) / total_count;
  const Duration foreign_delay = link.queue_delay - own_delay - link.jitter;
  mean_foreign_delay_ += from_seconds(to_seconds(foreign_delay - mean_foreign_delay_) * count / total_count);
  return mean_loss_rate_ > kMinOverflowLossRate && mean_foreign_delay_ > kMinOverflowDelay &&
         mean_foreign_delay_ < kMaxOverflowDelay && link.delivery_rate > kMinOverflowRate;
}

void ShareLimiter::decrease_limit(const LinkObservation& link, Timestamp now) {
  const bool is_draining = link.queue_delay < delay_at_decrease_;
  if (is_draining || now < decrease_time_ + link.round_trip + kEncoderResponseTime) return;
  limit_ = std::max(std::min(limit_, std::max(link.delivery_rate, kLightFlowRate)) * kDecreaseFactor, kMinCapacity);
  decrease_time_ = now;
  delay_at_decrease_ = link.queue_delay * 9 / 10;
}

void ShareLimiter::increase_limit(Timestamp now) {
  WireRate increase = kIncreasePerSecond;
  if (now > decrease_time_ + kAdditiveIncreaseDuration) increase = increase + limit_ * kGrowthPerSecond;
  limit_ = limit_ + increase * to_seconds(now - update_time_);
}

}  // namespace vuora::capacity_controller
