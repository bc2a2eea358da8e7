#include "lab/scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "core/protocol/token.h"
#include "core/session/gateway/gateway_core_config.h"
#include "lab/scenario/event_reader.h"
#include "lab/scenario/observer_groups.h"

namespace vuora {
namespace {

/// 1,000 gateways of 1,000 sessions each.
constexpr std::int64_t kMaxSessionCount = 1'000'000;
constexpr std::int64_t kMaxGatewayCount = 10'000;
/// Far over the gateway's per-session limit, so that a scenario can exercise it.
constexpr double kMaxMessageHz = 100'000;

ClusterSettings read_cluster(TomlTable table) {
  ClusterSettings cluster;
  SchedulerConfig& scheduler = cluster.scheduler;
  cluster.gateway_count = table.read_integer("gateway_count", 1, kMaxGatewayCount).value_or(cluster.gateway_count);
  cluster.zone_count = table.read_integer("zone_count", 1, cluster.gateway_count).value_or(cluster.zone_count);
  cluster.seed_gateway = table.read_integer("seed_gateway", 0, cluster.gateway_count - 1);
  scheduler.uplink_rate = read_wire_rate(table, "uplink_mbps").value_or(scheduler.uplink_rate);
  cluster.uplink_queue_duration =
      read_milliseconds(table, "uplink_queue_ms", 0.1, 60'000).value_or(cluster.uplink_queue_duration);
  cluster.max_sessions = table.read_integer("max_sessions", 1, kMaxSessionCount).value_or(cluster.max_sessions);
  scheduler.kind = table.read_enum<SchedulerKind>("scheduler").value_or(scheduler.kind);
  cluster.services = table.read_enum<ServiceMode>("services").value_or(cluster.services);
  scheduler.debt_policy = table.read_enum<DebtPolicy>("debt_policy").value_or(scheduler.debt_policy);
  cluster.transport.estimator = table.read_enum<EstimatorKind>("estimator").value_or(cluster.transport.estimator);
  cluster.transport.repair = table.read_enum<RepairMode>("repair").value_or(cluster.transport.repair);
  cluster.thread_count = table.read_integer("thread_count", 1, kMaxShardCount);
  cluster.gateway_core_count = table.read_integer("gateway_core_count", 1, 1'024);
  cluster.ip_version = table.read_boolean("ipv6").value_or(false) ? IpVersion::v6 : IpVersion::v4;
  table.reject_unknown_keys();
  return cluster;
}

AccountSettings read_account(TomlTable& table, const Scenario& scenario) {
  AccountSettings account{.name = table.read_string("name").value_or("")};
  account.weight = table.read_integer("weight", 1, kMaxWeight).value_or(account.weight);
  if (const auto mbps = table.read_number("max_mbps", kMinRateLimit.to_mbps(), kMaxRateLimit.to_mbps())) {
    account.max_rate = WireRate::from_mbps(*mbps);
  }
  table.reject_unknown_keys();
  table.require_keys({"name"});
  if (account.name.empty() || account.name.size() > kMaxAccountSize ||
      std::ranges::count(scenario.accounts, account.name, &AccountSettings::name) > 0) {
    table.reject_key("name",
                     fmt::format("must be unique and have 1 to {} bytes, got {:?}", kMaxAccountSize, account.name));
  }
  return account;
}

void read_account_key(TomlTable& table, Group& group, const Scenario& scenario) {
  const std::string default_name =
      group.name.size() <= kMaxAccountSize ? group.name : fmt::format("group-{}", scenario.groups.size());
  group.account = table.read_string("account").value_or(default_name);
  if (group.account.size() > kMaxAccountSize) {
    table.reject_key("account",
                     fmt::format("must have at most {} bytes, got {}", kMaxAccountSize, group.account.size()));
  }
  const auto account = std::ranges::find(scenario.accounts, group.account, &AccountSettings::name);
  if (account != scenario.accounts.end()) group.account_index = account - scenario.accounts.begin();
}

void read_encoder_keys(TomlTable& table, Group& group, TraceCache& traces) {
  group.trace = traces.read_trace_key(table);
  group.video = table.read_path("video").value_or("");
  group.size_scale = read_size_scale(table).value_or(group.size_scale);
  if (const auto mbps = table.read_number("max_mbps", 0.001, 100'000)) group.max_rate = PayloadRate::from_mbps(*mbps);
  group.adaptive = table.read_boolean("adaptive").value_or(group.adaptive);
  group.limits_frame_size = table.read_boolean("limits_frame_size").value_or(false);
  group.reroutes_on_silence = table.read_boolean("reroutes_on_silence").value_or(true);
  group.feedback_lag_frames =
      static_cast<int>(table.read_integer("feedback_lag_frames", 0, 1'000).value_or(group.feedback_lag_frames));
  if (const auto size = table.read_integer("keyframe_bytes", 1, kMaxScenarioFrameBytes)) group.keyframe_size = {*size};
  group.monitor_count = static_cast<MonitorId>(table.read_integer("monitor_count", 1, kMaxMonitorCount).value_or(1));
  group.aligned = table.read_boolean("aligned").value_or(group.aligned);
}

void read_session_keys(TomlTable& table, Group& group, const Scenario& scenario) {
  group.weight = table.read_integer("weight", 1, kMaxWeight).value_or(group.weight);
  group.gateway = table.read_integer("gateway", 0, scenario.cluster.gateway_count - 1);
  group.start_time = read_seconds(table, "start_s", 0, to_seconds(scenario.duration)).value_or(group.start_time);
  group.ramp = read_seconds(table, "ramp_s", 0, kMaxScenarioSeconds).value_or(group.ramp);
  group.stop_time = read_seconds(table, "stop_s", 0, to_seconds(scenario.duration));
  group.cursor_hz = table.read_number("cursor_hz", 0, kMaxMessageHz).value_or(group.cursor_hz);
  group.input_hz = table.read_number("input_hz", 0, kMaxMessageHz).value_or(group.input_hz);
  group.audio_hz = table.read_number("audio_hz", 0, kMaxMessageHz).value_or(group.audio_hz);
  group.cursor_shape_hz = table.read_number("cursor_shape_hz", 0, kMaxMessageHz).value_or(group.cursor_shape_hz);
  group.camera_rate = PayloadRate::from_mbps(table.read_number("camera_mbps", 0, 25).value_or(0));
  group.channel_rate = PayloadRate::from_mbps(table.read_number("channel_mbps", 0, 100'000).value_or(0));
  if (const auto kilobytes = table.read_number("receive_buffer_kb", 2, 1'000'000)) {
    group.receive_buffer_bytes = static_cast<int>(*kilobytes * 1'000);
  }
  group.clock_offset = read_seconds(table, "clock_offset_s", -1e9, 1e9).value_or(group.clock_offset);
}

void validate_group(const TomlTable& table, const Group& group, const Scenario& scenario) {
  table.reject_unknown_keys();
  table.require_keys({"name", "session_count"});
  if (group.name.empty() || std::ranges::count(scenario.groups, group.name, &Group::name) > 0) {
    table.reject_key("name", fmt::format("must be unique and not empty, got {:?}", group.name));
  }
  if (group.video.empty()) {
    table.require_keys({"trace"});
  } else if (group.trace) {
    table.reject_key("video", "replaces trace; set only one of them");
  } else if (group.monitor_count > 1) {
    table.reject_key("monitor_count", fmt::format("must be 1 with video, got {}", int{group.monitor_count}));
  } else if (!std::filesystem::is_regular_file(group.video)) {
    table.reject_key("video", "must be an existing file, got " + group.video.string());
  }
  const Duration stop_time = group.stop_time.value_or(scenario.duration);
  if (group.start_time >= stop_time) {
    table.reject_key("start_s",
                     fmt::format("must be less than {} ({}), got {}", group.stop_time ? "stop_s" : "duration_s",
                                 to_seconds(stop_time), to_seconds(group.start_time)));
  }
  if (group.start_time + group.ramp > stop_time) {
    table.reject_key("ramp_s", fmt::format("must be a number from 0 to {}, when the group stops, got {}",
                                           to_seconds(stop_time - group.start_time), to_seconds(group.ramp)));
  }
}

Group read_group(TomlTable& table, const Scenario& scenario, TraceCache& traces, std::vector<Group>& observer_groups) {
  Group group;
  group.name = table.read_string("name").value_or("");
  const std::int64_t max_session_count = kMaxSessionCount - std::ssize(scenario.sessions);
  group.session_count = static_cast<int>(table.read_integer("session_count", 1, max_session_count).value_or(0));
  read_account_key(table, group, scenario);
  read_encoder_keys(table, group, traces);
  read_session_keys(table, group, scenario);
  TomlTable link_table = table.read_table("link");
  group.link = read_link_keys(link_table, group.link, traces);
  group.link.queue_size = group.link.capacity * group.link.queue_duration;
  if (std::optional<Group> observers = read_observer_group(table, group, scenario, traces)) {
    observer_groups.push_back(std::move(*observers));
  }
  validate_group(table, group, scenario);
  return group;
}

void add_group(Scenario& scenario, Group group) {
  const std::size_t first_link_index = scenario.sessions.empty() ? 0 : scenario.sessions.back().link_index + 1;
  for (int index = 0; index < group.session_count; ++index) {
    scenario.sessions.push_back({.session_id = scenario.sessions.size(),
                                 .group_index = scenario.groups.size(),
                                 .link_index = first_link_index + (index / group.link.sessions_per_link),
                                 .start_time = group.start_time + (group.ramp / group.session_count * index),
                                 .stop_time = group.stop_time.value_or(scenario.duration)});
  }
  scenario.groups.push_back(std::move(group));
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path) {
  TomlTable root = TomlTable::parse_file(path);
  Scenario scenario;
  scenario.seed = root.read_integer("seed", 0, std::numeric_limits<std::int64_t>::max()).value_or(scenario.seed);
  scenario.duration = read_seconds(root, "duration_s", 0.001, kMaxScenarioSeconds).value_or(0s);
  scenario.warmup = read_seconds(root, "warmup_s", 0, kMaxScenarioSeconds).value_or(scenario.warmup);
  scenario.cluster = read_cluster(root.read_table("cluster"));
  std::vector<TomlTable> account_tables = root.read_tables("accounts");
  for (TomlTable& table : account_tables) scenario.accounts.push_back(read_account(table, scenario));
  std::vector<TomlTable> group_tables = root.read_tables("groups");
  std::vector<TomlTable> event_tables = root.read_tables("events");
  root.reject_unknown_keys();
  root.require_keys({"duration_s"});
  if (root.has_key("warmup_s") && scenario.warmup > scenario.duration) {
    root.reject_key("warmup_s", fmt::format("must be a number from 0 to duration_s ({}), got {}",
                                            to_seconds(scenario.duration), to_seconds(scenario.warmup)));
  }
  if (group_tables.empty()) root.reject_key("groups", "is required: add at least one [[groups]] table");

  TraceCache traces;
  std::vector<Group> observer_groups;
  for (TomlTable& table : group_tables) add_group(scenario, read_group(table, scenario, traces, observer_groups));
  for (Group& observers : observer_groups) {
    const TomlTable& table = group_tables[observers.observed_group_index.value()];
    if (std::ranges::count(scenario.groups, observers.name, &Group::name) > 0) {
      table.reject_key("observer_count", fmt::format("adds the group {:?}, whose name is taken", observers.name));
    }
    if (std::ssize(scenario.sessions) + observers.session_count > kMaxSessionCount) {
      table.reject_key("observer_count",
                       fmt::format("brings the scenario over its limit of {} sessions", kMaxSessionCount));
    }
    add_observer_group(scenario, std::move(observers));
  }
  for (std::size_t index = 0; index < account_tables.size(); ++index) {
    if (std::ranges::count(scenario.groups, index, &Group::account_index) > 0) continue;
    account_tables[index].reject_key(
        "name", fmt::format("must be the account or the name of a group, got {:?}", scenario.accounts[index].name));
  }
  scenario.events = read_events(event_tables, scenario, traces);
  return scenario;
}

}  // namespace vuora
