#pragma once

// What the key file and the policy table mean for a token. Sans-I/O.

#include "core/policy/policy_table.h"
#include "core/session/gateway/access_policy.h"
#include "core/session/gateway/policy_version.h"

namespace vuora {

struct KeyState {
  ClusterKey key;
  std::optional<WallTime> rotation_time;  // Unset for a key from the key file.
  WallTime retirement_time = WallTime::max();
  bool has_overlap_ended = false;          // For good, whatever the clocks.
  Timestamp retirement_deadline = kNever;  // When the log's clock will reach the end of a later rotation's overlap.

  /// Returns `retirement_time`, or an earlier time if the rotation's time was in the future.
  [[nodiscard]] WallTime estimate_retirement_time(WallTime wall_time, Timestamp now) const;
  [[nodiscard]] bool is_retired(WallTime wall_time, Timestamp now) const {
    return has_overlap_ended || retirement_time <= wall_time || retirement_deadline <= now;
  }
};

/// Returns every key, with the one that signs new tokens first: the newest rotation, or else the file's first key.
/// A rotation retires the keys of earlier rotations and of the file. The table applied its last tick at `tick_time`.
[[nodiscard]] std::vector<KeyState> derive_key_states(const std::vector<ClusterKey>& file_keys,
                                                      const PolicyTable& table, Timestamp tick_time);

/// Returns null if no key has `key_id`.
[[nodiscard]] const KeyState* find_key_state(const std::vector<KeyState>& keys, std::uint32_t key_id);

[[nodiscard]] AccessDecision decide_access(const TokenClaims& claims, const std::vector<KeyState>& keys,
                                           const PolicyTable& table, WallTime wall_time, Timestamp now);

}  // namespace vuora
