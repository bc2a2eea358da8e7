#pragma once

#include "lab/scenario/scenario.h"

namespace vuora {

/// A group's access link as a function of time: its settings, capacity trace, holds and rebindings.
class LinkSchedule {
 public:
  /// A time range of constant capacity.
  struct CapacityInterval {
    Timestamp end_time = Timestamp::min();
    WireRate capacity;  // 0 during an outage or a hold.
  };

  /// `scenario` must outlive the schedule. `start_time` is the scenario's time 0.
  LinkSchedule(const Scenario& scenario, std::size_t group_index, Timestamp start_time);

  [[nodiscard]] const LinkSettings& get_settings(Timestamp time) const { return *find_phase(time).settings; }
  [[nodiscard]] CapacityInterval get_capacity(Timestamp time, bool is_upstream) const;
  [[nodiscard]] std::uint32_t get_rebind_count(Timestamp time) const;

 private:
  struct Phase {
    const LinkSettings* settings;
    Timestamp end_time = kNever;
  };

  [[nodiscard]] const Phase& find_phase(Timestamp time) const;

  Timestamp start_time_;
  std::vector<Phase> phases_;
  std::vector<Timestamp> rebind_times_;
};

}  // namespace vuora
