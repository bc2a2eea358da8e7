#pragma once

#include <optional>
#include <vector>

#include "collapse_detector.h"
#include "queue_regulator.h"

namespace vuora::capacity_controller {

/// Holds an unresponsive flow at the rate of its link, or of its part of a shared link. Such a flow is one endless
/// train, so its delivery rate is the capacity.
class BacklogController {
 public:
  struct Link : QueueObservation {
    WireRate train_capacity;  // What the report's trains make of `capacity`.
    WireRate peak_rate;       // The highest delivery rate over any interval that ends in the report.
    bool has_long_train = false;
    bool has_longer_route = false;
  };

  /// Returns the capacity, or nothing unless the link has limited the flow within the last second.
  [[nodiscard]] std::optional<WireRate> add_report(const DeliveryReport& report, const Link& link, Timestamp now);

  [[nodiscard]] bool is_overflowing() const;
  [[nodiscard]] const QueueRegulator& get_regulator() const { return regulator_; }
  [[nodiscard]] Duration get_gap_error() const { return collapse_.get_gap_error(); }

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
  void record_report(const DeliveryReport& report, const Link& link, Timestamp now);
  void append_point(const Point& point);
  void update_overflow_rate(const Point& previous, const Link& link);
  [[nodiscard]] bool is_congested(const Link& link) const;
  /// Returns `link.train_capacity` if it applies to this flow, and otherwise `link.capacity`.
  [[nodiscard]] WireRate estimate_capacity_from_trains(std::span<const Point> interval, const Link& link) const;
  /// Returns `capacity`, or a higher rate that the link has carried.
  WireRate raise_capacity(WireRate capacity, const Link& link, Timestamp now);
  /// Returns the highest rate that the link has provably carried up to the newest point.
  [[nodiscard]] WireRate compute_lower_bound(const Link& link) const;
  /// These return kMaxCapacity unless the link, by its delay or by its loss, limited the flow throughout `interval`.
  [[nodiscard]] WireRate compute_delay_bound(std::span<const Point> interval, const Link& link) const;
  [[nodiscard]] WireRate compute_loss_bound(std::span<const Point> interval, const Link& link) const;
  /// Returns the rate at which datagrams would not meet in the link, so that a lower one prevents no overflow.
  [[nodiscard]] static WireRate compute_unbuffered_rate(std::span<const Point> interval, Duration jitter);
  [[nodiscard]] static bool is_paced(std::span<const Point> interval, WireRate capacity);

  std::vector<Point> points_;
  Timestamp pause_end_time_ = Timestamp::min();  // On the client's clock, as is the next member.
  Timestamp collapse_time_ = Timestamp::min();
  Timestamp saturation_end_time_ = Timestamp::min();
  Timestamp growth_end_time_ = Timestamp::min();
  Timestamp step_end_time_ = Timestamp::min();
  WireRate settled_capacity_;  // Before the current growth, or at its latest step.
  WindowedExtremum<Duration, std::greater<>> queue_depth_{2s};
  double overflow_rate_ = 0;  // The mean fraction of bytes lost at a full queue.
  CollapseDetector collapse_;
  QueueRegulator regulator_;
};

}  // namespace vuora::capacity_controller
