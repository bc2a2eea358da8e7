#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "gateway/directory/fleet_member.h"

namespace vuora {

/// A blocking call to one gateway. It reports failure by an exception.
using MemberCall = std::function<void(const FleetMember&)>;

/// Calls each of `members`, on temporary threads if the system has any. Returns the number of calls that succeeded.
/// A silent gateway occupies a thread for its 1 s timeout, so `max_thread_count` of them delay the others by a second.
std::size_t call_members(std::span<const FleetMember> members, const MemberCall& call,
                         std::size_t max_thread_count = 64);

/// Calls `members` in random order, in batches of growing size, until a call succeeds. Returns whether one did.
bool call_any_member(std::vector<FleetMember> members, const MemberCall& call);

/// The current fleet list, which always includes the local gateway. Thread-safe.
class Fleet {
 public:
  explicit Fleet(FleetMember local_member);

  /// A member that is missing from the directory's list may still serve sessions, and becomes an unregistered peer.
  void set_members(std::vector<FleetMember> members, bool is_from_directory = false);
  /// Ignores a member.
  void add_unregistered_peer(const FleetMember& peer);
  void remove_unregistered_peer(GatewayId gateway_id);
  [[nodiscard]] std::vector<FleetMember> get_unregistered_peers() const;
  /// Returns the members and the unregistered peers, in id order.
  [[nodiscard]] std::vector<FleetMember> get_serving_members() const;

  /// Records whether the list is the configuration's, or follows the directory at present.
  void set_current(bool is_current);
  [[nodiscard]] bool is_current() const { return is_current_; }
  /// Returns whether the list has ever been current.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  /// Records the gateways that the directory lists as the last holders of a policy table.
  void set_policy_replica_ids(std::set<GatewayId> ids);
  [[nodiscard]] std::set<GatewayId> get_policy_replica_ids() const;

  [[nodiscard]] GatewayId get_local_id() const { return local_member_.addresses.gateway_id; }
  [[nodiscard]] const FleetMember& get_local_member() const { return local_member_; }
  /// Returns the members in id order.
  [[nodiscard]] std::vector<FleetMember> get_members() const;
  [[nodiscard]] std::size_t get_member_count() const;
  [[nodiscard]] bool has_member(GatewayId gateway_id) const;
  [[nodiscard]] std::optional<FleetMember> find_member(GatewayId gateway_id) const;
  [[nodiscard]] WallTime get_change_time() const;
  /// Returns up to `max_count` other members, chosen and ordered at random.
  [[nodiscard]] std::vector<FleetMember> sample_peers(std::size_t max_count = SIZE_MAX) const;

 private:
  FleetMember local_member_;
  mutable std::mutex mutex_;
  std::vector<FleetMember> members_;
  std::map<GatewayId, FleetMember> unregistered_peers_;
  std::set<GatewayId> policy_replica_ids_;
  WallTime change_time_;
  std::atomic<bool> is_current_ = false;
  std::atomic<bool> is_complete_ = false;
};

}  // namespace vuora
