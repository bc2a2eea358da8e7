#include "lab/link/link_schedule.h"

#include <algorithm>

namespace vuora {

LinkSchedule::LinkSchedule(const Scenario& scenario, std::size_t group_index, Timestamp start_time)
    : start_time_(start_time), phases_{{&scenario.groups.at(group_index).link}} {
  for (const Event& event : scenario.events) {
    if (event.group_index != group_index) continue;
    if (event.action == Action::rebind) rebind_times_.push_back(start_time + event.time);
    if (event.action == Action::set_link) {
      phases_.back().end_time = start_time + event.time;
      phases_.push_back({&event.link});
    }
  }
}

LinkSchedule::CapacityInterval LinkSchedule::get_capacity(Timestamp time, bool is_upstream) const {
  const Phase& phase = find_phase(time);
  const LinkSettings& settings = *phase.settings;
  const Duration elapsed = std::max(time - start_time_, 0ns);
  CapacityInterval interval{phase.end_time, is_upstream ? settings.upstream_capacity : settings.capacity};
  if (const CapacityTrace* trace = settings.capacity_trace.get(); trace != nullptr && !is_upstream) {
    const Duration offset = elapsed % trace->period;
    const auto next_bin =
        std::ranges::upper_bound(trace->bins.begin() + 1, trace->bins.end(), offset, {}, &CapacityBin::start_time);
    const Duration bin_end = next_bin == trace->bins.end() ? trace->period : next_bin->start_time;
    interval = {std::min(interval.end_time, time + (bin_end - offset)), std::prev(next_bin)->capacity};
  }
  if (settings.hold > 0ns && settings.hold_interval > 0ns) {
    const Duration offset = elapsed % settings.hold_interval;
    const bool is_held = elapsed >= settings.hold_interval && offset < settings.hold;
    const Duration change_offset = is_held ? settings.hold : settings.hold_interval;
    interval.end_time = std::min(interval.end_time, time + (change_offset - offset));
    if (is_held) interval.capacity = {};
  }
  return interval;
}

std::uint32_t LinkSchedule::get_rebind_count(Timestamp time) const {
  return static_cast<std::uint32_t>(std::ranges::upper_bound(rebind_times_, time) - rebind_times_.begin());
}

const LinkSchedule::Phase& LinkSchedule::find_phase(Timestamp time) const {
  return *std::ranges::upper_bound(phases_.begin(), phases_.end() - 1, time, {}, &Phase::end_time);
}

}  // namespace vuora
