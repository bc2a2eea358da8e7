#pragma once

#include <set>

#include "gateway/directory/fleet_member.h"

namespace vuora {

/// The other gateways that have the policy table. A stopped gateway leaves etcd, so the last peers on other hosts stay
/// holders until another host joins. The remaining host then does not pass for the whole fleet. Sans-I/O.
struct PolicyHolders {
  std::set<GatewayId> peer_ids;         // The current members, without the local gateway.
  std::set<GatewayId> former_peer_ids;  // Holders on other hosts that are not members.
  std::set<GatewayId> same_host_ids;

  /// `members` includes the local gateway. `archive_user_ids` are the gateways that share its SQLite archive.
  void update_members(const std::vector<FleetMember>& members, GatewayId local_id,
                      std::set<GatewayId> archive_user_ids);
  [[nodiscard]] bool includes_other_host() const;
};

/// The result of a call to every member. Two sides of a partition never both have a majority, and while one has it, the
/// other is a minority.
struct MemberCensus {
  std::size_t answering_count = 1;  // With the local gateway.
  std::size_t silent_count = 0;     // On other hosts. A member that refuses the connection is not running.

  /// A single silent gateway can confirm no change.
  [[nodiscard]] bool has_majority() const { return silent_count < 2 || answering_count > silent_count; }
  [[nodiscard]] bool is_minority() const { return answering_count < silent_count; }
};

}  // namespace vuora
