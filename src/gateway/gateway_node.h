#pragma once

#include "gateway/admin/session_control.h"
#include "gateway/admin/status_service.h"
#include "gateway/archive/ledger_service.h"
#include "gateway/data_plane/data_plane.h"
#include "gateway/directory/etcd_directory.h"
#include "gateway/ledger_peer_list.h"
#include "gateway/peers/drain_destinations.h"
#include "gateway/peers/ledger_pusher.h"
#include "gateway/peers/load_gossip.h"
#include "gateway/peers/mirror_sender.h"
#include "gateway/peers/run_announcer.h"
#include "gateway/peers/unregistered_peer_monitor.h"

namespace vuora {

using TracerFactory = decltype(DataPlaneConfig::create_tracer);

/// A running gateway: the data plane, the ledger, the directory and the admin servers.
class GatewayNode final : public ManagedGateway {
 public:
  /// Returns once the gateway accepts sessions. `config` must be valid. `create_tracer` may be empty.
  GatewayNode(const GatewayConfig& config, const TracerFactory& create_tracer, LogQueue& audit_output);
  ~GatewayNode() override;

  /// Applies the directory's changes. Call it periodically. Performs no I/O. Throws InputError if the gateway must
  /// exit, because it does not share the fleet's archive.
  void poll_directory();
  void log_degradation_change();
  /// Applies the key file and the static gateway list. Changes nothing if it throws.
  void reload_config(const GatewayConfig& config);

  [[nodiscard]] std::size_t get_active_session_count() { return data_plane_->get_core().get_active_session_count(); }
  [[nodiscard]] bool has_drain_destination() { return drain_destinations_.probe_peers(); }

  [[nodiscard]] GatewaySnapshot take_snapshot() override;
  [[nodiscard]] std::vector<FleetMember> list_policy_members() override { return policy_service_->list_members(); }
  void start_drain() override;
  [[nodiscard]] bool is_draining() const override { return is_draining_; }

 private:
  void set_members(const std::vector<FleetMember>& members);
  [[nodiscard]] GatewaySnapshot create_snapshot();
  void publish_members(LoadGossip& gossip);
  void start_servers(const GatewayConfig& config);

  GatewayCoreConfig core_config_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<bool> is_stopping_ = false;
  bool is_degradation_logged_ = false;
  std::mutex snapshot_mutex_;
  Timestamp snapshot_start_time_;
  GatewaySnapshot snapshot_;

  // Each component uses only those above it, and they stop in reverse order.
  AuditLog audit_log_;
  PolicyStore policy_;
  Fleet fleet_;
  LedgerPusher ledger_pusher_{fleet_, policy_};
  LedgerService ledger_;
  std::optional<RunAnnouncer> run_announcer_;
  MirrorSender mirror_sender_{fleet_, policy_, std::bind_front(&LedgerService::read_slot_entries, &ledger_),
                              [this] { ledger_.handle_mirror_interruption(); }};
  std::optional<LedgerPeerList> ledger_peers_;  // Only with etcd.
  std::optional<PolicyService> policy_service_;
  std::optional<DataPlane> data_plane_;
  std::mutex publication_mutex_;
  // A gateway that knows only itself must not replace the list that its sessions already have.
  std::atomic<bool> has_fleet_list_ = false;
  std::optional<LoadGossip> load_gossip_;
  std::optional<EtcdDirectory> directory_;
  std::optional<PeriodicTask> member_save_task_;
  std::optional<UnregisteredPeerMonitor> peer_monitor_;
  DrainDestinations drain_destinations_{fleet_, policy_};
  LedgerRoutes ledger_routes_;
  StatusService status_service_;
  std::optional<SessionControl> session_control_;
  std::optional<PeerServer> peer_server_;
  std::shared_ptr<void> enforcer_guard_;  // Ends the policy service's calls of the data plane.
  std::optional<HttpServer> admin_server_;
  std::optional<HttpServer> metrics_server_;
};

}  // namespace vuora
