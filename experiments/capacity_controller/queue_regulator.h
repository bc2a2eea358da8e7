#pragma once

#include "queue_delay_tracker.h"

namespace vuora::capacity_controller {

/// A flow that has just proved more than its estimate paces at a higher gain for a round trip and this long.
inline constexpr Duration kGrowthDuration = 150ms;
inline constexpr WireBytes kFullDatagramSize{1'538};

/// The link's queue as one report shows it.
struct QueueObservation {
  const QueueDelayTracker& delays;
  WireRate capacity;  // The estimate before the report.
  Duration jitter{};
  Duration round_trip{};

  /// Returns the part of `queue_delay` that a datagram's own transmission and jitter do not explain.
  [[nodiscard]] Duration compute_waiting_time(Duration queue_delay) const;
  [[nodiscard]] Duration compute_target_delay() const;
};

/// Sets the pacing gain of a flow that fills its link, so that a short queue stays in the link. That queue fills short
/// pauses of the sender, and shows a higher capacity as it drains. A shallower buffer is kept just overflowing.
class QueueRegulator {
 public:
  /// `sent_size` is cumulative. `overflow_rate` is the mean fraction of bytes lost at a full queue.
  void update_gain(const QueueObservation& queue, WireBytes sent_size, double overflow_rate, bool is_growing,
                   Timestamp now);

  [[nodiscard]] double get_pacing_gain() const { return pacing_gain_; }
  /// Returns whether the queue has recently followed the gain, so that it is the flow's own.
  [[nodiscard]] bool owns_queue(Timestamp now) const;

 private:
  void update_drain_credit(WireBytes sent_size, WireRate capacity, Timestamp now);
  [[nodiscard]] double compute_min_gain(const QueueObservation& queue) const;

  Timestamp update_time_ = Timestamp::min();
  Timestamp empty_queue_time_ = kNever;
  Timestamp short_queue_time_ = kNever;
  WireBytes sent_size_;
  /// The link's time that the flow has used beyond its mean while it drains. A pause makes it negative.
  Duration drain_credit_{};
  double pacing_gain_ = 1;
};

}  // namespace vuora::capacity_controller
