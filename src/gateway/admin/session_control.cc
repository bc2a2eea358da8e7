#include "gateway/admin/session_control.h"

#include <fmt/format.h>

#include "core/base/error.h"
#include "gateway/access/token_request.h"
#include "gateway/admin/account_request.h"
#include "gateway/admin/request_fields.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

static_assert(PolicyTable::kSessionRetention > kMaxTokenLifetime);

/// About 250 MB of memory. Revocations may exceed it by a tenth.
constexpr std::size_t kMaxEntryCount = 2'000'000;
constexpr std::size_t kMaxAccountCount = 100'000;
/// Keeps the random ids of rotated keys apart from the small ids in key files.
constexpr std::uint32_t kRotatedKeyIdBit = 1U << 30;
/// A serving gateway can lack a rotation for 5 s. The rest allows for an error of the issuer's clock.
constexpr Duration kMaxRotationDelay = 30s;

/// A gateway that may lack a revocation or a key rotation must sign no token.
void require_synchronized(const PolicyStore& policy) {
  if (policy.is_serving()) return;
  throw HttpError(kHttpUnavailable, "this gateway's policy log is not known to be current; use another gateway");
}

std::int64_t read_lifetime(const RequestFields& fields) {
  return static_cast<std::int64_t>(
      fields.read_integer("lifetime_s", 1, kMaxTokenLifetime.count()).value_or(kDefaultTokenLifetime.count()));
}

}  // namespace

HttpRoutes SessionControl::create_routes() {
  const auto create_change_route = [this](PolicyKind kind) {
    return create_json_route(std::bind_front(&SessionControl::change_session, this, kind));
  };
  HttpRoutes routes{
      {"POST /v1/tokens", create_json_route(std::bind_front(&SessionControl::issue_tokens, this))},
      {"POST /v1/tokens/renew", create_json_route(std::bind_front(&SessionControl::renew_token, this))},
      {"POST /v1/sessions/{id}/weight", create_change_route(PolicyKind::session_weight)},
      {"POST /v1/sessions/{id}/end", create_change_route(PolicyKind::session_end)},
      {"POST /v1/sessions/{id}/revoke", create_change_route(PolicyKind::session_revocation)},
      {"POST /v1/keys/rotate", create_json_route(std::bind_front(&SessionControl::rotate_key, this))},
      {"POST /v1/policy/accept", create_json_route(std::bind_front(&SessionControl::accept_log, this))},
      {"POST /v1/gateways/{id}/retire", create_json_route(std::bind_front(&SessionControl::retire_gateway, this))},
      {"PUT /v1/accounts/{name}", create_json_route(std::bind_front(&SessionControl::put_account, this))},
      {"DELETE /v1/accounts/{name}", create_json_route(std::bind_front(&SessionControl::delete_account, this))},
      {"GET /v1/accounts", create_json_route([this](const HttpRequest&) { return list_accounts(); })},
      {"GET /v1/keys", create_json_route([this](const HttpRequest&) { return list_keys(); })},
  };
  // These must not queue behind status requests that wait for a silent gateway.
  for (const char* key :
       {"POST /v1/tokens", "POST /v1/tokens/renew", "POST /v1/sessions/{id}/revoke", "POST /v1/policy/accept"}) {
    routes.at(key).is_urgent = true;
  }
  return routes;
}

Json SessionControl::issue_tokens(const HttpRequest& request) const {
  service_.wait_for_missed_changes();
  require_synchronized(policy_);
  const RequestFields fields(
      request, {"session_id", "account", "role", "weight", "lifetime_s", "max_mbps", "zone", "name", "permissions"});
  fields.require_field("session_id");
  TokenRequest tokens{.session_id = *fields.read_integer("session_id", 0, UINT64_MAX),
                      .account = fields.read_string("account").value_or(""),
                      .weight = fields.read_integer("weight", 1, kMaxWeight),
                      .lifetime_s = read_lifetime(fields),
                      .max_mbps = fields.read_number("max_mbps"),
                      .zone = fields.read_string("zone").value_or(""),
                      .name = fields.read_string("name"),
                      .permissions = fields.read_string("permissions")};
  if (const std::optional<std::string> role = fields.read_string("role")) {
    tokens.role = parse_enum<TokenRole>(*role);
    if (!tokens.role) throw InputError(R"(role must be "desktop", "client" or "observer")");
  }
  if (policy_.get_table().find_entry(PolicyKind::session_revocation, tokens.session_id)) {
    throw HttpError(kHttpForbidden, fmt::format("session {} is revoked; use a new session_id", tokens.session_id));
  }
  const std::optional<PolicyEntry> weight_change =
      tokens.role == TokenRole::observer
          ? std::nullopt
          : policy_.get_table().find_entry(PolicyKind::session_weight, tokens.session_id);
  const std::optional<PolicyEntry> end = policy_.get_table().find_entry(PolicyKind::session_end, tokens.session_id);
  if (!tokens.weight && weight_change && (!end || end->time_ns < weight_change->time_ns)) {
    tokens.weight = weight_change->weight;
  }
  tokens.policy_version = {end ? end->time_ns : 0, weight_change ? weight_change->time_ns : 0};
  const WallTime issue_time = policy_.get_issue_time();
  Json issued = issue_session_tokens(policy_.get_key_states().front().key, tokens, issue_time);
  for (const Json& token : issued) audit_token("token_issued", token);
  return issued;
}

Json SessionControl::renew_token(const HttpRequest& request) const {
  service_.wait_for_missed_changes();
  if (!policy_.is_synchronized()) require_synchronized(policy_);
  const RequestFields fields(request, {"token", "lifetime_s"});
  fields.require_field("token");
  const std::optional<Token> token = parse_token(*fields.read_string("token"));
  if (!token) throw InputError("token is not a session token");
  // An isolated gateway keeps its sessions. The changes that it misses apply to their renewed tokens too.
  if (!policy_.is_serving() && !has_session_(token->claims.session_id)) require_synchronized(policy_);
  const std::optional<ClusterKey> key = policy_.find_key(token->claims.key_id);
  if (!key && (token->claims.key_id & kRotatedKeyIdBit) != 0) {
    require_synchronized(policy_);
    if (token->claims.issue_time > get_wall_time() - kMaxRotationDelay)
      throw HttpError(kHttpUnavailable, "this gateway does not have the token's key yet; use another gateway");
  }
  if (!key || !verify_token(*key, *token)) throw HttpError(kHttpForbidden, "token was not issued by this fleet");
  // Read first, so that a concurrent change applies to the old token or to the new one.
  std::int64_t max_time_ns = policy_.get_issue_time().time_since_epoch().count() - 1;
  for (const PolicyKind kind : {PolicyKind::session_end, PolicyKind::session_weight, PolicyKind::offline_token_end}) {
    const std::optional<PolicyEntry> entry = policy_.get_table().find_entry(
        kind, kind == PolicyKind::session_weight ? token->claims.session_id : token->claims.get_user_session_id());
    max_time_ns = std::max(max_time_ns, entry ? entry->time_ns : 0);
  }
  const ClusterKey signing_key = policy_.get_key_states().front().key;
  const AccessDecision decision = policy_.check_claims(token->claims);
  if (decision.refusal) {
    throw HttpError(kHttpForbidden, fmt::format("token is refused: {}", get_enum_name(*decision.refusal)));
  }
  // An end must apply to `token` even if this gateway restarts at once.
  if (token->claims.issue_time > policy_.get_issue_time()) service_.store_observed_entries();
  const WallTime now = policy_.get_issue_time();
  TokenClaims claims = token->claims;
  claims.weight = decision.weight;
  claims.admission_time.reset();
  claims.expiry_time = compute_expiry_time(now, read_lifetime(fields));
  // A change that has not yet reached this gateway applies to the new token too. A version that is derived from an
  // issue time is as wrong as its signer's clock, so it is limited to the present or to the last known change.
  if (const PolicyVersion version = get_policy_version(claims); is_derived_from_issue_time(version)) {
    const std::int64_t time_ns = std::min(version.end_time_ns, max_time_ns);
    claims.policy_version = PolicyVersion{time_ns, time_ns};
  }
  // Backdated, because the other end resumes only if it was admitted after `issue_time`. Endpoints derive the half-life
  // from `issue_time`, so it moves back by at most a quarter of the lifetime.
  claims.issue_time = std::clamp(claims.issue_time, now - ((claims.expiry_time - now) / 4), now);
  Json renewed = describe_token(issue_token(signing_key, claims));
  audit_token("token_renewed", renewed);
  return renewed;
}

void SessionControl::audit_token(std::string_view event_name, Json token) const {
  token.erase("token");
  audit_log_.write_event(event_name, token);
}

Json SessionControl::change_session(PolicyKind kind, const HttpRequest& request) {
  PolicyEntry entry{.kind = kind, .subject_id = parse_parameter("the session id", request.path_parameter)};
  Json result{{"session_id", entry.subject_id}, {"change", get_enum_name(kind)}};
  if (kind == PolicyKind::session_weight) {
    const RequestFields fields(request, {"weight"});
    fields.require_field("weight");
    result["weight"] = entry.weight = *fields.read_integer("weight", 1, kMaxWeight);
  } else {
    std::ignore = RequestFields(request, {});
  }
  const std::size_t limit = kind == PolicyKind::session_revocation ? kMaxEntryCount * 11 / 10 : kMaxEntryCount;
  if (policy_.get_table().count_entries() >= limit) {
    throw HttpError(kHttpUnavailable, fmt::format("the policy table has reached its limit of {} entries", limit));
  }
  audit_log_.write_event(get_enum_name(kind), result);
  entry.time_ns = get_wall_time().time_since_epoch().count();
  service_.commit_change(entry);
  result["archived"] = true;
  result["time"] = format_wall_time(policy_.get_table().find_entry(kind, entry.subject_id).value_or(entry).get_time());
  return result;
}

Json SessionControl::rotate_key(const HttpRequest& request) {
  const RequestFields fields(request, {"overlap_s"});
  const auto overlap_s = fields.read_integer("overlap_s", 0, kMaxTokenLifetime.count());
  const PolicyEntry entry{.kind = PolicyKind::key_rotation,
                          .subject_id = kRotatedKeyIdBit | (generate_random<std::uint32_t>() % kRotatedKeyIdBit),
                          .overlap_s = static_cast<std::uint32_t>(overlap_s.value_or(kMaxTokenLifetime.count())),
                          .secret = generate_random<Secret>()};
  audit_log_.write_event(get_enum_name(entry.kind), {{"key_id", entry.subject_id}, {"overlap_s", entry.overlap_s}});
  service_.commit_change(entry);
  Json keys = describe_keys();
  for (Json& key : keys) key["archived"] = key["key_id"] == entry.subject_id ? Json(true) : Json();
  return keys;
}

Json SessionControl::accept_log(const HttpRequest& request) {
  std::ignore = RequestFields(request, {});
  Json result{{"skipped_gateways", fmt::format("{}", fmt::join(service_.accept_log(), " "))},
              {"policy_entries", policy_.get_table().count_entries()}};
  audit_log_.write_event("policy_accepted", result);
  return result;
}

Json SessionControl::retire_gateway(const HttpRequest& request) {
  const auto gateway_id = static_cast<GatewayId>(
      parse_parameter("the gateway id", request.path_parameter, 0, std::numeric_limits<GatewayId>::max()));
  const bool is_forced = RequestFields(request, {"force"}).read_boolean("force").value_or(false);
  service_.retire_gateway(gateway_id, is_forced);
  Json result{{"retired_gateway_id", gateway_id},
              {"force", is_forced},
              {"policy_members", fmt::format("{}", fmt::join(service_.get_member_ids(), " "))}};
  audit_log_.write_event("gateway_retired", result);
  return result;
}

Json SessionControl::put_account(const HttpRequest& request) {
  const AccountSettings account = parse_account(request);
  if (!policy_.find_account(account.name) && policy_.get_table().count_accounts() >= kMaxAccountCount)
    throw InputError(fmt::format("the fleet has reached its limit of {} accounts", kMaxAccountCount));
  audit_log_.write_event("account_changed", describe_account(account));
  service_.commit_change(account);
  return describe_account(account);
}

Json SessionControl::delete_account(const HttpRequest& request) {
  std::ignore = RequestFields(request, {});
  const std::string name = parse_account(request).name;
  Json result{{"account", name}, {"deleted", true}};
  audit_log_.write_event("account_changed", result);
  service_.commit_change(AccountRemoval{name});
  return result;
}

Json SessionControl::list_accounts() const {
  require_synchronized(policy_);
  Json accounts = Json::array();
  for (const AccountSettings& account : policy_.get_table().list_accounts())
    accounts.push_back(describe_account(account));
  return accounts;
}

Json SessionControl::list_keys() const {
  service_.wait_for_missed_changes();
  require_synchronized(policy_);
  return describe_keys();
}

Json SessionControl::describe_keys() const {
  const WallTime now = get_wall_time();
  Json keys = Json::array();
  for (const KeyState& state : policy_.get_key_states()) {
    const char* validity = state.is_retired(now, get_monotonic_time()) ? "retired" : "accepted";
    keys.push_back({{"key_id", state.key.key_id},
                    {"source", state.rotation_time ? "rotation" : "key_file"},
                    {"state", keys.empty() ? "signing" : validity},
                    {"retirement_time", nullptr}});
    if (state.retirement_time != WallTime::max()) {
      keys.back()["retirement_time"] = format_wall_time(state.estimate_retirement_time(now, get_monotonic_time()));
    }
  }
  return keys;
}

}  // namespace vuora
