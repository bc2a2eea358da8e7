#pragma once

#include <mutex>
#include <set>

#include "gateway/directory/etcd_client.h"
#include "gateway/directory/membership_view.h"
#include "gateway/directory/operation_health.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// The fleet's membership in etcd, with a cache on disk. One thread renews the local gateway's lease, and another
/// watches the directory. journal/directory.md has the load that each call puts on etcd.
class EtcdDirectory {
 public:
  /// Reads the cache and tries each endpoint once. An outage of etcd is no error.
  /// Throws InputError if `config` is invalid, and std::runtime_error if another gateway has the local id.
  EtcdDirectory(const EtcdConfig& config, const FleetMember& local_member,
                const std::vector<FleetMember>& static_members, std::filesystem::path cache_file);
  /// Removes the registration, and brings the cache up to date.
  ~EtcdDirectory();

  /// Adds the local gateway to the directory, and adds it again whenever the directory loses it.
  void start_registration();

  /// If the list has changed, passes it to `apply_members`. Performs no I/O.
  void poll_members(const std::function<void(const std::vector<FleetMember>&)>& apply_members);
  /// Writes the cache if that is due.
  void update_cache();
  void set_static_members(const std::vector<FleetMember>& members);

  /// Returns some of the last members that had a policy table with entries. Unlike a registration, this outlives them,
  /// so it distinguishes a wiped gateway whose peers are down from the first gateway of a fleet.
  [[nodiscard]] std::set<GatewayId> get_policy_replica_ids();
  /// Keeps those ids current from now on, while the local gateway has the lowest id. Its table must be synchronized.
  void set_policy_replica_ids(std::set<GatewayId> ids);

  /// Returns whether the registration and the watch both work. Thread-safe.
  [[nodiscard]] bool is_connected() const {
    return has_listing_ && registration_health_.is_healthy() && watch_health_.is_healthy();
  }

 private:
  /// Runs `call` on each endpoint in turn until it succeeds.
  void try_endpoints(const std::function<void()>& call);
  void renew_registration();
  /// Returns whether the gateway has a lease. It has none while it backs off.
  bool renew_lease();
  /// Cancels a watch that is connected but delivers nothing, as behind a stalled proxy.
  void check_watch();
  /// Returns the delay until the next call.
  Duration watch_directory();
  /// Applies a new listing, and returns its members.
  MemberChanges fetch_listing();
  void read_policy_replica_ids(const EtcdEntries& entries);
  void write_policy_replica_ids();
  void apply_changes(const EtcdEntries& entries);
  void write_cache();
  [[nodiscard]] std::size_t get_member_count();

  FleetMember local_member_;
  std::filesystem::path cache_file_;
  EtcdClient client_;
  std::optional<LeaseId> lease_id_;
  FleetBackoff grant_backoff_;
  Timestamp next_grant_time_;
  Timestamp next_watch_check_time_;
  bool is_key_claimed_ = false;
  std::atomic<bool> is_key_missing_ = false;
  std::atomic<bool> is_renewal_failing_ = false;
  std::atomic<bool> is_stopping_ = false;

  std::atomic<bool> has_listing_ = false;         // One that the watch can continue from.
  std::atomic<bool> is_history_verified_ = true;  // Cleared by each sign that etcd may have lost data.
  FleetBackoff watch_backoff_;

  std::mutex view_mutex_;
  MembershipView view_;
  Timestamp cache_write_time_ = kNever;
  std::set<GatewayId> policy_replica_ids_;
  std::optional<std::set<GatewayId>> expected_replica_ids_;

  OperationHealth registration_health_{"registration in etcd"};
  OperationHealth watch_health_{"watching etcd"};
  OperationHealth cache_health_{"writing the directory cache"};
  std::optional<PeriodicTask> registration_task_;
  std::optional<PeriodicTask> watch_task_;
};

}  // namespace vuora
