#include "lab/workload/session_script.h"

#include <fmt/core.h>

#include "endpoint/state_file.h"
#include "lab/records/run_directory.h"
#include "lab/workload/hashing.h"

namespace vuora {
namespace {

constexpr Duration kTokenLifetime = 1h;

/// Returns how long the sessions of a group take to be placed: a few round trips, and a handshake for each session.
Duration estimate_placement_duration(const Group& group) {
  return 100ms + (10 * group.link.delay) + (group.session_count * 1ms);
}

template <typename Row>
void advance_resume_point(ResumePoint& point, const Row& row) {
  point.next_frame_index = std::max<FrameIndex>(point.next_frame_index, row.frame_index + 1);
}

void advance_resume_point(ResumePoint& point, const MessageRow& row) {
  std::int64_t& next_index = point.next_message_indexes[row.channel];
  next_index = std::max(next_index, row.message_index + 1);
}

/// Reads only the process's own part, because the time that this takes counts towards its sessions' resume time.
template <typename Row>
void replay_part(const WorkloadConfig& config, std::vector<ResumePoint>& points) {
  visit_table<Row>(
      config.run_directory, [&](const Row& row) { advance_resume_point(points.at(row.session_id), row); },
      config.get_part_name());
}

}  // namespace

Timestamp SessionScript::get_join_time() const {
  Duration join_time = plan.start_time;
  // Groups with an initial gateway are placed first. The order matters only if a gateway can become full.
  if (!get_group().gateway && scenario.sessions.size() > scenario.cluster.max_sessions) {
    for (const Group& group : scenario.groups) {
      if (!group.gateway || group.start_time > plan.start_time) continue;
      join_time = std::max(join_time, group.start_time + estimate_placement_duration(group));
    }
  }
  return config.start_time + join_time;
}

Timestamp SessionScript::get_close_time() const {
  const bool leaves_early = plan.stop_time < scenario.sessions[plan.get_endpoint_id(Role::desktop)].stop_time;
  return config.start_time + plan.stop_time +
         (config.role == Role::desktop || leaves_early ? kDesktopCloseDelay : kClientCloseDelay);
}

ProtocolClock SessionScript::create_clock() const {
  ScaledClock slewed_clock;
  for (const Event& event : scenario.events) {
    if (event.action == Action::slew_clock && event.group_index == plan.group_index &&
        event.clock_role == config.role) {
      slewed_clock.set_speed(config.start_time + event.time, event.clock_speed);
      slewed_clock.set_speed(config.start_time + event.time + event.duration, 1);
    }
  }
  const Duration offset = config.role == Role::client ? get_group().clock_offset : 0ns;
  return {config.start_time, offset, config.clock_drift_ppm, std::move(slewed_clock)};
}

Token SessionScript::create_token(Timestamp now) const {
  const Group& group = get_group();
  const WallTime issue_time = config.start_wall_time + (now - config.start_time);
  TokenClaims claims{.session_id = plan.session_id,
                     .account = group.account,
                     .role = config.role,
                     .weight = group.weight,
                     .issue_time = issue_time,
                     .expiry_time = issue_time + kTokenLifetime};
  if (plan.observed_session_id) claims.observer = {*plan.observed_session_id, parse_permissions("watch,listen")};
  return issue_token(config.cluster_key, claims);
}

EndpointConfig SessionScript::create_endpoint_config(Timestamp now) const {
  EndpointConfig endpoint{
      .token = create_token(now),
      .gateways = config.gateways,
      .preferred_gateway = get_group().gateway,
      .next_frame_index = resume_point.next_frame_index,
      .seed = derive_seed(get_enum_name(config.role), {scenario.seed, plan.session_id, config.restart_count})};
  if (plan.observed_session_id && resume_point.next_frame_index == 0) endpoint.next_frame_index.reset();
  if (const std::optional<GatewayId> seed_gateway = scenario.cluster.seed_gateway) {
    const GatewayAddresses seed = std::exchange(endpoint.gateways, {}).at(*seed_gateway);
    endpoint.seed_addresses = {config.role == Role::desktop ? seed.desktop_address : seed.client_address};
  }
  if (config.get_record_region) {
    endpoint.record_region = config.get_record_region(plan.session_id);
    return endpoint;
  }
  const std::filesystem::path directory =
      config.run_directory / kNodesDirectoryName / "endpoints" / config.get_part_name();
  create_directories(directory);
  endpoint.record_region = open_state_file(directory / format_state_file_name(endpoint), plan.session_id);
  return endpoint;
}

void SessionScript::record_dial(const DialRecord& dial, Duration time) const {
  connection_writer->append_row({.session_id = static_cast<std::uint32_t>(plan.session_id),
                                 .gateway = dial.target.gateway_id.value_or(scenario.cluster.seed_gateway.value_or(0)),
                                 .time = time,
                                 .role = config.role,
                                 .cause = dial.purpose,
                                 .result = dial.result});
}

void SessionScript::record_state(const SessionEvent& event, Duration time) const {
  StateRow row{.session_id = static_cast<std::uint32_t>(plan.session_id),
               .gateway = event.gateway_id,
               .time = time,
               .role = config.role,
               .state = event.state};
  event.cause.copy(row.cause.data(), row.cause.size());
  state_writer->append_row(row);
}

std::vector<ResumePoint> load_resume_points(const Scenario& scenario, const WorkloadConfig& config) {
  std::vector<ResumePoint> points(scenario.sessions.size());
  if (config.restart_count == 0) return points;
  if (config.role == Role::desktop) {
    replay_part<CapturedRow>(config, points);
  } else {
    replay_part<OutcomeRow>(config, points);
  }
  replay_part<MessageRow>(config, points);
  return points;
}

}  // namespace vuora
