#pragma once

// The changes that the policy log orders. Their encodings are a stored format.

#include <variant>
#include <vector>

#include "core/protocol/account_settings.h"
#include "core/protocol/token.h"

namespace vuora {

/// Only a PolicyImport holds the last four:
///   overlap_end        the keys before the rotation to key `subject_id` have retired
///   expiry_horizon     session entries before its time were deleted, so tokens issued before it are refused
///   offline_token_end  the session's end also applies to the tokens that a key file signed before its time
///   offline_token_seen a key file signed a token of the session at its time, which was then in the future
VUORA_ENUM(PolicyKind, session_weight, session_end, session_revocation, key_rotation, overlap_end, expiry_horizon,
           offline_token_end, offline_token_seen);

/// A decision about a session or a key. Releases up to 0.3.0 stored the same encoding.
struct PolicyEntry {
  PolicyKind kind = PolicyKind::session_weight;
  std::uint64_t subject_id = 0;  // The session id, or the id of the new key.
  /// Since 1970. Tokens name it as their version, so the table raises it above that of the subject's earlier entries.
  std::int64_t time_ns = 0;
  std::uint32_t weight = 0;      // For session_weight.
  std::uint32_t overlap_s = 0;   // For key_rotation: how long the earlier keys stay valid.
  std::optional<Secret> secret;  // For key_rotation.

  [[nodiscard]] WallTime get_time() const { return WallTime{Duration{time_ns}}; }
  [[nodiscard]] bool is_session_entry() const {
    return kind <= PolicyKind::session_revocation || kind >= PolicyKind::offline_token_end;
  }

  auto operator<=>(const PolicyEntry&) const = default;
};

/// A gateway that counts in majorities. As a change, it adds the gateway or updates its address.
struct PolicyMember {
  GatewayId gateway_id = 0;
  std::string peer_address;

  bool operator==(const PolicyMember&) const = default;
};

struct MemberRetirement {
  GatewayId gateway_id = 0;
};

struct AccountRemoval {
  std::string name;
};

/// Decisions from outside the log's order: those of an earlier release, or of a log that was replaced. An entry keeps
/// its time and loses to a later one, and an account is only added.
struct PolicyImport {
  std::vector<PolicyEntry> entries;
  std::vector<AccountSettings> accounts;
  std::optional<GatewayId> finished_gateway_id;  // Leaves PolicySettings::importing_ids.
};

/// Advances the log's own clock, which never runs faster than real time.
struct ClockTick {
  Duration elapsed_duration{};    // On the proposer's monotonic clock, since it applied the previous tick.
  std::int64_t wall_time_ns = 0;  // The earliest of the wall clocks that the proposer knows.
};

/// The first change of a term.
struct TermStart {
  std::vector<PolicyMember> members;  // Replaces the members unless it is empty.
  std::vector<GatewayId> importing_ids;
};

using PolicyChange = std::variant<PolicyEntry, AccountSettings, PolicyMember, MemberRetirement, PolicyImport, ClockTick,
                                  TermStart, AccountRemoval>;
using PolicyChanges = std::vector<PolicyChange>;

/// Applies a PolicyMember or a MemberRetirement to `members`, which are in id order. The last member cannot retire.
void apply_member_change(const PolicyChange& change, std::vector<PolicyMember>& members);

}  // namespace vuora
