#pragma once

#include "congestion_controller.h"

namespace vuora::capacity_controller {

struct LinkObservation {
  WireRate capacity;
  WireRate delivery_rate;
  Duration queue_delay{};
  Duration queue_growth{};
  Duration jitter{};
  std::int64_t datagram_count = 0;
  std::int64_t lost_count = 0;
  std::span<const DeliverySample> samples;
  Duration round_trip{};
};

/// Finds a flow's part of a link that it shares, by additive increase and multiplicative decrease on the queue delay.
/// All flows of the link see the same delay, so their limits converge to equal values.
class ShareLimiter {
 public:
  void update_limit(const LinkObservation& link, Timestamp now);
  /// Returns kMaxCapacity while the flow appears to have the link to itself.
  [[nodiscard]] WireRate get_limit() const { return limit_; }
  /// Returns whether the shared queue has recently overflowed at a low delay, so that it cannot absorb whole frames.
  [[nodiscard]] bool is_queue_short(Timestamp now) const;

 private:
  /// Returns the queue delay that this flow would cause on a link of its own.
  Duration update_own_queue(const LinkObservation& link);
  /// Returns whether other traffic keeps a queue full that is too short to show as congestion by its delay.
  bool detect_overflow(const LinkObservation& link, Duration own_delay);
  void decrease_limit(const LinkObservation& link, Timestamp now);
  void increase_limit(Timestamp now);

  WireRate limit_ = kMaxCapacity;
  Timestamp update_time_;
  Timestamp own_queue_end_time_ = Timestamp::min();
  Timestamp congestion_start_time_ = kNever;
  Timestamp decrease_time_ = Timestamp::min();
  Timestamp overflow_time_ = Timestamp::min();
  Duration delay_at_decrease_{};
  double mean_loss_rate_ = 0;
  Duration mean_foreign_delay_{};
};

}  // namespace vuora::capacity_controller
