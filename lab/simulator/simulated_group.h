#pragma once

#include "lab/simulator/simulated_endpoint.h"

namespace vuora {

/// The simulated process that carries all desktops, or all clients, of one group.
class SimulatedGroup final : public SimulatedProcess {
 public:
  SimulatedGroup(SimulationContext& context, Role role, std::size_t group_index);

  /// Each has no effect on a process that is already in that state.
  void start_process();
  void kill_process();

  /// Returns a session whose endpoint has not closed yet.
  [[nodiscard]] std::optional<SessionId> find_open_session() const;

 private:
  [[nodiscard]] UdpSocketInfo find_udp_socket(const PacketHeader& header) const override;
  void handle_packet(const ReceivedPacket& packet) override;
  void restart_timers() override;

  Role role_;
  std::size_t group_index_;
  std::span<const SessionPlan> sessions_;
  std::uint32_t start_count_ = 0;
  std::unique_ptr<Workload> workload_;  // Null while the process is dead.
  std::deque<SimulatedEndpoint> endpoints_;
};

}  // namespace vuora
