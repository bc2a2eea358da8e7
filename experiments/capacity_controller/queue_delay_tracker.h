#pragma once

#include "congestion_controller.h"
#include "core/congestion/windowed_extremum.h"

namespace vuora::capacity_controller {

/// A one-way delay plus the unknown clock offset. It includes the transmission of `size` bytes.
struct BaseDelay {
  Duration delay{};
  WireBytes size;

  auto operator<=>(const BaseDelay&) const = default;
};

/// Returns the assumed error of an interval between two timestamps, on a path with a mean random delay of `jitter`.
[[nodiscard]] inline Duration compute_timing_margin(Duration jitter) { return 80us + jitter / 3; }

/// Derives the access link's queue delay from one-way delays. It takes the lowest delay of each report, which a late
/// process or a frame's own transmission does not raise.
class QueueDelayTracker {
 public:
  void add_samples(std::span<const DeliverySample> samples, Timestamp now) {
    latest_ = Duration::max();
    for (const DeliverySample& sample : samples) {
      const Duration longest_delay = sample.arrival_time - sample.send_time;
      // A datagram that arrives right after others may have waited for their transmission too.
      const WireBytes size_ahead =
          sample.arrival_time < previous_.arrival_time + kBackToBackGap ? previous_.size : WireBytes{};
      base_.add_sample({longest_delay, std::max(sample.burst_size, sample.size + size_ahead)}, now);
      previous_ = sample;
      recent_.add_sample(longest_delay, now);
      latest_ = std::min(latest_, sample.arrival_time - sample.return_time);
    }
  }

  /// Call while the flow itself keeps a queue, which would otherwise become the base delay.
  void retain_base_delay(Timestamp now) {
    base_.add_sample({get_base_delay().delay + kRetainedBaseStep, get_base_delay().size}, now);
  }

  /// Returns whether the route has become longer, and then moves the base delay with it. A longer route delays the
  /// reports by as much as the datagrams, and the link's queue does not.
  bool detect_longer_route(Duration return_delay, Timestamp now) {
    return_base_.add_sample(return_delay, now);
    const Duration increase = std::min(return_delay - return_base_.get_value(), get_queue_delay());
    if (increase < kMinRouteIncrease) {
      route_increase_ = Duration::max();
      route_change_time_ = kNever;
      return false;
    }
    route_increase_ = std::min(route_increase_, increase);
    route_change_time_ = std::min(route_change_time_, now + kMinRouteDuration);
    if (now < route_change_time_) return false;
    base_.reset_value({get_base_delay().delay + route_increase_, get_base_delay().size}, now);
    recent_.reset_value(std::max(recent_.get_value(), get_base_delay().delay), now);
    return_base_.reset_value(return_base_.get_value() + route_increase_, now);
    route_increase_ = Duration::max();
    route_change_time_ = kNever;
    return true;
  }

  [[nodiscard]] const BaseDelay& get_base_delay() const { return base_.get_value(); }
  [[nodiscard]] Duration get_recent_min_delay() const { return recent_.get_value(); }
  [[nodiscard]] Duration get_queue_delay() const { return get_delay_above(get_base_delay().delay); }
  /// Returns the recent part of the queue delay. The rest did not yield to this flow's rate cuts, so it comes from a
  /// loss-based flow or a longer route.
  [[nodiscard]] Duration get_queue_growth() const { return get_delay_above(recent_.get_value()); }

  [[nodiscard]] Duration get_standing_delay() const { return get_queue_delay() - get_queue_growth(); }

 private:
  static constexpr Duration kMaxQueueDelay = 5s;
  /// Per period of the base delay. It follows clocks that drift by 100 ppm.
  static constexpr Duration kRetainedBaseStep = 500us;
  /// Jitter and a late host do not delay every report by this much for this long.
  static constexpr Duration kMinRouteIncrease = 8ms;
  static constexpr Duration kMinRouteDuration = 250ms;
  static constexpr Duration kBackToBackGap = 500us;

  [[nodiscard]] Duration get_delay_above(Duration minimum) const {
    return std::clamp(latest_, minimum, minimum + kMaxQueueDelay) - minimum;
  }

  WindowedExtremum<BaseDelay> base_{5s};  // Clocks that drift by 100 ppm add at most 1 ms.
  WindowedExtremum<Duration> recent_{1s};
  Duration latest_{};
  DeliverySample previous_;
  WindowedExtremum<Duration> return_base_{5s};
  Duration route_increase_ = Duration::max();
  Timestamp route_change_time_ = kNever;
};

}  // namespace vuora::capacity_controller
