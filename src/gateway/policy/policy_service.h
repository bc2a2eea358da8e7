#pragma once

#include "core/policy/policy_node.h"
#include "gateway/directory/operation_health.h"
#include "gateway/peers/fleet.h"
#include "gateway/peers/peer_channel.h"
#include "gateway/policy/policy_database.h"
#include "gateway/policy/policy_file.h"
#include "gateway/policy/task_queue.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Applies the policy to the connections of one session, or of all if the argument is unset.
using PolicyEnforcer = std::function<void(std::optional<SessionId>)>;

struct PolicyServiceConfig {
  std::filesystem::path data_directory;
  std::string archive;
  bool has_directory = false;  // Whether the fleet list comes from etcd.
};

struct PolicyHealth {
  std::string disk_error;  // Empty unless the last write failed or is blocked, as is the next.
  std::string database_error;
  std::set<GatewayId> awaited_ids;
  std::uint64_t revision = 0;
  Duration lease_age{};
};

/// Runs a PolicyNode on the gateway's disk, database and peer port, and keeps the PolicyStore current. Thread-safe.
class PolicyService final : private PolicyIo {
 public:
  /// Blocks until the gateway serves, or its first calls have ended. Throws InputError as check_shared_archive does.
  PolicyService(PolicyStore& policy, const Fleet& fleet, PolicyServiceConfig config);
  ~PolicyService() override;

  /// Call it once the gateway answers its peers. The gateway then joins the members, and calls `enforce_policy` before
  /// it acknowledges a change, until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> start_serving(PolicyEnforcer enforce_policy);
  /// Leaves the members, if a majority confirms that soon.
  void leave_members();

  /// Throws InputError if an older gateway of the fleet has another SQLite file.
  void check_shared_archive();

  /// Each returns once its change is confirmed or stored, and otherwise throws HttpError.
  void commit_change(PolicyChange change);
  void retire_gateway(GatewayId gateway_id, bool is_forced);
  /// Takes the longest log that answers as complete, and retires the silent members. Returns their ids.
  std::set<GatewayId> accept_log();

  /// Returns at once, unless the process has just resumed from a pause.
  void wait_for_missed_changes();
  /// Waits briefly for the log to have PolicyStore::take_observed_entries, which the timer also submits.
  void store_observed_entries();
  void reload_key_file(const std::filesystem::path& key_file);

  [[nodiscard]] PeerReply handle_call(const PolicyCall& call);
  [[nodiscard]] PolicyHealth get_health();
  [[nodiscard]] std::set<GatewayId> get_member_ids();
  /// Of each member's addresses, only `peer_address` is set.
  [[nodiscard]] std::vector<FleetMember> list_members();

 private:
  /// The last result of an operation that blocks its thread.
  struct OperationState {
    OperationHealth health;
    std::string error;
    Timestamp start_time = kNever;  // Of the running attempt.

    [[nodiscard]] std::string describe_error() const;
  };

  [[nodiscard]] Timestamp get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] std::uint64_t generate_number() override;
  void call_database(DatabaseRequest request, std::function<void(std::optional<DatabaseReply>)> callback) override;
  void write_disk(LogUpdate update, DiskState state, std::function<void(bool)> callback) override;
  void call_peer(const PolicyMember& peer, PolicyRequest request,
                 std::function<void(std::optional<PolicyReply>)> callback) override;
  void handle_table_change(const PolicyChanges* changes) override;

  /// Runs `operation`, which may use the node, and publishes the resulting state.
  void update_node(const std::function<void()>& operation);
  /// Runs `operation` without the lock, and records its exception in `state`.
  bool run_operation(OperationState& state, const std::function<void()>& operation);
  void handle_timer();
  void update_fleet();
  void import_legacy_files();
  void import_legacy_rows();
  void enforce_changes();
  std::set<GatewayId> force_term(std::optional<GatewayId> retired_id);
  [[nodiscard]] std::future<ChangeResult> submit_change(PolicyChange change);

  PolicyStore& policy_;
  const Fleet& fleet_;
  PolicyServiceConfig config_;
  std::uint64_t sqlite_file_id_;
  Timestamp start_time_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_separate_archive_ = false;

  PolicyFile file_;          // Only `disk_queue_` uses it.
  PolicyDatabase database_;  // Only `database_queue_` uses it.

  std::mutex enforcer_mutex_;
  PolicyEnforcer enforce_policy_;

  std::mutex mutex_;  // Guards the members from here to `node_`. It is never held during I/O.
  std::condition_variable update_condition_;
  OperationState disk_state_{OperationHealth("saving the policy log")};
  OperationState database_state_{OperationHealth("reading or writing the policy log in the archive")};
  std::set<SessionId> changed_session_ids_;
  bool has_general_change_ = false;
  bool has_read_legacy_rows_ = false;
  bool has_unreadable_legacy_rows_ = false;
  bool has_legacy_import_ = false;  // Until a file records that it is complete.
  std::set<GatewayId> legacy_peer_ids_;
  std::optional<std::tuple<WallTime, bool, std::set<GatewayId>>> fleet_version_;
  bool was_serving_ = true;
  Timestamp file_check_time_;
  PolicyNode node_;

  TaskQueue disk_queue_{"policy-disk", 1};
  TaskQueue database_queue_{"policy-database", 1};
  TaskQueue peer_queue_;
  std::optional<PeriodicTask> timer_task_;
};

}  // namespace vuora
