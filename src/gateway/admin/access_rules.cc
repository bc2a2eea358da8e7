#include "gateway/admin/access_rules.h"

#include <algorithm>

namespace vuora {

std::vector<KeyState> derive_key_states(const std::vector<ClusterKey>& file_keys, const PolicyTable& table) {
  std::vector<PolicyEntry> rotations = table.copy_bucket(PolicyTable::kKeyBucketIndex);
  std::ranges::stable_sort(rotations, std::greater(), &PolicyEntry::time_ns);
  std::vector<KeyState> keys;
  WallTime retirement_time = WallTime::max();
  bool has_overlap_ended = false;
  for (const PolicyEntry& rotation : rotations) {
    if (!rotation.secret) continue;
    const ClusterKey key{static_cast<std::uint32_t>(rotation.subject_id), *rotation.secret};
    keys.push_back({key, rotation.get_time(), retirement_time, has_overlap_ended});
    has_overlap_ended = has_overlap_ended || rotation.overlap_s == 0 ||
                        table.find_entry(PolicyKind::overlap_end, rotation.subject_id) != nullptr;
    const std::chrono::seconds overlap{rotation.overlap_s};
    retirement_time = std::min(retirement_time, std::min(rotation.get_time(), WallTime::max() - overlap) + overlap);
  }
  for (const ClusterKey& key : file_keys) keys.push_back({key, std::nullopt, retirement_time, has_overlap_ended});
  return keys;
}

const KeyState* find_key_state(const std::vector<KeyState>& keys, std::uint32_t key_id) {
  const auto state = std::ranges::find(keys, key_id, [](const KeyState& other) { return other.key.key_id; });
  return state != keys.end() ? &*state : nullptr;
}

AccessDecision decide_access(const TokenClaims& claims, const std::vector<KeyState>& keys, const PolicyTable& table,
                             WallTime now) {
  const auto find_entry_after_issue = [&](PolicyKind kind) {
    const PolicyEntry* entry = table.find_entry(kind, claims.session_id);
    return entry != nullptr && entry->get_time() >= claims.issue_time ? entry : nullptr;
  };
  const PolicyEntry* weight_change = find_entry_after_issue(PolicyKind::session_weight);
  const KeyState* key = find_key_state(keys, claims.key_id);
  AccessDecision decision{.weight = weight_change != nullptr ? weight_change->weight : claims.weight};
  if (table.find_entry(PolicyKind::session_revocation, claims.session_id) != nullptr) {
    decision.refusal = CloseReason::session_revoked;
  } else if (find_entry_after_issue(PolicyKind::session_end) != nullptr) {
    decision.refusal = CloseReason::session_ended;
  } else if (key == nullptr || key->is_retired(now)) {
    decision.refusal = CloseReason::key_retired;
  } else if (claims.expiry_time <= now || claims.issue_time < table.get_expiry_horizon()) {
    decision.refusal = CloseReason::token_expired;
  }
  return decision;
}

}  // namespace vuora
