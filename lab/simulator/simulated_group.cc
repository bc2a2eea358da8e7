#include "lab/simulator/simulated_group.h"

#include <algorithm>

namespace vuora {

SimulatedGroup::SimulatedGroup(SimulationContext& context, Role role, std::size_t group_index)
    : SimulatedProcess(context, get_enum_name(role), group_index),
      role_(role),
      group_index_(group_index),
      sessions_(std::ranges::equal_range(context.scenario.sessions, group_index, {}, &SessionPlan::group_index)) {}

void SimulatedGroup::start_process() {
  if (workload_) return;
  resume_process();
  SimulationContext& context = get_context();
  const double drift_ppm = context.options.clock_drift_ppm;
  workload_ = create_workload(context.scenario,
                              {.role = role_,
                               .process_index = static_cast<std::uint32_t>(group_index_),
                               .restart_count = start_count_++,
                               .run_directory = context.run_directory,
                               .start_time = get_local_start_time(),
                               .start_wall_time = kVirtualStartWallTime,
                               .cluster_key = context.cluster_key,
                               .gateways = context.gateways,
                               .clock_drift_ppm = role_ == Role::client ? drift_ppm : -drift_ppm},
                              context.pool);
  for (const SessionPlan& session : sessions_) endpoints_.emplace_back(*this, *workload_, role_, session);
}

void SimulatedGroup::kill_process() {
  for (SimulatedEndpoint& endpoint : endpoints_) endpoint.reset_links();
  endpoints_.clear();
  workload_.reset();
  resume_process();
}

std::optional<SessionId> SimulatedGroup::find_open_session() const {
  const auto endpoint = std::ranges::find_if_not(endpoints_, &SimulatedEndpoint::is_closed);
  if (endpoint == endpoints_.end()) return std::nullopt;
  return sessions_[endpoint - endpoints_.begin()].session_id;
}

SimulatedProcess::UdpSocketInfo SimulatedGroup::find_udp_socket(const PacketHeader& header) const {
  const Group& group = get_context().scenario.groups[group_index_];
  return {.socket_id = header.flow_id, .buffer_size = static_cast<std::size_t>(group.receive_buffer_bytes)};
}

void SimulatedGroup::handle_packet(const ReceivedPacket& packet) {
  if (workload_) {
    endpoints_[packet.header.session_id - sessions_.front().session_id].handle_packet(packet);
  } else {
    get_context().network.drop_packet(packet.header, packet.bytes);
  }
}

void SimulatedGroup::restart_timers() {
  for (SimulatedEndpoint& endpoint : endpoints_) endpoint.update_timer();
}

}  // namespace vuora
