#include "gateway/admin/token_request.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/protocol/rendezvous.h"

namespace vuora {

WallTime compute_expiry_time(WallTime now, std::int64_t lifetime_s) {
  if (lifetime_s < 1 || lifetime_s > kMaxTokenLifetime.count()) {
    throw InputError(fmt::format("lifetime_s must be from 1 to {}, got {}", kMaxTokenLifetime.count(), lifetime_s));
  }
  return now + std::chrono::seconds{lifetime_s};
}

Json issue_session_tokens(const ClusterKey& key, const TokenRequest& request, WallTime issue_time) {
  Json tokens = Json::array();
  for (const Role role : {Role::desktop, Role::client}) {
    if (request.role.value_or(role) != role) continue;
    TokenClaims claims{.session_id = request.session_id,
                       .account = request.account,
                       .role = role,
                       .weight = request.weight.value_or(1),
                       .issue_time = issue_time,
                       .expiry_time = compute_expiry_time(issue_time, request.lifetime_s),
                       .policy_version = request.policy_version};
    if (request.max_mbps) claims.max_rate = WireRate::from_mbps(*request.max_mbps);
    if (!request.zone.empty()) claims.preferred_zone_hash = compute_zone_hash(request.zone);
    tokens.push_back(describe_token(issue_token(key, claims)));
  }
  return tokens;
}

Json describe_token(const Token& token) {
  const TokenClaims& claims = token.claims;
  return {{"session_id", claims.session_id},
          {"account", claims.account},
          {"role", get_enum_name(claims.role)},
          {"weight", claims.weight},
          {"key_id", claims.key_id},
          {"expiry_time", format_wall_time(claims.expiry_time)},
          {"token", format_token(token)},
          {"max_mbps", claims.max_rate ? Json(claims.max_rate->to_mbps()) : Json()}};
}

}  // namespace vuora
