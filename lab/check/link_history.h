#pragma once

#include <functional>

#include "lab/check/interval.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Returns how many sessions use a link at `time`, and at least 1. `start_times` has the start of each, in order.
[[nodiscard]] inline int count_started_sessions(std::span<const Duration> start_times, Duration time) {
  return std::max(static_cast<int>(std::ranges::upper_bound(start_times, time) - start_times.begin()), 1);
}

/// The true state of one group's access links over time, from the scenario alone.
class LinkHistory {
 public:
  /// A period of constant capacity. Here and below, that is the sustained rate, which a policer limits too.
  struct Segment {
    WireRate capacity;
    Duration end_time{};
  };
  struct DelayRange {
    Duration minimum{};
    Duration maximum{};
  };

  /// `scenario` must outlive the history.
  LinkHistory(const Scenario& scenario, std::size_t group_index);

  [[nodiscard]] const LinkSettings& get_settings(Duration time) const { return *find_phase(time).settings; }
  /// Returns the period between the set_link events around `time`.
  [[nodiscard]] Interval get_phase_interval(Duration time) const { return find_phase(time).interval; }
  /// Returns the wire bytes that one link can carry in `interval`.
  [[nodiscard]] double compute_capacity(Interval interval) const;
  [[nodiscard]] Segment find_segment(Duration time) const;
  /// The same as compute_capacity for a short `step`, but at most at the lowest capacity of the preceding 500 ms or two
  /// round trips. A sender cannot know of more.
  [[nodiscard]] double compute_known_capacity(Interval step) const;
  /// Returns what the link passes at once beyond its sustained rate.
  [[nodiscard]] WireBytes get_bucket_size(Duration time) const;
  [[nodiscard]] DelayRange find_delay_range(Interval interval) const;
  /// Returns the longest one-way delay in `transit`. A link keeps its order, so that includes the wait until the last
  /// datagram of an earlier, longer route has arrived.
  [[nodiscard]] Duration compute_propagation_delay(Interval transit) const;
  /// Returns when the link's settings and capacity satisfy `predicate`, until 2 s after the run.
  [[nodiscard]] IntervalSet find_periods(const std::function<bool(const LinkSettings&, WireRate)>& predicate) const;
  /// Returns whether `interval` has no set_link event, capacity trace or hold.
  [[nodiscard]] bool is_steady(Interval interval) const;

  /// Returns when the link delivers nothing.
  [[nodiscard]] const IntervalSet& get_outages() const { return outages_; }
  /// Returns when a session's part of the link is worse than promise 5 covers. It includes the outages.
  /// `start_times` has the start of each session on the link, in order.
  [[nodiscard]] IntervalSet find_degradations(std::span<const Duration> start_times) const;
  /// Returns when that part is too little for picture_age, which counts as an outage.
  [[nodiscard]] IntervalSet find_picture_outages(std::span<const Duration> start_times) const;

 private:
  struct Phase {
    Interval interval;
    const LinkSettings* settings = nullptr;
  };

  [[nodiscard]] const Phase& find_phase(Duration time) const;
  /// The same as find_periods, but `predicate` also gets the number of sessions on the link.
  [[nodiscard]] IntervalSet find_shared_periods(
      std::span<const Duration> start_times,
      const std::function<bool(const LinkSettings&, WireRate, int)>& predicate) const;

  Duration end_time_;
  std::vector<Phase> phases_;
  IntervalSet outages_;
};

}  // namespace vuora
