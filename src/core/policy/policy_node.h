#pragma once

#include "core/policy/policy_claimer.h"
#include "core/policy/policy_proposer.h"

namespace vuora {

/// One gateway's part of the policy log. docs/admin-api.md states what it guarantees, and journal/policy-log.md why.
/// Performs no I/O and reads no clock, except through PolicyIo. Not thread-safe. A callback may call only
/// import_entries and the const methods.
class PolicyNode {
 public:
  /// A gateway issues and admits for this long after its lease, which leaves a margin within the promised 5 s.
  static constexpr Duration kLeaseDuration = 4800ms;
  static constexpr Duration kTimerInterval = 100ms;

  PolicyNode(PolicyMember local_member, PolicyTable& table, PolicyIo& io);

  /// See PolicyReplica.
  void load_update(const LogUpdate& update) { replica_.load_update(update); }
  void finish_loading(const DiskState& state, Timestamp tick_time) { replica_.finish_loading(state, tick_time); }
  void request_disk_snapshot() { replica_.request_disk_snapshot(); }

  /// `members` is the static list or the directory's, with the local gateway.
  void set_fleet(std::vector<PolicyMember> members, bool is_complete);
  /// See PolicyClaimer.
  void set_has_earlier_decisions(bool value) { claimer_.has_earlier_decisions = value; }
  /// While set, the gateway adds itself to the members. Set it once the gateway answers requests.
  void set_joining(bool is_joining) { is_joining_ = is_joining; }
  /// Commits those of `entries` that the table lacks, and retries until they are confirmed. With `is_legacy`, the
  /// gateway does not serve until then, and nor does a fleet that starts its log with this gateway.
  void import_entries(std::vector<PolicyEntry> entries, bool is_legacy);

  /// Call it every kTimerInterval.
  void handle_timer();
  void handle_request(PolicyRequest request, std::function<void(PolicyReply)> callback);
  void submit_change(PolicyChange change, ChangeCallback callback);
  /// See PolicyClaimer.
  void force_term(std::optional<GatewayId> retired_id, PolicyClaimer::ForceCallback callback);

  /// Returns the time until which the gateway may issue tokens and admit sessions.
  [[nodiscard]] Timestamp get_serving_deadline() const;
  /// Returns whether the process was paused, and has not renewed its lease since.
  [[nodiscard]] bool may_have_missed_push() const;
  /// Returns the members whose answer or import a gateway that does not serve lacks.
  [[nodiscard]] std::set<GatewayId> list_awaited_ids() const;
  [[nodiscard]] const PolicyReplica& get_replica() const { return replica_; }

 private:
  void run_step();
  void join_members(Timestamp now);
  void submit_import(Timestamp now);

  PolicyIo& io_;
  PolicyReplica replica_;
  PolicyPoller poller_{replica_};
  PolicyClaimer claimer_{replica_, poller_};
  PolicyProposer proposer_{replica_};
  bool is_joining_ = false;
  Timestamp join_time_ = Timestamp::min();    // The earliest next attempt, or kNever during one.
  Timestamp import_time_ = Timestamp::min();  // The same.
  Timestamp timer_time_ = io_.get_time();
  Timestamp resume_time_ = Timestamp::min();
};

}  // namespace vuora
