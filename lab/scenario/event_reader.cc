#include "lab/scenario/event_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace vuora {
namespace {

/// Bounds the expanded events, which every process of a run holds, to about 25 MB.
constexpr std::int64_t kMaxEventCount = 100'000;
/// chrony's default `maxslewrate`.
constexpr double kDefaultSlewRatePpm = 83'333;

struct Occurrence {
  Duration time{};
  TomlTable* table = nullptr;
  std::optional<GatewayId> zone_gateway;  // One of the gateways that the table's `zone` names.
};

bool takes_gateway(Action action) {
  using enum Action;
  return std::ranges::count(
             std::array{pause_gateway, kill_gateway, start_gateway, drain_gateway, partition, set_uplink, set_ingest},
             action) > 0;
}

bool acts_on_desktops(const Event& event) {
  return event.action == Action::set_trace || event.action == Action::force_keyframe ||
         event.action == Action::restart_desktops || event.clock_role == Role::desktop;
}

/// Returns the gateways of the table's `zone`, or one empty value if it has none.
std::vector<std::optional<GatewayId>> read_zone_gateways(TomlTable& table, const ClusterSettings& cluster) {
  if (!table.has_key("zone") || !takes_gateway(table.read_enum<Action>("action").value())) return {std::nullopt};
  if (table.has_key("gateway")) table.reject_key("zone", "replaces gateway; set only one of them");
  std::vector<std::optional<GatewayId>> gateways;
  for (GatewayId gateway = table.read_integer("zone", 0, cluster.zone_count - 1).value();
       gateway < cluster.gateway_count; gateway += cluster.zone_count) {
    gateways.emplace_back(gateway);
  }
  return gateways;
}

void append_occurrences(TomlTable& table, const Scenario& scenario, std::vector<Occurrence>& occurrences) {
  table.require_keys({"at_s", "action"});
  Duration time = read_seconds(table, "at_s", 0, to_seconds(scenario.duration)).value_or(0s);
  const auto interval = read_seconds(table, "repeat_every_s", 0.001, kMaxScenarioSeconds);
  const auto count = table.read_integer("repeat_count", 1, kMaxEventCount);
  if (interval || count > 1) table.require_keys({"repeat_every_s", "repeat_count"});
  const std::vector<std::optional<GatewayId>> gateways = read_zone_gateways(table, scenario.cluster);
  for (std::int64_t index = 0; index < count.value_or(1) && time <= scenario.duration; ++index) {
    for (const std::optional<GatewayId> gateway : gateways) occurrences.push_back({time, &table, gateway});
    time += interval.value_or(0s);
    if (std::ssize(occurrences) > kMaxEventCount) {
      table.reject_key(count ? "repeat_count" : "at_s",
                       fmt::format("brings the scenario over its limit of {} events", kMaxEventCount));
    }
  }
}

/// Reads events in time order, because the meaning and validity of one depend on those before it.
class EventReader {
 public:
  EventReader(const Scenario& scenario, TraceCache& traces)
      : scenario_(scenario),
        traces_(traces),
        current_groups_(scenario.groups),
        is_gateway_running_(scenario.cluster.gateway_count, true),
        current_uplinks_(scenario.cluster.gateway_count, {scenario.cluster.scheduler.uplink_rate}) {}

  Event read_event(const Occurrence& occurrence) {
    TomlTable& table = *occurrence.table;
    zone_gateway_ = occurrence.zone_gateway;
    Event event{.time = occurrence.time, .action = table.read_enum<Action>("action").value_or(Action::set_trace)};
    switch (event.action) {
      case Action::set_trace:
        read_trace_change(table, event);
        break;
      case Action::force_keyframe:
        event.group_index = read_group_index(table);
        event.monitor_id = read_monitor_id(table, *event.group_index);
        table.require_keys({"size_bytes"});
        event.keyframe_size = {table.read_integer("size_bytes", 1, kMaxScenarioFrameBytes).value_or(0)};
        break;
      case Action::set_link:
        read_link_change(table, event);
        break;
      case Action::rebind:
        event.group_index = read_group_index(table);
        break;
      case Action::pause_clients:
      case Action::restart_clients:
      case Action::restart_desktops:
        event.group_index = read_group_index(table);
        event.duration = read_duration(table);
        break;
      case Action::pause_gateway:
      case Action::kill_gateway:
      case Action::start_gateway:
      case Action::drain_gateway:
        read_gateway_change(table, event);
        break;
      case Action::partition:
        event.gateway = read_gateway(table);
        event.side = table.read_enum<PartitionSide>("side").value_or(event.side);
        event.direction = table.read_enum<PartitionDirection>("direction").value_or(event.direction);
        event.duration = read_duration(table);
        break;
      case Action::set_uplink:
        read_uplink_change(table, event);
        break;
      case Action::set_ingest:
        event.gateway = read_gateway(table);
        table.require_keys({"loss_percent"});
        event.loss_percent = table.read_number("loss_percent", 0, 100).value_or(0);
        break;
      case Action::slew_clock:
        read_clock_slew(table, event);
        break;
      case Action::stop_service:
        read_service_outage(table, event);
        break;
    }
    table.reject_unknown_keys();
    if (event.group_index && scenario_.groups[*event.group_index].observed_group_index && acts_on_desktops(event)) {
      table.reject_key("group", "must name the observed group, because observers have no desktops of their own");
    }
    return event;
  }

 private:
  struct Uplink {
    WireRate capacity;
    double loss_percent = 0;
  };

  static Duration read_duration(TomlTable& table) {
    table.require_keys({"duration_s"});
    return read_seconds(table, "duration_s", 0, kMaxScenarioSeconds).value_or(0s);
  }

  std::size_t read_group_index(TomlTable& table) const {
    table.require_keys({"group"});
    const std::string name = table.read_string("group").value_or("");
    const auto group = std::ranges::find(scenario_.groups, name, &Group::name);
    if (group != scenario_.groups.end()) return group - scenario_.groups.begin();
    std::vector<std::string> names;
    std::ranges::transform(scenario_.groups, std::back_inserter(names), &Group::name);
    table.reject_key("group", fmt::format("must be one of {:?}, got {:?}", fmt::join(names, ", "), name));
  }

  GatewayId read_gateway(TomlTable& table) const {
    if (zone_gateway_) return *zone_gateway_;
    table.require_keys({"gateway"});
    return table.read_integer("gateway", 0, scenario_.cluster.gateway_count - 1).value_or(0);
  }

  std::optional<MonitorId> read_monitor_id(TomlTable& table, std::size_t group_index) const {
    return table.read_integer("monitor", 0, scenario_.groups[group_index].monitor_count - 1);
  }

  void read_trace_change(TomlTable& table, Event& event) {
    const std::size_t group_index = read_group_index(table);
    Group& group = current_groups_[group_index];
    if (!table.has_key("size_scale")) table.require_keys({"trace"});
    if (!group.trace) table.reject_key("group", "must name a group that has a trace, not a video");
    event.group_index = group_index;
    event.monitor_id = read_monitor_id(table, group_index);
    event.trace = traces_.read_trace_key(table);
    if (!event.trace) event.trace = group.trace;
    if (!event.monitor_id) group.trace = event.trace;
    event.size_scale = read_size_scale(table).value_or(event.size_scale);
  }

  void read_link_change(TomlTable& table, Event& event) {
    const std::size_t group_index = read_group_index(table);
    const LinkSettings& initial_link = scenario_.groups[group_index].link;
    event.group_index = group_index;
    event.link = read_link_keys(table, current_groups_[group_index].link, traces_);
    event.link.queue_size = initial_link.capacity * event.link.queue_duration;
    if (event.link.sessions_per_link != initial_link.sessions_per_link) {
      table.reject_key("sessions_per_link", fmt::format("must stay {} throughout the run, got {}",
                                                        initial_link.sessions_per_link, event.link.sessions_per_link));
    }
    current_groups_[group_index].link = event.link;
  }

  void read_gateway_change(TomlTable& table, Event& event) {
    const GatewayId gateway = read_gateway(table);
    const bool is_start = event.action == Action::start_gateway;
    if (is_gateway_running_[gateway] == is_start) {
      table.reject_key(zone_gateway_ ? "zone" : "gateway",
                       fmt::format("{} be a {} gateway for {} at {} s, got {}",
                                   zone_gateway_ ? "names gateways that each must" : "must",
                                   is_start ? "killed or drained" : "running", get_enum_name(event.action),
                                   to_seconds(event.time), gateway));
    }
    is_gateway_running_[gateway] = is_start || event.action == Action::pause_gateway;
    event.gateway = gateway;
    if (event.action == Action::pause_gateway) event.duration = read_duration(table);
    if (event.action == Action::kill_gateway) event.silent = table.read_boolean("silent").value_or(false);
    if (is_start) event.wipe = table.read_boolean("wipe").value_or(false);
  }

  /// A key that the event omits keeps its current value.
  void read_uplink_change(TomlTable& table, Event& event) {
    const GatewayId gateway = read_gateway(table);
    if (!table.has_key("loss_percent")) table.require_keys({"capacity_mbps"});
    Uplink& uplink = current_uplinks_[gateway];
    uplink.capacity = read_wire_rate(table, "capacity_mbps").value_or(uplink.capacity);
    uplink.loss_percent = table.read_number("loss_percent", 0, 100).value_or(uplink.loss_percent);
    event.gateway = gateway;
    event.uplink_capacity = uplink.capacity;
    event.loss_percent = uplink.loss_percent;
  }

  void read_clock_slew(TomlTable& table, Event& event) {
    const std::size_t group_index = read_group_index(table);
    table.require_keys({"role", "offset_ms"});
    event.group_index = group_index;
    event.clock_role = table.read_enum<Role>("role").value_or(event.clock_role);
    const double offset_s = to_seconds(read_milliseconds(table, "offset_ms", -60'000, 60'000).value_or(0s));
    const double rate = table.read_number("rate_ppm", 1, 500'000).value_or(kDefaultSlewRatePpm) * 1e-6;
    event.clock_speed = 1 + std::copysign(rate, offset_s);
    event.duration = from_seconds(std::abs(offset_s) / rate);
    Duration& end_time = slew_end_times_[{group_index, event.clock_role}];
    if (event.time < end_time) {
      table.reject_key("at_s", fmt::format("must be at least {:g}, when the previous slew of this clock ends, got {:g}",
                                           to_seconds(end_time), to_seconds(event.time)));
    }
    end_time = event.time + event.duration;
  }

  void read_service_outage(TomlTable& table, Event& event) const {
    if (scenario_.cluster.services != ServiceMode::external) {
      table.reject_key("action", R"("stop_service" requires cluster.services = "external")");
    }
    table.require_keys({"service"});
    event.service = table.read_enum<Service>("service").value_or(event.service);
    event.duration = read_duration(table);
    event.wipe = table.read_boolean("wipe").value_or(false);
  }

  const Scenario& scenario_;
  TraceCache& traces_;
  std::optional<GatewayId> zone_gateway_;  // Of the current occurrence.
  std::vector<Group> current_groups_;
  std::vector<bool> is_gateway_running_;
  std::vector<Uplink> current_uplinks_;
  std::map<std::pair<std::size_t, Role>, Duration> slew_end_times_;
};

}  // namespace

std::vector<Event> read_events(std::span<TomlTable> tables, const Scenario& scenario, TraceCache& traces) {
  std::vector<Occurrence> occurrences;
  for (TomlTable& table : tables) append_occurrences(table, scenario, occurrences);
  std::ranges::stable_sort(occurrences, {}, &Occurrence::time);

  EventReader reader(scenario, traces);
  std::vector<Event> events;
  events.reserve(occurrences.size());
  for (const Occurrence& occurrence : occurrences) events.push_back(reader.read_event(occurrence));
  return events;
}

}  // namespace vuora
