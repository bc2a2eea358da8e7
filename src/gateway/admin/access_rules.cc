#include "gateway/admin/access_rules.h"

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

std::vector<KeyState> derive_key_states(const std::vector<ClusterKey>& file_keys, const PolicyTable& table) {
  std::vector<PolicyEntry> rotations = table.copy_bucket(PolicyTable::kKeyBucketIndex);
  std::ranges::stable_sort(rotations, std::greater(), &PolicyEntry::time_ns);
  std::vector<KeyState> keys;
  WallTime retirement_time = WallTime::max();
  bool has_overlap_ended = false;
  Timestamp deadline = kNever;
  for (const PolicyEntry& rotation : rotations) {
    if (!rotation.secret) continue;
    const ClusterKey key{static_cast<std::uint32_t>(rotation.subject_id), *rotation.secret};
    keys.push_back({key, rotation.get_time(), retirement_time, has_overlap_ended, deadline});
    has_overlap_ended = has_overlap_ended || rotation.overlap_s == 0 ||
                        table.find_entry(PolicyKind::overlap_end, rotation.subject_id) != nullptr;
    const std::chrono::seconds overlap{rotation.overlap_s};
    retirement_time = std::min(retirement_time, std::min(rotation.get_time(), WallTime::max() - overlap) + overlap);
    deadline = std::min(deadline, table.find_merge_time(rotation).value_or(Timestamp{}) + overlap);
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
                             WallTime now) {
  const PolicyVersion version = get_policy_version(claims);
  const PolicyEntry* weight_change = table.find_entry(PolicyKind::session_weight, claims.session_id);
  const PolicyEntry* end = table.find_entry(PolicyKind::session_end, claims.session_id);
  const KeyState* key = find_key_state(keys, claims.key_id);
  AccessDecision decision{.weight = claims.weight};
  if (weight_change != nullptr && weight_change->time_ns > version.weight_time_ns)
    decision.weight = weight_change->weight;
  // A leaked key signs tokens for any account, so a retired key's tokens hand over nothing.
  const bool is_key_valid = key != nullptr && !key->is_retired(now);
  const auto refuse_access = [&](CloseReason reason, WallTime start_time) {
    decision.refusal = reason;
    decision.accepts_handovers =
        is_key_valid && start_time > now - kRefusedHandoverPeriod && start_time < now + kRefusedHandoverPeriod;
  };
  if (const PolicyEntry* revocation = table.find_entry(PolicyKind::session_revocation, claims.session_id)) {
    refuse_access(CloseReason::session_revoked, revocation->get_time());
  } else if (end != nullptr && end->time_ns > version.end_time_ns) {
    refuse_access(CloseReason::session_ended, end->get_time());
  } else if (!is_key_valid) {
    decision.refusal = CloseReason::key_retired;
  } else if (claims.expiry_time <= now || claims.issue_time < table.get_expiry_horizon()) {
    refuse_access(CloseReason::token_expired, claims.expiry_time);
  } else if (key->retirement_time < claims.expiry_time) {
    decision.remaining_key_lifetime = key->retirement_time - now;
  }
  return decision;
}

}  // namespace vuora
