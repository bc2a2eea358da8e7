#pragma once

#include "lab/check/interval.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// The true state of one group's access links over time, from the scenario alone.
class LinkHistory {
 public:
  /// `scenario` must outlive the history.
  LinkHistory(const Scenario& scenario, std::size_t group_index);

  [[nodiscard]] const LinkSettings& get_settings(Duration time) const { return *find_phase(time).settings; }
  /// Returns the period between the set_link events around `time`.
  [[nodiscard]] Interval get_phase_interval(Duration time) const { return find_phase(time).interval; }
  /// Returns the wire bytes that one link can carry in `interval`.
  [[nodiscard]] double compute_capacity(Interval interval) const;
  /// Returns whether `interval` has no set_link event, capacity trace or hold.
  [[nodiscard]] bool is_steady(Interval interval) const;

  /// Returns when the link delivers nothing.
  [[nodiscard]] const IntervalSet& get_outages() const { return outages_; }
  /// Returns when a session's part of the link is worse than promise 5 covers. It includes the outages.
  [[nodiscard]] const IntervalSet& get_degradations() const { return degradations_; }

 private:
  struct Phase {
    Interval interval;
    const LinkSettings* settings = nullptr;
  };
  /// A period of constant capacity.
  struct Segment {
    WireRate capacity;
    Duration end_time{};
  };

  [[nodiscard]] const Phase& find_phase(Duration time) const;
  [[nodiscard]] Segment find_segment(Duration time) const;

  std::vector<Phase> phases_;
  IntervalSet outages_;
  IntervalSet degradations_;
};

}  // namespace vuora
