#pragma once

// What tokens prove about the uses of a session id, without a policy table.

#include "core/protocol/token.h"

namespace vuora {

/// Returns the token's version. Without one, the changes since its issue time apply to it.
[[nodiscard]] inline PolicyVersion get_policy_version(const TokenClaims& claims) {
  const std::int64_t time_ns = claims.issue_time.time_since_epoch().count() - 1;
  return claims.policy_version.value_or(PolicyVersion{time_ns, time_ns});
}

/// Such a version names no change. A session's end and weight change have different times.
[[nodiscard]] inline bool is_derived_from_issue_time(const PolicyVersion& version) {
  return version.end_time_ns == version.weight_time_ns && version.end_time_ns != 0;
}

/// Returns the time of the `end` that the token's issuer had, or 0.
[[nodiscard]] inline std::int64_t get_proven_end_time_ns(const TokenClaims& claims) {
  const PolicyVersion version = get_policy_version(claims);
  return is_derived_from_issue_time(version) ? 0 : version.end_time_ns;
}

/// Returns whether `later` was issued after an `end` that applies to `claims`.
[[nodiscard]] inline bool is_ended_before(const TokenClaims& claims, const TokenClaims& later) {
  // Renewals keep a version for ever, whereas a token that is issued after the entry's deletion names no end.
  constexpr Duration kMinEntryRetention = 60h;
  const std::int64_t end_time_ns = get_proven_end_time_ns(later);
  return end_time_ns > 0 && end_time_ns > get_policy_version(claims).end_time_ns &&
         claims.issue_time - kMinEntryRetention < WallTime{Duration{end_time_ns}};
}

/// A token without an account matches any.
[[nodiscard]] inline bool is_same_account(const TokenClaims& first, const TokenClaims& second) {
  return first.account == second.account || first.account.empty() || second.account.empty();
}

/// Returns false if the tokens name different accounts, or an `end` separates them.
[[nodiscard]] inline bool is_same_session(const TokenClaims& first, const TokenClaims& second) {
  return is_same_account(first, second) && !is_ended_before(first, second) && !is_ended_before(second, first);
}

}  // namespace vuora
