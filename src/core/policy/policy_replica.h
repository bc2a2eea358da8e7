#pragma once

#include <list>

#include "core/policy/policy_io.h"

namespace vuora {

/// What a replica knows about another gateway.
struct PolicyPeer {
  std::string address;
  std::optional<ReplicaStatus> status;        // From its last reply.
  Timestamp status_time = Timestamp::min();   // When that reply was requested.
  Timestamp attempt_time = Timestamp::min();  // When the last finished call began.
  bool has_failed = false;                    // At that call.
  bool is_silent = false;                     // That call timed out, and the peer has sent no request since.
  bool is_busy = false;
  bool is_call_due = false;
  bool is_fetch_due = false;
  Timestamp push_time = Timestamp::min();  // The earliest time of the next push.
  Duration wall_offset{};                  // Its wall time minus the local monotonic time, as of `contact_time`.
  Timestamp contact_time = Timestamp::min();
};

/// One gateway's copy of the log, and its calls to the disk, the database and the peers. Every reply may update the
/// log, and extend the lease: the time up to which the log has every confirmed change.
class PolicyReplica {
 public:
  /// An acknowledgment counts for this long after its request. A disk that has lost it is not trusted earlier.
  static constexpr Duration kAcknowledgmentLifetime = 2s;

  enum class LeaseSource : std::uint8_t { database, quorum, peer };

  /// `handle_event` runs after each callback of `io`.
  PolicyReplica(PolicyMember local_member, PolicyTable& table, PolicyIo& io, std::function<void()> handle_event);

  /// Applies what the disk holds. Call both before any other method.
  void load_update(const LogUpdate& update) { log_.apply_update(update, true); }
  void finish_loading(const DiskState& state, Timestamp tick_time);
  /// Makes the next write replace the whole log on the disk.
  void request_disk_snapshot() { needs_disk_snapshot_ = true; }

  /// Applies the request's update and status.
  void handle_request(const PolicyRequest& request);
  /// Calls `callback` once the present state is on the disk, or after PolicyIo::kMaxSyncWait.
  void wait_for_sync(std::function<void()> callback);
  [[nodiscard]] PolicyReply create_reply(const LogPosition& requester_position, bool needs_update);
  [[nodiscard]] ReplicaStatus create_status() const;

  /// Starts the writes and pushes that are due.
  void run_step();

  /// Asks for the peer's status, and with `needs_update` for its log. A busy peer is called again after its reply.
  void poll_peer(const PolicyMember& member, bool needs_update);
  /// Polls all of list_gateways.
  void poll_all_peers();
  /// `callback` gets whether they are confirmed, or nothing without a reply.
  void forward_changes(const PolicyMember& member, ForwardedChanges changes,
                       std::function<void(std::optional<bool>)> callback);
  /// Sends the present log to all of list_gateways, for a few seconds. With `repeats`, it also renews their statuses.
  void push_log(bool repeats = false);

  /// The database must be idle. `callback` gets whether it stored the update, or nothing after a failure.
  void call_database(DatabaseRequest request, std::function<void(std::optional<bool>)> callback = {});

  /// Records that the log has every change that was confirmed before `time`.
  void extend_lease(Timestamp time, LeaseSource source);
  /// Returns a term above every known one, which the next write makes durable.
  [[nodiscard]] std::uint64_t allocate_term() { return ++max_term_; }

  void set_fleet(std::vector<PolicyMember> members);
  /// Adds a gateway to list_gateways until the next set_fleet.
  void add_gateway(const PolicyMember& member);
  /// Returns the other gateways of the log and of the fleet list.
  [[nodiscard]] const std::map<GatewayId, PolicyPeer*>& list_gateways();

  /// Returns the status of a gateway, which may be the local one, if it was requested at `min_time` or later.
  [[nodiscard]] std::optional<ReplicaStatus> find_status(GatewayId gateway_id, Timestamp min_time) const;
  [[nodiscard]] const PolicyPeer& get_peer(GatewayId gateway_id) { return peers_[gateway_id]; }
  /// Returns the earliest and the latest of the wall clocks that this gateway has recently heard of.
  [[nodiscard]] std::pair<WallTime, WallTime> estimate_wall_time_range() const;
  /// Returns the index among the members, whom the other gateways of the fleet list follow.
  [[nodiscard]] std::size_t get_member_index() const;
  [[nodiscard]] bool is_idle() const { return !is_database_busy_ && !is_disk_busy_ && peer_call_count_ == 0; }

  [[nodiscard]] PolicyIo& get_io() const { return io_; }
  [[nodiscard]] const PolicyMember& get_local_member() const { return local_member_; }
  [[nodiscard]] const std::vector<PolicyMember>& get_fleet() const { return fleet_; }
  [[nodiscard]] const PolicyLog& get_log() const { return log_; }
  [[nodiscard]] const LogPosition& get_position() const { return log_.get_position(); }
  [[nodiscard]] const PolicySettings& get_settings() const { return log_.get_table().get_settings(); }
  [[nodiscard]] Timestamp get_lease_time() const { return lease_time_; }
  [[nodiscard]] LeaseSource get_lease_source() const { return lease_source_; }
  /// Returns the peer that last extended the lease, or has shown a longer log.
  [[nodiscard]] const std::optional<PolicyMember>& get_source_peer() const { return source_peer_; }
  /// Returns when this gateway applied the last tick, or a later time.
  [[nodiscard]] Timestamp get_tick_time() const { return tick_time_; }
  [[nodiscard]] const DatabaseState& get_database_state() const { return database_state_; }
  [[nodiscard]] bool is_database_busy() const { return is_database_busy_; }
  [[nodiscard]] bool keeps_connection() const { return keeps_connection_; }
  [[nodiscard]] bool has_database_failed() const { return has_database_failed_; }
  /// Returns whether another gateway has shown a database id that this one has not read.
  [[nodiscard]] bool is_database_id_doubtful() const { return is_database_id_doubtful_; }

  /// The decisions that the log may lack. The proposer commits and clears them.
  PolicyImport pending_import;
  bool has_legacy_entries = false;  // Whether `pending_import` has those of an earlier release.

 private:
  struct SyncWaiter {
    DiskState state;
    Timestamp deadline;
    std::function<void()> callback;
  };

  [[nodiscard]] DiskState get_state() const { return {get_position(), max_term_, trust_}; }
  void handle_block(const PolicyChanges& changes);
  void handle_snapshot(const PolicyTable& previous_table, const LogPosition& previous_position);
  void merge_status(PolicyPeer& peer, const ReplicaStatus& status);
  /// Returns what a peer at `base` lacks, or nothing while large updates exceed their budget.
  [[nodiscard]] LogUpdate create_peer_update(const LogPosition& base);
  void start_call(GatewayId gateway_id, PolicyPeer& peer, LogUpdate update);
  void handle_reply(const PolicyMember& member, Timestamp request_time, const PolicyReply& reply);
  void handle_database_reply(const LogPosition& sent_position, Timestamp request_time, const DatabaseReply& reply);
  void sync_disk();
  void push_to_peers();

  PolicyMember local_member_;
  PolicyIo& io_;
  std::function<void()> handle_event_;
  PolicyLog log_;
  Timestamp start_time_ = io_.get_time();
  Timestamp tick_time_ = start_time_;
  std::uint64_t max_term_ = 0;
  DiskTrust trust_ = DiskTrust::lost;
  Timestamp lease_time_ = Timestamp::min();
  LeaseSource lease_source_ = LeaseSource::database;
  std::optional<PolicyMember> source_peer_;

  std::optional<DiskState> synced_state_;  // Unset while the disk's content is unknown.
  bool needs_disk_snapshot_ = false;
  bool is_disk_busy_ = false;
  Timestamp disk_retry_time_ = Timestamp::min();
  std::list<SyncWaiter> sync_waiters_;

  DatabaseState database_state_;
  bool is_database_busy_ = false;
  bool has_database_failed_ = false;
  bool keeps_connection_ = false;
  bool is_database_id_doubtful_ = false;
  std::optional<DatabaseRequest> database_repair_;

  std::vector<PolicyMember> fleet_;
  std::map<GatewayId, PolicyPeer> peers_;
  std::map<GatewayId, PolicyPeer*> gateways_;
  bool are_gateways_outdated_ = true;
  std::size_t peer_call_count_ = 0;
  LogPosition push_target_;
  Timestamp large_update_time_ = Timestamp::min();  // The earliest time of the next one.
  Timestamp push_start_time_ = Timestamp::min();
  Timestamp push_deadline_ = Timestamp::min();
  Timestamp repeat_deadline_ = Timestamp::min();
};

}  // namespace vuora
