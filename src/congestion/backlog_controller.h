#pragma once

#include <optional>
#include <vector>

#include "congestion/queue_delay_tracker.h"

namespace vuora {

/// A flow that has just proved more than its estimate paces at a higher gain for a round trip and this long.
inline constexpr Duration kGrowthDuration = 150ms;

/// Holds an unresponsive flow at the rate of its link, or of its part of a shared link. Such a flow is one endless
/// train, so its delivery rate is the capacity, and its pacing gain keeps a short queue in the link. That queue fills
/// short pauses of the sender, and shows a higher capacity as it drains. A shallower buffer is kept just overflowing.
class BacklogController {
 public:
  struct Link {
    const QueueDelayTracker& delays;
    WireRate capacity;        // The estimate before the report.
    WireRate train_capacity;  // What the report's trains make of it.
    Duration jitter{};
    bool has_long_train = false;
    bool has_longer_route = false;
  };

  /// Returns the capacity, or nothing unless the link has limited the flow within the last second.
  [[nodiscard]] std::optional<WireRate> add_report(const DeliveryReport& report, const Link& link, Timestamp now);

  [[nodiscard]] double get_pacing_gain() const { return pacing_gain_; }
  /// Returns whether the queue has emptied on one of the last two attempts, so that it is the flow's own.
  [[nodiscard]] bool owns_queue(Timestamp now) const;

 private:
  /// The state at the last datagram of a report. The sizes are cumulative.
  struct Point {
    Timestamp send_time;
    Timestamp arrival_time;
    WireBytes covered_size;
    WireBytes received_size;
    WireBytes sampled_size;  // Without the datagrams that arrived after a report had covered them.
    Duration queue_delay{};
    Duration max_delay{};  // Of the report's datagrams, above the base delay.
  };

  /// Returns the newest points that span `duration`, or none if all span less.
  [[nodiscard]] std::span<const Point> select_interval(Duration duration) const;
  [[nodiscard]] bool is_queue_full(const Link& link) const;
  [[nodiscard]] bool is_overflowing() const;
  void append_point(const Point& point);
  void update_overflow_rate(const Point& previous, const Link& link);
  /// Returns the highest rate that the link has provably carried up to the newest point.
  [[nodiscard]] WireRate compute_lower_bound(const Link& link) const;
  /// These return kMaxCapacity unless the link, by its delay or by its loss, limited the flow throughout `interval`.
  [[nodiscard]] WireRate compute_delay_bound(std::span<const Point> interval, const Link& link,
                                             Duration target_delay) const;
  [[nodiscard]] WireRate compute_loss_bound(std::span<const Point> interval, const Link& link) const;
  /// Returns the delivery rate if that has fallen under half of the sending rate, and otherwise kMaxCapacity.
  [[nodiscard]] WireRate compute_collapse_bound(const Link& link) const;
  /// Returns the rate at which datagrams would not meet in the link, so that a lower one prevents no overflow.
  [[nodiscard]] static WireRate compute_unbuffered_rate(std::span<const Point> interval, Duration jitter);
  [[nodiscard]] static bool is_paced(std::span<const Point> interval, WireRate capacity);
  void update_pacing_gain(const Link& link, Duration target_delay, Timestamp now);

  std::vector<Point> points_;
  Timestamp pause_end_time_ = Timestamp::min();  // On the client's clock.
  Timestamp saturation_end_time_ = Timestamp::min();
  Timestamp growth_end_time_ = Timestamp::min();
  Timestamp empty_queue_time_ = kNever;
  WindowedExtremum<Duration, std::greater<>> queue_depth_{2s};
  double overflow_rate_ = 0;  // The mean fraction of bytes lost at a full queue.
  double pacing_gain_ = 1;
};

}  // namespace vuora
