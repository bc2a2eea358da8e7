#pragma once

#include <set>
#include "admin/fleet.h"
#include "admin/peer_channel.h"
#include "directory/operation_health.h"
#include "io/periodic_task.h"

namespace vuora {

/// Keeps the fleet's policy tables equal, without etcd. The gateway that accepts a change pushes it to every member.
/// Each gateway also reconciles its table with a random peer every second, which repairs what a push missed.
/// A gateway with an empty disk refuses tokens until it has the table of a synchronized peer, or until so many members
/// prove to be empty too that the fleet must be new. Thread-safe.
class PolicyReplicator {
 public:
  /// Blocks until the table is reconciled with a peer, or no peer has answered.
  PolicyReplicator(PolicyStore& policy, const Fleet& fleet);

  /// Applies `entry`, and returns once it is on this gateway's disk and, in a fleet, on another gateway's.
  /// If it throws, the entry is still in force here and still spreads.
  void commit_entry(const PolicyEntry& entry);

  /// Pushes the committed entries to every member. Returns once each has answered or failed.
  void broadcast_entries();

  PeerReply handle_push(const PolicyPush& push);
  [[nodiscard]] PeerReply handle_pull(const PolicyPull& pull) const;

  /// Returns the time since the last reconciliation, which does not grow while the gateway has no peer.
  [[nodiscard]] Duration get_reconciliation_age() const;

 private:
  Duration run_iteration();
  void reconcile_with_peer(const FleetMember& peer);
  /// Marks the table as synchronized if the fleet is new. `empty_peer_id` names a peer that has no table either.
  void detect_new_fleet(std::optional<GatewayId> empty_peer_id = std::nullopt);
  void merge_entries(std::span<const PolicyEntry> entries);
  [[nodiscard]] std::vector<PolicyEntry> copy_differing_buckets(const PolicyTable::Digests& peer_digests) const;

  PolicyStore& policy_;
  const Fleet& fleet_;
  std::mutex empty_peer_mutex_;
  std::set<GatewayId> empty_peer_ids_;
  std::mutex broadcast_mutex_;
  std::mutex pending_mutex_;
  std::vector<PolicyEntry> pending_entries_;
  std::atomic<Timestamp> reconciliation_time_;
  std::atomic<Timestamp> fast_mode_end_time_;
  Timestamp attempt_time_;  // Only the task uses this and the next.
  bool has_attempt_failed_ = false;
  OperationHealth disk_health_{"saving the policy table"};
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
