#pragma once

#include <boost/container/static_vector.hpp>

#include "queue_delay_tracker.h"

namespace vuora::capacity_controller {

/// Derives lower bounds of a link's capacity from any traffic: bytes that entered the link no earlier than one time,
/// and had arrived by another.
class DeliveryRateBound {
 public:
  /// With kPacingLimitLifetime, no byte behind a pacing limit is older than 3 s.
  static constexpr Duration kMaxIntervalDuration = 180ms;

  struct Bounds {
    WireRate tight;         // Too high if the base delay is, or if a host held datagrams after the link.
    WireRate conservative;  // Allows for both errors.
  };

  /// Returns the highest bounds of the intervals that end with `sample`. `jitter` is at least the mean random delay.
  /// `departure_time` is when the sample would have arrived had nothing held it after the link.
  [[nodiscard]] Bounds add_sample(const DeliverySample& sample, Timestamp departure_time, const BaseDelay& base,
                                  Duration jitter);

 private:
  /// Recent times, on the client's clock, each with the most that the link had delivered by then.
  class IntervalStarts {
   public:
    void add_start(Timestamp time, WireBytes delivered_size);
    void remove_starts_before(Timestamp time);
    /// Returns the highest rate from any start, over at least `min_duration`.
    [[nodiscard]] WireRate find_max_rate(Timestamp end_time, WireBytes delivered_size, Duration min_duration) const;

   private:
    struct Start {
      Timestamp time;
      WireBytes delivered_size;
    };

    static constexpr std::size_t kMaxStartCount = 6;

    /// Their lower convex hull, oldest first. No other start gives the highest rate to any end.
    boost::container::static_vector<Start, kMaxStartCount> starts_;
  };

  WireBytes delivered_size_;
  IntervalStarts send_starts_;
  IntervalStarts arrival_starts_;
};

}  // namespace vuora::capacity_controller
