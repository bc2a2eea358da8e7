#pragma once

#include "lab/simulator/simulated_endpoint.h"

namespace vuora {

/// The simulated process that carries all desktops, or all clients, of one SessionSlice.
class SimulatedGroup final : public SimulatedProcess {
 public:
  SimulatedGroup(SimulationContext& context, Role role, std::size_t slice_index, std::span<const SessionPlan> sessions);

  [[nodiscard]] std::size_t get_group_index() const { return sessions_.front().group_index; }

  /// Each has no effect on a process that is already in that state.
  void start_process();
  void kill_process();

  /// Returns a session whose endpoint has not closed yet.
  [[nodiscard]] std::optional<SessionId> find_open_session() const;

 private:
  [[nodiscard]] UdpSocketInfo find_udp_socket(const PacketHeader& header) const override;
  void handle_packet(const ReceivedPacket& packet) override;
  void restart_timers() override;
  [[nodiscard]] std::shared_ptr<std::uint8_t> get_record_region(SessionId session_id) const;

  Role role_;
  std::size_t slice_index_;
  std::span<const SessionPlan> sessions_;
  std::uint32_t start_count_ = 0;
  std::shared_ptr<std::uint8_t> record_regions_;  // Stands for the state files, which survive a kill.
  std::unique_ptr<Workload> workload_;            // Null while the process is dead.
  std::deque<SimulatedEndpoint> endpoints_;
};

}  // namespace vuora
