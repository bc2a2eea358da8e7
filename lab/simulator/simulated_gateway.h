#pragma once

#include "core/ledger/ledger.h"
#include "lab/simulator/gateway_host.h"
#include "lab/simulator/simulated_worker.h"

namespace vuora {

/// A simulated gateway through all of its starts: the core, a worker for each shard, and the ledger.
class SimulatedGateway final : public SimulatedProcess {
 public:
  SimulatedGateway(SimulationContext& context, GatewayId gateway_id, ArchiveConnector connect_archive);

  /// The process must not be running.
  void start_process(bool wipe);
  void kill_process();
  /// Moves the sessions away, then stops the process.
  void drain_process();
  /// Closes the sessions, flushes the ledger and ends the process.
  void stop_process();
  /// Calls `handle_exit` as soon as the process is not running.
  void wait_for_exit(std::function<void()> handle_exit);

  [[nodiscard]] bool is_running() const { return core_ != nullptr; }
  [[nodiscard]] GatewayHost& get_host() { return host_; }
  /// The process must be running for these two.
  void set_fleet(const std::shared_ptr<const std::vector<FleetEntry>>& fleet);
  [[nodiscard]] GatewayLoad get_coarse_load() const { return core_->get_coarse_load(get_local_time()); }

 private:
  enum class Phase : std::uint8_t { serving, draining, closing };

  [[nodiscard]] UdpSocketInfo find_udp_socket(const PacketHeader& header) const override;
  void handle_arrival(const PacketHeader& header) override;
  void handle_packet(const ReceivedPacket& packet) override;
  void restart_timers() override;

  [[nodiscard]] LedgerTime get_ledger_time() const;
  void run_ledger_tasks();
  void enter_phase(Phase phase, Duration timeout);
  void poll_shutdown();
  void end_process();

  GatewayCoreConfig config_;
  ArchiveConnector connect_archive_;
  GatewayHost host_;
  std::shared_ptr<const std::vector<FleetEntry>> fleet_;  // A restarted process has its members from a cache.
  std::uint64_t start_count_ = 0;
  Phase phase_ = Phase::serving;
  Timestamp phase_deadline_;
  std::vector<std::function<void()>> exit_handlers_;
  VirtualTimer ledger_timer_;
  VirtualTimer shutdown_timer_;
  std::unique_ptr<Ledger> ledger_;
  std::unique_ptr<GatewayCore> core_;
  std::vector<std::unique_ptr<SimulatedWorker>> workers_;
};

}  // namespace vuora
