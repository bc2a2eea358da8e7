#include "lab/scenario/observer_groups.h"

#include <fmt/core.h>

#include "core/protocol/observer.h"

namespace vuora {

std::optional<Group> read_observer_group(TomlTable& table, Group& group, const Scenario& scenario, TraceCache& traces) {
  group.observer_count = static_cast<int>(table.read_integer("observer_count", 0, kMaxObserverCount).value_or(0));
  Group observers = group;
  observers.name += ".observers";
  observers.session_count *= std::exchange(observers.observer_count, 0);
  observers.observed_group_index = scenario.groups.size();
  observers.weight = 1;
  observers.input_hz = 0;
  observers.camera_rate = observers.channel_rate = {};

  TomlTable link_table = table.read_table("observer_link");
  observers.link = read_link_keys(link_table, group.link, traces);
  observers.link.queue_size = observers.link.capacity * observers.link.queue_duration;

  const double stop_s = to_seconds(group.stop_time.value_or(scenario.duration));
  if (const auto time = read_seconds(table, "observer_start_s", to_seconds(group.start_time), stop_s)) {
    observers.start_time = *time;
  }
  if (const auto time = read_seconds(table, "observer_stop_s", 0, stop_s)) observers.stop_time = time;
  if (group.observer_count == 0) return std::nullopt;
  const Duration last_start_time = observers.start_time + group.ramp;
  const bool has_own_times = table.has_key("observer_start_s") || table.has_key("observer_stop_s");
  if (has_own_times && last_start_time >= observers.stop_time.value_or(scenario.duration)) {
    table.reject_key(
        table.has_key("observer_stop_s") ? "observer_stop_s" : "observer_start_s",
        fmt::format("must let the observers stop after the last has started, at {} s", to_seconds(last_start_time)));
  }
  return observers;
}

void add_observer_group(Scenario& scenario, Group observers) {
  const Group& group = scenario.groups[observers.observed_group_index.value()];
  const SessionId first_id = scenario.sessions.size();
  const std::size_t first_link_index = scenario.sessions.back().link_index + 1;
  for (SessionId user_id = 0; user_id < first_id; ++user_id) {
    if (scenario.sessions[user_id].group_index != observers.observed_group_index) continue;
    scenario.sessions[user_id].first_observer_id = scenario.sessions.size();
    for (int count = 0; count < group.observer_count; ++count) {
      const SessionId session_id = scenario.sessions.size();
      scenario.sessions.push_back(
          {.session_id = session_id,
           .group_index = scenario.groups.size(),
           .link_index = first_link_index + ((session_id - first_id) / observers.link.sessions_per_link),
           .start_time = scenario.sessions[user_id].start_time + (observers.start_time - group.start_time),
           .stop_time = observers.stop_time.value_or(scenario.duration),
           .observed_session_id = user_id});
    }
  }
  scenario.groups.push_back(std::move(observers));
}

}  // namespace vuora
