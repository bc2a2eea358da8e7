#pragma once

#include "core/protocol/token.h"
#include "platform/text/json_table.h"

namespace vuora {

/// Bounds how long the policy table must remember a session.
inline constexpr std::chrono::seconds kMaxTokenLifetime = 48h;
/// A long shift. Both ends renew at half-life.
inline constexpr std::chrono::seconds kDefaultTokenLifetime = 12h;

VUORA_ENUM(TokenRole, desktop, client, observer);

struct TokenRequest {
  SessionId session_id = 0;
  std::string account;
  std::optional<TokenRole> role;        // Unset requests one token for each end.
  std::optional<std::uint32_t> weight;  // Unset selects the session's changed weight, or else 1.
  std::int64_t lifetime_s = kDefaultTokenLifetime.count();
  std::optional<double> max_mbps;
  std::optional<PolicyVersion> policy_version;
  std::string zone;                        // The preferred one; empty for none.
  std::optional<std::string> name;         // Only for an observer, as is the next.
  std::optional<std::string> permissions;  // For parse_permissions. Unset selects `watch`.
};

/// Throws InputError unless `lifetime_s` is positive and at most kMaxTokenLifetime.
[[nodiscard]] WallTime compute_expiry_time(WallTime now, std::int64_t lifetime_s);

/// Returns an array with the description of each token. Throws InputError if a value is out of range.
[[nodiscard]] Json issue_session_tokens(const ClusterKey& key, const TokenRequest& request, WallTime issue_time);

/// Returns the token's text and its claims.
[[nodiscard]] Json describe_token(const Token& token);
[[nodiscard]] Json describe_observer(const ObserverClaims& observer);

}  // namespace vuora
