#pragma once

// Which replies suffice. A change is confirmed by a majority of the members, so a set of members that leaves out less
// than a majority has every confirmed change.

#include "core/policy/policy_replica.h"

namespace vuora {

/// Returns whether a majority of `members` has a status since `min_time` for which `predicate` holds.
[[nodiscard]] bool has_majority(const PolicyReplica& replica, std::span<const PolicyMember> members, Timestamp min_time,
                                const std::function<bool(const ReplicaStatus&)>& predicate);

/// Returns whether a majority of `members` has recently shown `position`, or a later one of its term, on disk.
[[nodiscard]] bool is_acknowledged(const PolicyReplica& replica, std::span<const PolicyMember> members,
                                   const LogPosition& position);
/// The same for the log's members and any previous ones.
[[nodiscard]] bool is_confirmed(const PolicyReplica& replica, const LogPosition& position);

/// Returns whether the replies since `min_time` prove that the local log has every change that was confirmed by then.
/// With `claimed_database_id`, they must also prove that no other database can confirm one any more.
[[nodiscard]] bool has_read_quorum(PolicyReplica& replica, std::span<const PolicyMember> members, Timestamp min_time,
                                   std::optional<std::uint64_t> claimed_database_id = std::nullopt);

/// Returns whether a call to each gateway has begun since `min_time` and has ended, and none showed a longer log.
[[nodiscard]] bool is_round_complete(PolicyReplica& replica, Timestamp min_time);

/// Returns whether `predicate` holds for the log's members and for any previous ones.
[[nodiscard]] bool holds_for_member_sets(const PolicyReplica& replica,
                                         const std::function<bool(std::span<const PolicyMember>)>& predicate);

}  // namespace vuora
