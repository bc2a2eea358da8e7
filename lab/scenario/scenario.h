#pragma once

// A validated scenario file. docs/scenarios.md defines the keys.

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/account_settings.h"
#include "core/protocol/types.h"
#include "core/scheduler/scheduler_config.h"
#include "core/transport/transport_config.h"

namespace vuora {

struct TraceFrame {
  Duration time{};  // From the first frame.
  PayloadBytes size;
  bool is_keyframe = false;
};

struct FrameTrace {
  std::vector<TraceFrame> frames;
  Duration period{};  // Of one loop.
};

struct CapacityBin {
  Duration start_time{};
  WireRate capacity;  // 0 is an outage.
};

/// Every link that uses a trace starts it at the scenario's time 0.
struct CapacityTrace {
  std::vector<CapacityBin> bins;
  Duration period{};
};

struct LinkSettings {
  WireRate capacity = WireRate::from_mbps(100);  // The mean, if there is a trace.
  std::shared_ptr<const CapacityTrace> capacity_trace;
  WireRate upstream_capacity = WireRate::from_mbps(20);
  std::optional<WireRate> policer_rate;  // Of a token bucket that drops and never queues.
  WireBytes policer_burst_size{64'000};
  WireBytes shaper_burst_size;  // What an idle link passes at once.
  int cross_traffic_flows = 0;
  int sessions_per_link = 1;
  Duration delay = 10ms;
  Duration jitter{};
  Duration queue_duration = 100ms;
  WireBytes queue_size{1'250'000};  // `queue_duration` at the group's initial capacity.
  double loss_percent = 0;
  double loss_burst_length = 1;
  double reorder_percent = 0;
  Duration reorder_delay = 5ms;
  std::optional<Duration> upstream_reorder_delay;  // `reorder_delay` if unset.
  double duplicate_percent = 0;
  Duration hold{};
  Duration hold_interval{};
  int mtu = 1'500;
  bool block_udp = false;
};

struct Group {
  std::string name;
  std::string account;                       // That its tokens name.
  std::optional<std::size_t> account_index;  // In Scenario::accounts, if that has it.
  int session_count = 0;
  std::shared_ptr<const FrameTrace> trace;  // Null if `video` is set.
  std::filesystem::path video;
  double size_scale = 1;
  MonitorId monitor_count = 1;
  std::uint32_t weight = 1;
  PayloadRate max_rate = PayloadRate::from_mbps(25);
  bool adaptive = true;
  bool limits_frame_size = false;
  bool reroutes_on_silence = true;
  int feedback_lag_frames = 3;
  PayloadBytes keyframe_size{300'000};
  bool aligned = false;
  std::optional<GatewayId> gateway;
  Duration start_time{};
  Duration ramp{};
  std::optional<Duration> stop_time;
  double cursor_hz = 0;
  double input_hz = 0;
  double audio_hz = 0;
  double cursor_shape_hz = 0;
  PayloadRate camera_rate;   // The most that the client's camera produces.
  PayloadRate channel_rate;  // What each end offers on a reliable channel.
  int receive_buffer_bytes = 2'000'000;
  Duration clock_offset{};
  LinkSettings link;
  int observer_count = 0;  // Of each session.
  /// Set in a group `NAME.observers`, which follows all of the scenario file's groups. Its encoder keys are NAME's.
  std::optional<std::size_t> observed_group_index;
};

VUORA_ENUM(Action, set_trace, force_keyframe, set_link, rebind, pause_clients, restart_clients, restart_desktops,
           pause_gateway, kill_gateway, start_gateway, drain_gateway, partition, stop_service, set_uplink, set_ingest,
           slew_clock);
VUORA_ENUM(PartitionSide, all, clients, desktops);
VUORA_ENUM(PartitionDirection, both, in, out);
VUORA_ENUM(Service, directory, archive);
VUORA_ENUM(ServiceMode, embedded, external);

/// One application of an action. Only the members that the action takes are set.
struct Event {
  Duration time{};
  Action action = Action::set_trace;
  std::optional<std::size_t> group_index;
  std::optional<GatewayId> gateway;
  Duration duration{};
  std::shared_ptr<const FrameTrace> trace;
  double size_scale = 1;
  PayloadBytes keyframe_size;
  std::optional<MonitorId> monitor_id;  // The only one that `set_trace` or `force_keyframe` applies to.
  LinkSettings link;                    // The group's complete settings from this event on.
  WireRate uplink_capacity;             // Of the gateway's real uplink from this `set_uplink` on.
  double loss_percent = 0;              // From this `set_uplink` or `set_ingest` on.
  Role clock_role = Role::client;       // The end whose clock `slew_clock` changes.
  double clock_speed = 1;               // Of that clock, for `duration`.
  bool silent = false;
  bool wipe = false;
  PartitionSide side = PartitionSide::all;
  PartitionDirection direction = PartitionDirection::both;
  Service service = Service::directory;
};

struct ClusterSettings {
  std::uint32_t gateway_count = 1;
  SchedulerConfig scheduler;
  TransportConfig transport;
  Duration uplink_queue_duration = 20ms;
  std::size_t max_sessions = 1'000;
  std::optional<std::size_t> thread_count;  // Per gateway.
  std::optional<std::size_t> gateway_core_count;
  ServiceMode services = ServiceMode::embedded;
  IpVersion ip_version = IpVersion::v4;
  std::uint32_t zone_count = 1;
  std::optional<GatewayId> seed_gateway;  // The only gateway whose address the ends have at their start.

  /// Returns the `zone` of the gateway's configuration, which is empty in a fleet of one zone.
  [[nodiscard]] std::string get_zone_name(GatewayId gateway) const {
    return zone_count > 1 ? "zone-" + std::to_string(gateway % zone_count) : "";
  }
};

struct SessionPlan {
  SessionId session_id = 0;  // Its index in Scenario::sessions.
  std::size_t group_index = 0;
  std::size_t link_index = 0;  // Sessions with the same value share one access link.
  Duration start_time{};
  Duration stop_time{};  // When capture stops.
  std::optional<SessionId> observed_session_id;
  SessionId first_observer_id = 0;  // Its Group::observer_count observers have consecutive ids.

  /// Returns the session whose endpoint in `role` carries this one: an observer's desktop is its user's.
  [[nodiscard]] SessionId get_endpoint_id(Role role) const {
    return role == Role::desktop ? observed_session_id.value_or(session_id) : session_id;
  }
};

struct Scenario {
  std::uint64_t seed = 1;
  Duration duration{};
  Duration warmup = 3s;
  ClusterSettings cluster;
  std::vector<AccountSettings> accounts;
  std::vector<Group> groups;
  std::vector<Event> events;  // In time order, with repeats expanded.
  std::vector<SessionPlan> sessions;

  /// Returns the group whose desktops serve `group_index`.
  [[nodiscard]] std::size_t get_desktop_group_index(std::size_t group_index) const {
    return groups[group_index].observed_group_index.value_or(group_index);
  }
};

/// Reads a scenario file and its traces. Throws InputError with the file, line, key and valid range.
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path);

}  // namespace vuora
