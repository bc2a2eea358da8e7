#include "gateway/access/policy_store.h"

#include <algorithm>

#include "gateway/access/token_request.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"

namespace vuora {
namespace {

/// How long before this gateway's start a resumption token may have been issued. It covers the reboot of a host.
constexpr Duration kMaxResumptionAge = 5min;
/// An end that follows a restart is later than the tokens from a clock that is less far ahead.
constexpr Duration kMaxSignerClockLead = 1s;

}  // namespace

PolicyStore::PolicyStore(const std::filesystem::path& key_file) : start_time_(get_wall_time()) {
  load_key_file(key_file);
  update_key_states({});
}

std::optional<ClusterKey> PolicyStore::find_key(std::uint32_t key_id) const {
  // A retired key still completes the handshake, so that the endpoint can be told why it is refused.
  const std::shared_lock lock(key_mutex_);
  const KeyState* state = find_key_state(key_states_, key_id);
  return state != nullptr ? std::optional(state->key) : std::nullopt;
}

std::vector<ClusterKey> PolicyStore::list_keys() const {
  const std::shared_lock lock(key_mutex_);
  std::vector<ClusterKey> keys(key_states_.size());
  std::ranges::transform(key_states_, keys.begin(), &KeyState::key);
  return keys;
}

AccessDecision PolicyStore::check_claims(const TokenClaims& claims) const {
  const WallTime wall_time = get_wall_time();
  const Timestamp now = get_monotonic_time();
  // These precede the lookup, so that the table has what the deadline vouches for, and a later change finds the
  // session.
  const bool is_synchronized = is_synchronized_;
  const bool is_serving = now < serving_deadline_.load();
  // A desktop closes for good when it learns of an end or a revocation, so a session that resumes has been told of
  // none. Serving it is then as safe as on a gateway that lost contact with the fleet without a restart.
  if (!is_synchronized && claims.admission_time < start_time_ - kMaxResumptionAge) {
    return {.refusal = CloseReason::gateway_not_ready};
  }
  const std::shared_lock lock(key_mutex_);
  const KeyState* key = find_key_state(key_states_, claims.key_id);
  if (key != nullptr && !key->is_retired(wall_time, now)) record_check(claims, now);
  AccessDecision decision = decide_access(claims, key_states_, table_, wall_time, now);
  decision.is_policy_current = is_synchronized;
  decision.admits_new_connection = is_serving || claims.admission_time >= wall_time - kMaxResumptionAge;
  if (decision.refusal == CloseReason::session_revoked && key != nullptr && !key->is_retired(wall_time, now))
    extend_revocation(claims);
  if (key == nullptr || decision.refusal) return decision;
  record_future_token(claims, wall_time);

  // The overlap of a rotation from a fast clock ends by the log's clock, before `retirement_time`.
  if (key->retirement_deadline != kNever) {
    const WallTime time = key->estimate_retirement_time(wall_time, now);
    if (time < claims.expiry_time) decision.remaining_key_lifetime = time - wall_time;
  }
  // A gateway that has lost the rotation would serve the session beyond its key's retirement.
  if (is_synchronized && key->retirement_time == WallTime::max()) decision.admission_time = wall_time;
  return decision;
}

void PolicyStore::record_check(const TokenClaims& claims, Timestamp now) const {
  const PolicyVersion version = get_policy_version(claims);
  const std::scoped_lock lock(session_mutex_);
  CheckedSession& session = checked_sessions_[claims.get_user_session_id()];
  session.check_time = now;
  if (!is_derived_from_issue_time(version)) return;
  session.offline_issue_time_ns =
      std::max(session.offline_issue_time_ns, std::min(version.end_time_ns, INT64_MAX - 1) + 1);
}

void PolicyStore::record_future_token(const TokenClaims& claims, WallTime wall_time) const {
  const PolicyVersion version = get_policy_version(claims);
  if (!is_derived_from_issue_time(version) || WallTime{Duration{version.end_time_ns}} < wall_time + kMaxSignerClockLead)
    return;
  const PolicyEntry seen{PolicyKind::offline_token_seen, claims.get_user_session_id(),
                         std::min(version.end_time_ns, INT64_MAX - 1) + 1};
  if (table_.find_entry(seen.kind, seen.subject_id) >= seen) return;
  const std::scoped_lock lock(session_mutex_);
  observed_entries_.push_back(seen);
}

void PolicyStore::extend_revocation(const TokenClaims& claims) const {
  const std::optional<PolicyEntry> revocation =
      table_.find_entry(PolicyKind::session_revocation, claims.get_user_session_id());
  if (!revocation || claims.expiry_time - PolicyTable::kSessionRetention <= revocation->get_time()) return;
  const PolicyEntry extended{revocation->kind, revocation->subject_id, claims.issue_time.time_since_epoch().count()};
  const std::scoped_lock lock(session_mutex_);
  if (extended > *revocation) observed_entries_.push_back(extended);
}

std::vector<PolicyEntry> PolicyStore::take_observed_entries() {
  const std::scoped_lock lock(session_mutex_);
  return std::exchange(observed_entries_, {});
}

std::optional<std::int64_t> PolicyStore::find_offline_issue_time_ns(SessionId session_id) const {
  const std::scoped_lock lock(session_mutex_);
  const auto item = checked_sessions_.find(session_id);
  return item != checked_sessions_.end() ? std::optional(item->second.offline_issue_time_ns) : std::nullopt;
}

void PolicyStore::forget_old_sessions() {
  const Timestamp min_time = get_monotonic_time() - kMaxTokenLifetime;
  const std::scoped_lock lock(session_mutex_);
  std::erase_if(checked_sessions_, [&](const auto& item) { return item.second.check_time < min_time; });
}

bool PolicyStore::is_serving() const { return get_monotonic_time() < serving_deadline_.load(); }

void PolicyStore::set_serving_deadline(Timestamp deadline) {
  serving_deadline_ = deadline;
  if (!is_synchronized_ && is_serving()) is_synchronized_ = true;
}

void PolicyStore::load_key_file(const std::filesystem::path& key_file) {
  std::vector<ClusterKey> keys = read_key_file(key_file);
  const std::scoped_lock lock(key_mutex_);
  file_keys_ = std::move(keys);
}

std::vector<ClusterKey> PolicyStore::list_file_keys() const {
  const std::shared_lock lock(key_mutex_);
  return file_keys_;
}

std::vector<KeyState> PolicyStore::get_key_states() const {
  const std::shared_lock lock(key_mutex_);
  return key_states_;
}

void PolicyStore::update_key_states(Timestamp tick_time) {
  const std::scoped_lock lock(key_mutex_);
  key_states_ = derive_key_states(file_keys_, table_, tick_time);
}

WallTime PolicyStore::get_issue_time() const { return std::max(get_wall_time(), table_.find_expiry_horizon()); }

}  // namespace vuora
