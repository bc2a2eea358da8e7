#include "core/policy/policy_quorum.h"

#include <algorithm>

namespace vuora {
namespace {

std::size_t count_statuses(const PolicyReplica& replica, std::span<const PolicyMember> members, Timestamp min_time,
                           const std::function<bool(const ReplicaStatus&)>& predicate) {
  return std::ranges::count_if(members, [&](const PolicyMember& member) {
    const std::optional<ReplicaStatus> status = replica.find_status(member.gateway_id, min_time);
    return status && predicate(*status);
  });
}

}  // namespace

bool has_majority(const PolicyReplica& replica, std::span<const PolicyMember> members, Timestamp min_time,
                  const std::function<bool(const ReplicaStatus&)>& predicate) {
  return count_statuses(replica, members, min_time, predicate) > members.size() / 2;
}

bool is_acknowledged(const PolicyReplica& replica, std::span<const PolicyMember> members, const LogPosition& position) {
  const Timestamp min_time = replica.get_io().get_time() - PolicyReplica::kAcknowledgmentLifetime;
  return has_majority(replica, members, min_time, [&](const ReplicaStatus& status) {
    const LogPosition& synced = status.synced_state.position;
    return status.database_id == position.database_id && synced.database_id == position.database_id &&
           synced.has_reached(position) &&
           (synced.revision > replica.get_position().revision || replica.get_log().has_position(synced));
  });
}

bool is_confirmed(const PolicyReplica& replica, const LogPosition& position) {
  return holds_for_member_sets(replica, [&](auto members) { return is_acknowledged(replica, members, position); });
}

bool has_read_quorum(PolicyReplica& replica, std::span<const PolicyMember> members, Timestamp min_time,
                     std::optional<std::uint64_t> claimed_database_id) {
  const LogPosition& position = replica.get_position();
  const auto uses_database = [&](const ReplicaStatus& status) {
    return status.database_id == claimed_database_id.value_or(status.database_id);
  };
  if (claimed_database_id && !has_majority(replica, members, min_time, uses_database)) return false;
  const auto count_trusted = [&](DiskTrust min_trust) {
    return count_statuses(replica, members, min_time, [&](const ReplicaStatus& status) {
      return status.state.trust >= min_trust && position.has_reached(status.state.position) && uses_database(status);
    });
  };
  const std::size_t max_omitted_count = members.size() / 2;
  if (members.size() - count_trusted(DiskTrust::complete) <= max_omitted_count) return true;

  // After a restart of the fleet, few disks are trusted. If every member answers, no other gateway can have more. The
  // database can, so without it the disks must not look lost, and one disk alone proves nothing.
  const auto accept_status = [](const ReplicaStatus&) { return true; };
  return count_statuses(replica, members, min_time, accept_status) == members.size() &&
         is_round_complete(replica, min_time) &&
         (claimed_database_id ||
          (members.size() > 1 && members.size() - count_trusted(DiskTrust::unverified) <= max_omitted_count));
}

bool is_round_complete(PolicyReplica& replica, Timestamp min_time) {
  const LogPosition& position = replica.get_position();
  return std::ranges::all_of(replica.list_gateways(), [&](const auto& item) {
    const PolicyPeer& peer = *item.second;
    if (peer.status_time < min_time) return peer.attempt_time >= min_time;
    return position.has_reached(peer.status->state.position) || position.is_foreign(peer.status->state.position);
  });
}

bool holds_for_member_sets(const PolicyReplica& replica,
                           const std::function<bool(std::span<const PolicyMember>)>& predicate) {
  const PolicySettings& settings = replica.get_settings();
  return predicate(settings.members) && (!settings.previous_members || predicate(*settings.previous_members));
}

}  // namespace vuora
