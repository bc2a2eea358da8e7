#include "lab/simulator/simulated_group.h"

#include <sys/mman.h>

#include <algorithm>

#include "core/session/endpoint/common/record_store.h"
#include "platform/io/file.h"

namespace vuora {

SimulatedGroup::SimulatedGroup(SimulationContext& context, Role role, std::size_t slice_index,
                               std::span<const SessionPlan> sessions)
    : SimulatedProcess(context, get_enum_name(role), slice_index),
      role_(role),
      slice_index_(slice_index),
      sessions_(sessions),
      record_regions_(map_memory(sessions.size() * RecordStore::kRegionSize, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, "mmap the endpoints' records")) {}

void SimulatedGroup::start_process() {
  if (workload_) return;
  resume_process();
  SimulationContext& context = get_context();
  const double drift_ppm = context.options.clock_drift_ppm;
  workload_ =
      create_workload(context.scenario,
                      {.role = role_,
                       .process_index = static_cast<std::uint32_t>(slice_index_),
                       .restart_count = start_count_++,
                       .run_directory = context.run_directory,
                       .start_time = get_local_start_time(),
                       .start_wall_time = kVirtualStartWallTime,
                       .cluster_key = context.cluster_key,
                       .gateways = context.gateways,
                       .clock_drift_ppm = role_ == Role::client ? drift_ppm : -drift_ppm,
                       .get_record_region = [this](SessionId session_id) { return get_record_region(session_id); }},
                      context.pool);
  for (const SessionPlan& session : sessions_) endpoints_.emplace_back(*this, *workload_, role_, session);
}

void SimulatedGroup::kill_process() {
  for (SimulatedEndpoint& endpoint : endpoints_) endpoint.reset_connections();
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
  const Group& group = get_context().scenario.groups[get_group_index()];
  return {.socket_id = header.flow_id, .buffer_size = static_cast<std::size_t>(group.receive_buffer_bytes)};
}

void SimulatedGroup::handle_packet(const ReceivedPacket& packet) {
  if (workload_) {
    const SessionId session_id = get_context().scenario.sessions[packet.header.session_id].get_endpoint_id(role_);
    endpoints_[session_id - sessions_.front().session_id].handle_packet(packet);
  } else {
    get_context().network.drop_packet(packet.header, packet.bytes);
  }
}

void SimulatedGroup::restart_timers() {
  for (SimulatedEndpoint& endpoint : endpoints_) endpoint.update_timer();
}

std::shared_ptr<std::uint8_t> SimulatedGroup::get_record_region(SessionId session_id) const {
  const std::size_t offset = (session_id - sessions_.front().session_id) * RecordStore::kRegionSize;
  return {record_regions_, record_regions_.get() + offset};
}

}  // namespace vuora
