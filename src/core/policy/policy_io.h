#pragma once

// The messages of the policy log, and the interface that carries them to the database, the disk and the peers.

#include "core/policy/policy_log.h"

namespace vuora {

/// What a gateway knows about the changes that it has acknowledged, in this process or an earlier one:
///   lost        its disk was empty, or is known to be old
///   unverified  its disk may be a restored copy
///   complete    it has them all
VUORA_ENUM(DiskTrust, lost, unverified, complete);

/// What a gateway's disk holds, besides the log.
struct DiskState {
  LogPosition position;
  std::uint64_t max_term = 0;  // The highest term that any gateway is known to have claimed.
  DiskTrust trust = DiskTrust::lost;

  bool operator==(const DiskState&) const = default;
};

/// `marked_state` is the last one that was written to the disk, if the host has not rebooted since.
[[nodiscard]] inline DiskTrust judge_disk_trust(const DiskState& loaded_state,
                                                const std::optional<DiskState>& marked_state) {
  if (!marked_state) return std::min(loaded_state.trust, DiskTrust::unverified);
  return marked_state == loaded_state ? loaded_state.trust : DiskTrust::lost;
}

struct ReplicaStatus {
  DiskState state;                // In memory.
  DiskState synced_state;         // On disk.
  std::uint64_t database_id = 0;  // At its last read, or 0. It acknowledges no block of any other database.
  bool has_legacy_entries = false;
  /// It has every change that was confirmed this long before the status was created.
  std::optional<Duration> lease_age;
  std::int64_t wall_time_ns = 0;
};

/// Changes that a gateway asks another one to commit.
struct ForwardedChanges {
  PolicyChanges changes;
  /// PolicyTable::get_subject_version of each, at the sender. A delayed request then cannot undo a later change.
  std::vector<std::int64_t> subject_versions;
};

/// The receiver applies `update`, and replies once its log is on disk and any `forwarded` changes have a result.
struct PolicyRequest {
  PolicyMember sender;
  ReplicaStatus status;
  LogUpdate update;
  bool needs_update = false;
  ForwardedChanges forwarded;
};

struct PolicyReply {
  ReplicaStatus status;
  LogUpdate update;
  bool is_confirmed = false;  // Of the forwarded changes.
};

/// A database has a random id, which it replaces after anything that may have been a restore. It orders a term only
/// while its `head.database_id` is that id.
struct DatabaseState {
  std::uint64_t database_id = 0;
  LogPosition head;

  [[nodiscard]] bool is_claimed() const { return !head.is_empty() && head.database_id == database_id; }
  bool operator==(const DatabaseState&) const = default;
};

struct DatabaseRequest {
  LogPosition position;  // The caller's.
  /// If the database is in this state, it stores `update`, whose snapshot replaces all rows. With an empty `update`,
  /// it replaces its id.
  std::optional<DatabaseState> expected_state;
  LogUpdate update;
  bool keeps_connection = false;
};

struct DatabaseReply {
  DatabaseState state;
  bool is_written = false;
  LogUpdate update;             // What `position` lacks, as far as it is readable. Empty if `is_written`.
  bool needs_snapshot = false;  // Its rows are many, damaged, or sealed with other keys.
};

/// Each call returns at once. Its callback runs later and exactly once, serialized with the node's other calls, and
/// gets nothing or false after a failure or a timeout.
class PolicyIo {
 public:
  /// The longest time for which a gateway delays its reply to a request without, and with, forwarded changes.
  static constexpr Duration kMaxSyncWait = 700ms;
  static constexpr Duration kMaxForwardWait = 2s;

  virtual ~PolicyIo() = default;

  [[nodiscard]] virtual Timestamp get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  [[nodiscard]] virtual std::uint64_t generate_number() = 0;

  /// At most one such call is in progress, as with write_disk.
  virtual void call_database(DatabaseRequest request, std::function<void(std::optional<DatabaseReply>)> callback) = 0;
  /// Appends `update` durably, or replaces the log if it has a snapshot.
  virtual void write_disk(LogUpdate update, DiskState state, std::function<void(bool)> callback) = 0;
  virtual void call_peer(const PolicyMember& peer, PolicyRequest request,
                         std::function<void(std::optional<PolicyReply>)> callback) = 0;

  /// Reports that the table has applied `changes`, or with null, a snapshot.
  virtual void handle_table_change(const PolicyChanges* changes) = 0;
};

}  // namespace vuora
