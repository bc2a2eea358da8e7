#pragma once

#include "gateway/admin/catch_up.h"
#include "gateway/admin/coalesced_task.h"
#include "gateway/admin/fleet.h"
#include "gateway/admin/host_change_record.h"
#include "gateway/admin/pause_monitor.h"
#include "gateway/admin/peer_channel.h"
#include "gateway/admin/peer_contacts.h"
#include "gateway/admin/policy_broadcaster.h"
#include "gateway/admin/policy_holders.h"
#include "gateway/admin/unordered_changes.h"
#include "gateway/directory/fleet_backoff.h"
#include "gateway/directory/operation_health.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Applies the policy to the connections of one session, or of all if the argument is unset.
using PolicyEnforcer = std::function<void(std::optional<SessionId>)>;

struct CommitResult {
  WallTime time;
  bool is_archived = false;
};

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
  ~PolicyReplicator();

  /// Applies `entry` with a time after that of every confirmed change. Returns once it is on two disks and, unless it
  /// is a revocation, each member has answered or failed. If it throws, the entry is still in force here and still
  /// spreads.
  CommitResult commit_entry(PolicyEntry entry);

  /// Returns at once, unless the process has just resumed from a pause. Throws HttpError after a timeout.
  void wait_for_missed_changes();

  PeerReply handle_push(const PolicyPush& push);
  [[nodiscard]] PeerReply handle_pull(const PolicyPull& pull) const;
  /// Stores the table in the archive under the key file's current keys, in the background.
  void handle_key_file_reload() { archive_task_->request_run(); }
  /// Saves the store's state in the background.
  void request_save() { disk_task_->request_run(); }

  /// Call it after each change of the fleet list.
  PolicyHolders update_holders();
  /// Returns the gateways that a wiped one must wait for, including the local one.
  [[nodiscard]] std::set<GatewayId> list_holders() const;
  /// Returns the gateways whose answer this one needs to catch up.
  [[nodiscard]] std::set<GatewayId> list_awaited_peers() const;
  /// Takes the table as current and the missing gateways as gone, because an operator says so. Returns their ids.
  std::set<GatewayId> end_catch_up();

  /// These return why the table cannot be stored at present, or an empty string.
  [[nodiscard]] std::string get_disk_error();
  [[nodiscard]] std::string get_archive_error();
  /// Returns the time since the last reconciliation, which does not grow while the gateway has no peer.
  [[nodiscard]] Duration get_reconciliation_age() const;

 private:
  Duration run_iteration();
  /// Reconciles the table with a sample of the peers, and decides whether this gateway is isolated.
  void reconcile_with_peers(Timestamp now);
  /// `silent_count` is from the round that began at `now`.
  void update_isolation(std::size_t silent_count, Timestamp now);
  /// Returns whether an operator has taken two or more current members as gone.
  [[nodiscard]] bool has_accepted_members() const;
  /// Returns the silent peers on other hosts that have left etcd, unless PostgreSQL would have their changes, or an
  /// operator has taken them as gone.
  [[nodiscard]] std::set<GatewayId> list_silent_former_peers() const;
  /// Returns `ids` without the gateways on this host, and those that an operator has taken as gone.
  [[nodiscard]] std::set<GatewayId> exclude_exempt_peers(std::set<GatewayId> ids) const;
  /// Returns those of `former_ids` and of the current peers whose last reconciliation did not succeed.
  [[nodiscard]] std::set<GatewayId> list_unanswering_peers(std::set<GatewayId> former_ids) const;
  /// Returns whether the archive is PostgreSQL, its last read succeeded, and all unanswering peers but one used it.
  [[nodiscard]] bool is_archive_shared() const;
  /// With a fast clock, gives the peers this gateway's changes, so that theirs need not take its time while it is down.
  void announce_stop();
  /// Restores the changes that an earlier one with a later time has overridden.
  void reorder_changes();
  /// Calls `peer`, and records the contact.
  PeerReply send_request(const FleetMember& peer, const PeerRequest& request);
  /// Returns the ids of the gateways that `peer` takes as gone.
  std::vector<GatewayId> reconcile_with_peer(const FleetMember& peer);
  /// Returns the number of gateways whose changes a proposal has not seen.
  [[nodiscard]] std::size_t count_unknown_tables(std::span<const FleetMember> answering_peers) const;
  /// These four are the broadcasters' callbacks.
  std::vector<PolicyEntry> push_entries(const FleetMember& peer, const std::vector<PolicyEntry>& entries);
  [[nodiscard]] bool has_quorum(std::span<const FleetMember> answering_peers) const;
  /// Returns the time 0 if every peer has answered.
  WallTime estimate_min_time(std::span<const FleetMember> answering_peers, bool has_reply);
  std::vector<PolicyEntry> apply_entries(std::vector<PolicyEntry> entries, WallTime min_time);
  /// Returns whether a peer with one of `peer_ids` has saved `entry`, whose time it may raise.
  bool store_on_peer(PolicyEntry& entry, const std::set<GatewayId>& peer_ids);
  /// Records that the table has merged the disk of `gateway_id`, which was empty if `previous_peer_ids` is unset.
  void record_disk(GatewayId gateway_id, const std::optional<std::vector<GatewayId>>& previous_peer_ids);
  /// Runs a catch-up round, which calls peers until one is synchronized. Returns whether it tried all of them in vain.
  bool catch_up_table();
  /// Marks the table as synchronized if the answers so far suffice.
  void judge_progress();
  /// This and reconcile_with_archive throw on failure.
  void save_table();
  [[nodiscard]] bool is_archive_due() const;
  void reconcile_with_archive();
  /// Returns whether two peers that do not answer may confirm a change without this PostgreSQL archive. Throws on
  /// failure.
  [[nodiscard]] bool may_peers_use_other_archive() const;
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
  PeerContacts contacts_;
  PauseMonitor pause_monitor_;
  UnorderedChanges unordered_changes_{policy_};
  mutable std::mutex holders_mutex_;
  PolicyHolders holders_;
  std::optional<Timestamp> acceptance_time_;  // Of end_catch_up, until a later census has found the silent peers.
  std::set<GatewayId> acceptable_peer_ids_;   // The peers at that time. It covers no gateway that joins later.
  std::set<GatewayId> accepted_peer_ids_;     // Taken as gone by an operator, until they answer.
  std::set<GatewayId> answering_peer_ids_;    // Those whose last reconciliation succeeded.
  mutable std::mutex progress_mutex_;
  CatchUpProgress progress_;
  bool is_archive_incomplete_ = false;
  bool has_reported_loss_ = false;
  std::atomic<Timestamp> reconciliation_time_;
  std::atomic<Timestamp> shared_archive_time_;  // Of the last reconciliation with PostgreSQL.
  std::atomic<bool> may_peers_use_other_archive_ = false;
  std::atomic<bool> has_archive_failed_ = false;  // At the last attempt.
  std::atomic<bool> is_in_minority_ = false;
  std::atomic<Timestamp> fast_mode_end_time_;
  std::atomic<bool> has_missed_peer_ = false;  // Since the archive was last read.
  Timestamp attempt_time_;                     // Only the task uses this and the next six.
  Timestamp catch_up_time_;
  Timestamp census_time_;
  MemberCensus census_;
  std::set<GatewayId> silent_former_ids_;
  bool needs_census_ = false;
  bool has_attempt_failed_ = false;
  Timestamp archive_attempt_time_;  // Only the archive task uses this and the next three.
  Timestamp archive_retry_time_;
  FleetBackoff archive_backoff_;
  std::optional<PolicyTable::Digests> archived_digests_;
  std::optional<CoalescedTask> disk_task_;
  std::optional<CoalescedTask> archive_task_;
  PolicyBroadcaster broadcaster_;
  PolicyBroadcaster revocation_broadcaster_;
  std::optional<PeriodicTask> reorder_task_;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
