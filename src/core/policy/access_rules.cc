#include "core/policy/access_rules.h"

#include <algorithm>

namespace vuora {
namespace {

/// How long a refused token may still hand over ledger records. It covers a failover, a close and clock error.
constexpr Duration kRefusedHandoverPeriod = 30s;

}  // namespace

WallTime KeyState::estimate_retirement_time(WallTime wall_time, Timestamp now) const {
  if (retirement_deadline == kNever) return retirement_time;
  const Timestamp deadline = has_overlap_ended ? std::min(retirement_deadline, now) : retirement_deadline;
  return std::min(retirement_time, wall_time + (deadline - now));
}

std::vector<KeyState> derive_key_states(const std::vector<ClusterKey>& file_keys, const PolicyTable& table,
                                        Timestamp tick_time) {
  std::vector<StoredEntry> rotations = table.list_rotations();
  std::ranges::stable_sort(rotations, std::greater(), [](const StoredEntry& stored) { return stored.entry.time_ns; });
  std::vector<KeyState> keys;
  WallTime retirement_time = WallTime::max();
  bool has_overlap_ended = false;
  Timestamp deadline = kNever;
  for (const auto& [rotation, start_time] : rotations) {
    if (!rotation.secret) continue;
    const ClusterKey key{static_cast<std::uint32_t>(rotation.subject_id), *rotation.secret};
    keys.push_back({key, rotation.get_time(), retirement_time, has_overlap_ended, deadline});
    const std::chrono::seconds overlap{rotation.overlap_s};
    const Duration remaining_overlap = overlap - (table.get_settings().log_time - start_time);
    has_overlap_ended = has_overlap_ended || remaining_overlap <= Duration{} ||
                        table.find_entry(PolicyKind::overlap_end, rotation.subject_id);
    retirement_time = std::min(retirement_time, std::min(rotation.get_time(), WallTime::max() - overlap) + overlap);
    deadline = std::min(deadline, tick_time + remaining_overlap);
  }
  for (const ClusterKey& key : file_keys)
    keys.push_back({key, std::nullopt, retirement_time, has_overlap_ended, deadline});
  return keys;
}

const KeyState* find_key_state(const std::vector<KeyState>& keys, std::uint32_t key_id) {
  const auto state = std::ranges::find(keys, key_id, [](const KeyState& other) { return other.key.key_id; });
  return state != keys.end() ? &*state : nullptr;
}

AccessDecision decide_access(const TokenClaims& claims, const std::vector<KeyState>& keys, const PolicyTable& table,
                             WallTime wall_time, Timestamp now) {
  const PolicyVersion version = get_policy_version(claims);
  const SessionId user_session_id = claims.get_user_session_id();
  const std::optional<PolicyEntry> weight_change = table.find_entry(PolicyKind::session_weight, claims.session_id);
  const std::optional<PolicyEntry> end = table.find_entry(PolicyKind::session_end, user_session_id);
  std::int64_t end_time_ns = end ? end->time_ns : 0;
  if (end && is_derived_from_issue_time(version)) {
    const auto offline_end = table.find_entry(PolicyKind::offline_token_end, user_session_id);
    end_time_ns = std::max(end_time_ns, offline_end ? offline_end->time_ns : 0);
  }
  const KeyState* key = find_key_state(keys, claims.key_id);
  AccessDecision decision{.weight = claims.weight};
  if (weight_change && weight_change->time_ns > version.weight_time_ns) decision.weight = weight_change->weight;
  // A leaked key signs tokens for any account, so a retired key's tokens hand over nothing.
  const bool is_key_valid = key != nullptr && !key->is_retired(wall_time, now);
  const auto refuse_access = [&](CloseReason reason, WallTime start_time) {
    decision.refusal = reason;
    decision.accepts_handovers = is_key_valid && start_time > wall_time - kRefusedHandoverPeriod &&
                                 start_time < wall_time + kRefusedHandoverPeriod;
  };
  std::optional<PolicyEntry> revocation = table.find_entry(PolicyKind::session_revocation, user_session_id);
  if (!revocation && claims.observer) revocation = table.find_entry(PolicyKind::session_revocation, claims.session_id);
  // No later token reuses an observer's id, so its end applies whatever the token's version.
  const std::optional<PolicyEntry> observer_end =
      claims.observer ? table.find_entry(PolicyKind::session_end, claims.session_id) : std::nullopt;
  if (revocation) {
    refuse_access(CloseReason::session_revoked, revocation->get_time());
  } else if (end && end_time_ns > version.end_time_ns) {
    refuse_access(CloseReason::session_ended, end->get_time());
  } else if (observer_end) {
    refuse_access(CloseReason::session_ended, observer_end->get_time());
  } else if (!is_key_valid) {
    decision.refusal = CloseReason::key_retired;
  } else if (claims.expiry_time <= wall_time || claims.issue_time < table.find_expiry_horizon()) {
    refuse_access(CloseReason::token_expired, claims.expiry_time);
  } else if (key->retirement_time < claims.expiry_time) {
    decision.remaining_key_lifetime = key->retirement_time - wall_time;
  }
  return decision;
}

}  // namespace vuora
