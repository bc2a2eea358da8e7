#pragma once

#include <atomic>
#include <mutex>

#include "core/ledger/ledger_sink.h"
#include "core/protocol/gateway_load.h"
#include "core/scheduler/shared_uplink.h"
#include "core/session/gateway/access_policy.h"
#include "core/session/gateway/fleet_table.h"
#include "core/session/gateway/gateway_core_config.h"
#include "core/session/gateway/gateway_status.h"
#include "core/session/gateway/health_monitor.h"
#include "core/session/gateway/load_balancer.h"
#include "core/session/gateway/network_queue_table.h"
#include "core/session/gateway/observer_mailbox.h"

namespace vuora {

/// The state that the shards of one gateway share. Sans-I/O and thread-safe.
class GatewayCore {
 public:
  GatewayCore(const GatewayCoreConfig& config, const AccessPolicy& policy, LedgerSink& ledger, Timestamp now);

  /// See FleetTable::set_entries.
  void set_membership(std::vector<FleetEntry> entries) { fleet_.set_entries(std::move(entries)); }
  /// Returns nothing if the handshake may proceed. The endpoint has shown that it holds a token with `claims`.
  [[nodiscard]] std::optional<DialRefusal> admit_dial(const TokenClaims& claims, DialRequest request, Timestamp now);
  /// Takes the time that an admitted handshake took on its thread.
  void record_handshake_cost(Duration cost);
  /// Refuses new sessions, and asks the active ones to move, a few at a time.
  void start_drain();
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  [[nodiscard]] std::size_t get_active_session_count() const { return active_session_count_; }

  [[nodiscard]] std::size_t get_shard_index(SessionId session_id) const;

  /// Takes one of the `max_sessions` slots. Returns false if the gateway is full or draining.
  [[nodiscard]] bool acquire_session_slot();
  void release_session_slot() { --active_session_count_; }
  [[nodiscard]] bool has_session_slot() const { return !is_draining_ && active_session_count_ < config_.max_sessions; }
  /// Returns the slots left for sessions that start or move by choice. They are fewer while the CPU time is short.
  [[nodiscard]] std::size_t count_usable_slots() const;
  /// Congestion is judged by the share of the lowest weight among the active sessions and `weight`.
  [[nodiscard]] Availability get_availability(Timestamp now, std::uint32_t weight = UINT32_MAX) const;
  /// Unlike that of SharedUplink::get_status, its loss excludes what the clients also lose with other gateways.
  [[nodiscard]] UplinkStatus get_uplink_status(Timestamp now) const;
  [[nodiscard]] UplinkLoad get_load() const;
  [[nodiscard]] GatewayLoad get_coarse_load(Timestamp now) const;
  [[nodiscard]] HealthMonitor& get_health() { return health_; }
  [[nodiscard]] LoadBalancer& get_balancer() { return balancer_; }
  [[nodiscard]] NetworkQueueTable& get_network_queues() { return network_queues_; }
  [[nodiscard]] CountBalancer& get_count_balancer() { return count_balancer_; }
  [[nodiscard]] FleetTable& get_fleet() { return fleet_; }
  [[nodiscard]] ObserverMailbox& get_observer_mailbox(std::size_t shard_index) {
    return observer_mailboxes_[shard_index];
  }

  [[nodiscard]] const GatewayCoreConfig& get_config() const { return config_; }
  [[nodiscard]] Timestamp get_start_time() const { return start_time_; }
  [[nodiscard]] const AccessPolicy& get_policy() const { return policy_; }
  [[nodiscard]] LedgerSink& get_ledger() { return ledger_; }
  [[nodiscard]] SharedUplink& get_uplink() { return uplink_; }

 private:
  SharedUplink uplink_;
  GatewayCoreConfig config_;
  const AccessPolicy& policy_;
  LedgerSink& ledger_;
  Timestamp start_time_;
  std::atomic<std::size_t> active_session_count_ = 0;
  std::atomic<bool> is_draining_ = false;
  HealthMonitor health_;
  LoadBalancer balancer_;
  NetworkQueueTable network_queues_;
  CountBalancer count_balancer_;
  FleetTable fleet_;
  std::vector<ObserverMailbox> observer_mailboxes_{config_.shard_count};
  std::mutex admission_mutex_;
  HandshakeAdmission admission_;
};

}  // namespace vuora
