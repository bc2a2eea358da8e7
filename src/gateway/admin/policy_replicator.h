#pragma once

#include "gateway/admin/catch_up.h"
#include "gateway/admin/fleet.h"
#include "gateway/admin/host_change_record.h"
#include "gateway/admin/peer_channel.h"
#include "gateway/directory/fleet_backoff.h"
#include "gateway/directory/operation_health.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Applies the policy to the connections of one session, or of all if the argument is unset.
using PolicyEnforcer = std::function<void(std::optional<SessionId>)>;

/// Keeps the policy tables of the fleet and the archive equal, without etcd. The gateway that accepts a change pushes
/// it to every member and to the archive. Each gateway also reconciles its table with a random peer every second, and
/// with the archive every minute, which repairs what a push missed. A starting gateway refuses new sessions until it
/// has the table of a synchronized peer, or its CatchUpProgress is sufficient. Thread-safe.
class PolicyReplicator {
 public:
  /// Blocks until the table is synchronized, or the first catch-up round has ended.
  /// commit_entry and handle_push call `enforce_policy` for each change, before they confirm it.
  PolicyReplicator(PolicyStore& policy, const Fleet& fleet, bool is_membership_static, std::string archive_location,
                   PolicyEnforcer enforce_policy);

  /// Applies `entry`, and returns once it is on this gateway's disk and another's, or the archive's in a fleet of one.
  /// Returns whether the archive has it too. If it throws, the entry is still in force here and still spreads.
  bool commit_entry(const PolicyEntry& entry);

  /// Pushes the committed entries to every member. Returns once each has answered or failed.
  void broadcast_entries();

  PeerReply handle_push(const PolicyPush& push);
  [[nodiscard]] PeerReply handle_pull(const PolicyPull& pull) const;

  /// Returns the gateways whose answer this one needs to catch up.
  [[nodiscard]] std::set<GatewayId> list_awaited_peers() const;
  /// Takes the table as current, because an operator says so.
  void end_catch_up() { policy_.mark_synchronized(); }

  /// Returns the time since the last reconciliation, which does not grow while the gateway has no peer.
  [[nodiscard]] Duration get_reconciliation_age() const;

 private:
  Duration run_iteration();
  void reconcile_with_peer(const FleetMember& peer);
  /// Returns the entries of the replies.
  [[nodiscard]] std::vector<PolicyEntry> push_to_members(std::vector<PolicyEntry> entries) const;
  /// Records that the table has merged the disk of `gateway_id`, which was empty if `previous_peer_ids` is unset.
  void record_disk(GatewayId gateway_id, const std::optional<std::vector<GatewayId>>& previous_peer_ids);
  /// Runs a catch-up round, which calls peers until one is synchronized. Returns whether it tried all of them in vain.
  bool catch_up_table();
  /// Marks the table as synchronized if the answers so far suffice.
  void judge_progress();
  void save_table();
  /// Writes the table with `entries` to the disk, and throws on failure.
  void save_changes(std::span<const PolicyEntry> entries);
  Duration run_archive_iteration();
  /// Returns whether it succeeded.
  bool reconcile_with_archive();
  void merge_entries(std::span<const PolicyEntry> entries);
  void enforce_entries(std::span<const PolicyEntry> entries) const;
  [[nodiscard]] std::vector<PolicyEntry> copy_differing_buckets(const PolicyTable::Digests& peer_digests) const;

  PolicyStore& policy_;
  const Fleet& fleet_;
  std::string archive_location_;
  PolicyEnforcer enforce_policy_;
  bool is_membership_static_;
  HostChangeRecord host_record_;
  OperationHealth host_record_health_{"reading the policy change records in /dev/shm"};
  mutable std::mutex progress_mutex_;
  CatchUpProgress progress_;
  std::mutex broadcast_mutex_;
  std::mutex pending_mutex_;
  std::vector<PolicyEntry> pending_entries_;
  std::atomic<Timestamp> reconciliation_time_;
  std::atomic<Timestamp> fast_mode_end_time_;
  Timestamp attempt_time_;  // Only the task uses this and the next three.
  Timestamp catch_up_time_;
  WallTime saved_change_time_;  // Of the fleet list whose ids are on disk.
  bool has_attempt_failed_ = false;
  OperationHealth disk_health_{"saving the policy table"};
  Timestamp archive_attempt_time_;  // Only the archive task uses this and the next two.
  FleetBackoff archive_backoff_;
  std::optional<PolicyTable::Digests> archived_digests_;
  OperationHealth archive_health_{"reconciling the policy table with the archive"};
  std::optional<PeriodicTask> task_;
  std::optional<PeriodicTask> archive_task_;
};

}  // namespace vuora
