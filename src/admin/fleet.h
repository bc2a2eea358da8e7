#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "directory/fleet_member.h"

namespace vuora {

/// A blocking call to one gateway. It reports failure by an exception.
using MemberCall = std::function<void(const FleetMember&)>;

/// Calls each of `members`, on temporary threads. Returns the number of calls that succeeded.
std::size_t call_members(std::span<const FleetMember> members, const MemberCall& call);

/// The current fleet list, which always includes the local gateway. Thread-safe.
class Fleet {
 public:
  explicit Fleet(FleetMember local_member);

  void set_members(std::vector<FleetMember> members);
  /// The list has come from the configuration or the directory, so a gateway that is alone in it has no peer.
  void mark_complete() { is_complete_ = true; }
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  [[nodiscard]] GatewayId get_local_id() const { return local_member_.addresses.gateway_id; }
  /// Returns the members in id order.
  [[nodiscard]] std::vector<FleetMember> get_members() const;
  [[nodiscard]] std::size_t get_member_count() const;
  [[nodiscard]] std::set<GatewayId> get_peer_ids() const;
  [[nodiscard]] WallTime get_change_time() const;
  /// Returns up to `max_count` other members, chosen and ordered at random.
  [[nodiscard]] std::vector<FleetMember> sample_peers(std::size_t max_count = SIZE_MAX) const;

  /// Calls random peers, in batches of growing size, until a call succeeds. Returns whether one did.
  bool call_any_peer(const MemberCall& call) const;

 private:
  FleetMember local_member_;
  mutable std::mutex mutex_;
  std::vector<FleetMember> members_;
  WallTime change_time_;
  std::atomic<bool> is_complete_ = false;
};

}  // namespace vuora
