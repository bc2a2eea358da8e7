#include "gateway/access/token_request.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/protocol/rendezvous.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// The result is far from the ids of a broker's counter, and exact in every JSON parser.
SessionId generate_observer_id() {
  constexpr SessionId kMinId = SessionId{1} << 52;
  return kMinId + (generate_random<SessionId>() % kMinId);
}

}  // namespace

WallTime compute_expiry_time(WallTime now, std::int64_t lifetime_s) {
  if (lifetime_s < 1 || lifetime_s > kMaxTokenLifetime.count()) {
    throw InputError(fmt::format("lifetime_s must be from 1 to {}, got {}", kMaxTokenLifetime.count(), lifetime_s));
  }
  return now + std::chrono::seconds{lifetime_s};
}

Json issue_session_tokens(const ClusterKey& key, const TokenRequest& request, WallTime issue_time) {
  const bool is_observer = request.role == TokenRole::observer;
  if (!is_observer && (request.name || request.permissions)) {
    throw InputError(R"(name and permissions require the role "observer")");
  }
  Json tokens = Json::array();
  for (const Role role : {Role::desktop, Role::client}) {
    if (request.role && (request.role == TokenRole::desktop) != (role == Role::desktop)) continue;
    TokenClaims claims{.session_id = request.session_id,
                       .account = request.account,
                       .role = role,
                       .weight = request.weight.value_or(1),
                       .issue_time = issue_time,
                       .expiry_time = compute_expiry_time(issue_time, request.lifetime_s),
                       .policy_version = request.policy_version};
    if (request.max_mbps) claims.max_rate = WireRate::from_mbps(*request.max_mbps);
    if (!request.zone.empty()) claims.preferred_zone_hash = compute_zone_hash(request.zone);
    if (is_observer) {
      claims.session_id = generate_observer_id();
      claims.observer = {request.session_id, parse_permissions(request.permissions.value_or("watch")),
                         request.name.value_or("")};
    }
    tokens.push_back(describe_token(issue_token(key, claims)));
  }
  return tokens;
}

Json describe_token(const Token& token) {
  const TokenClaims& claims = token.claims;
  Json description{
      {"session_id", claims.session_id}, {"account", claims.account},
      {"role", claims.get_role_name()},  {"weight", claims.weight},
      {"key_id", claims.key_id},         {"expiry_time", format_wall_time(claims.expiry_time)},
      {"token", format_token(token)},    {"max_mbps", claims.max_rate ? Json(claims.max_rate->to_mbps()) : Json()}};
  if (claims.observer) description.update(describe_observer(*claims.observer));
  return description;
}

Json describe_observer(const ObserverClaims& observer) {
  return {{"observed_session_id", observer.observed_session_id},
          {"name", observer.name},
          {"permissions", format_permissions(observer.permissions)}};
}

}  // namespace vuora
