#pragma once

// With etcd, a gateway that has left the directory may still hold a part of the ledger. Each gateway therefore lists
// all that it has seen in a file, and one that has records also stores its addresses under an etcd key without a lease,
// for the gateways that are new, wiped or were down meanwhile. An operator retires a gateway by removing it from both.

#include <mutex>

#include "gateway/directory/etcd_client.h"
#include "gateway/directory/fleet_backoff.h"
#include "gateway/directory/operation_health.h"
#include "gateway/gateway_config.h"
#include "platform/io/periodic_task.h"

namespace vuora {

inline constexpr std::string_view kLedgerPeerFileName = "ledger_peers.json";

using MembersById = std::map<GatewayId, FleetMember>;

/// Maintains the file and the etcd key on a thread of its own. Thread-safe.
class LedgerPeerList {
 public:
  /// Throws InputError if the file is invalid.
  LedgerPeerList(const GatewayConfig& config, std::function<bool()> has_records);

  /// These two perform no I/O.
  void add_members(const std::vector<FleetMember>& members);
  void set_directory_connected(bool is_connected);

  /// Reads the file. Throws std::exception if that fails, or if the list is not known yet.
  [[nodiscard]] std::vector<FleetMember> list_peers() const;

 private:
  Duration run_iteration();
  void synchronize_with_etcd(bool has_records);
  void save_changes();

  std::filesystem::path data_directory_;
  FleetMember local_member_;
  std::function<bool()> has_records_;
  EtcdClient client_;
  FleetBackoff backoff_;
  OperationHealth disk_health_{"saving the list of ledger peers"};
  Timestamp listing_time_ = Timestamp::min();
  Timestamp next_save_time_ = Timestamp::min();
  bool had_records_ = false;
  std::atomic<bool> is_directory_connected_ = true;
  std::atomic<bool> has_reconnected_ = false;
  std::atomic<bool> has_listing_ = false;
  std::atomic<std::size_t> member_count_ = 1;

  mutable std::mutex mutex_;
  MembersById unsaved_members_;
  MembersById unsaved_listing_;

  std::optional<PeriodicTask> task_;
};

/// Returns the other gateways that may hold a part of the ledger. Throws std::exception if they are unknown.
[[nodiscard]] std::vector<FleetMember> list_ledger_peers(const GatewayConfig& config);

/// Returns the ids in the file, or none if it is unreadable.
[[nodiscard]] std::set<GatewayId> read_ledger_peer_ids(const std::filesystem::path& data_directory);

}  // namespace vuora
