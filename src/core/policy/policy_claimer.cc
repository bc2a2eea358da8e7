#include "core/policy/policy_claimer.h"

#include <algorithm>

#include "core/policy/policy_quorum.h"

namespace vuora {
namespace {

constexpr Duration kForcedTermTimeout = 15s;
constexpr Duration kTermRetryInterval = 100ms;

}  // namespace

void PolicyClaimer::run_step() {
  if (replica_.is_database_busy() || replica_.get_io().get_time() < retry_time_) return;
  if (forced_terms_.empty()) {
    claim_database();
  } else {
    run_forced_term();
  }
}

bool PolicyClaimer::holds_for_electorate(const std::function<bool(std::span<const PolicyMember>)>& predicate) const {
  return replica_.get_position().is_empty() ? predicate(replica_.get_fleet())
                                            : holds_for_member_sets(replica_, predicate);
}

std::vector<GatewayId> PolicyClaimer::list_importing_ids(std::span<const PolicyMember> members,
                                                         Timestamp min_time) const {
  std::vector<GatewayId> ids;
  if (!replica_.get_position().is_empty()) return ids;
  for (const PolicyMember& member : members) {
    const std::optional<ReplicaStatus> status = replica_.find_status(member.gateway_id, min_time);
    if (status && status->has_legacy_entries) ids.push_back(member.gateway_id);
  }
  return ids;
}

bool PolicyClaimer::can_claim(Timestamp min_time) const {
  const LogPosition& position = replica_.get_position();
  const LogPosition& head = replica_.get_database_state().head;
  if (!position.has_reached(head) && !position.is_foreign(head)) return false;
  if (position.is_empty() &&
      (!is_fleet_complete || (has_earlier_decisions && list_importing_ids(replica_.get_fleet(), min_time).empty()))) {
    return false;
  }
  return holds_for_electorate([&](auto members) { return has_read_quorum(replica_, members, min_time, database_id_); });
}

void PolicyClaimer::claim_database() {
  const DatabaseState& database = replica_.get_database_state();
  const LogPosition& position = replica_.get_position();
  if (std::exchange(database_id_, database.database_id) != database.database_id || term_ <= position.term) term_ = 0;
  if (database.database_id == 0 || database.is_claimed() || position.database_id == database.database_id ||
      replica_.has_database_failed() || poller_.get_round_times().empty()) {
    return;
  }
  const Timestamp min_time = poller_.get_round_times().back();
  if (!can_claim(min_time)) return;
  if (term_ == 0) {
    term_ = replica_.allocate_term();
    poller_.start_round();
  }
  const auto has_stored_term = [&](const ReplicaStatus& status) {
    return status.database_id == database_id_ && status.synced_state.max_term >= term_;
  };
  if (!holds_for_electorate([&](auto members) { return has_majority(replica_, members, min_time, has_stored_term); }))
    return;
  TermStart start;
  if (position.is_empty()) start = {replica_.get_fleet(), list_importing_ids(replica_.get_fleet(), min_time)};
  write_term(start, position.is_empty() ? replica_.get_io().generate_number() : position.log_id, term_, {});
}

void PolicyClaimer::force_term(std::optional<GatewayId> retired_id, ForceCallback callback) {
  forced_terms_.push_back({retired_id, replica_.get_io().get_time(), std::move(callback)});
  poller_.request_poll();
  poller_.start_round();
}

void PolicyClaimer::run_forced_term() {
  const ForcedTerm& forced = forced_terms_.front();
  const auto finish_term = [this](const std::optional<std::set<GatewayId>>& omitted_ids) {
    forced_terms_.front().callback(omitted_ids);
    forced_terms_.pop_front();
  };
  if (replica_.get_io().get_time() > forced.start_time + kForcedTermTimeout) return finish_term(std::nullopt);
  if (!is_round_complete(replica_, forced.start_time)) {
    if (poller_.get_round_times().empty()) poller_.start_round();
    return;
  }
  TermStart start{replica_.get_position().is_empty() ? replica_.get_fleet() : replica_.get_settings().members};
  apply_member_change(replica_.get_local_member(), start.members);
  std::set<GatewayId> omitted_ids;
  std::erase_if(start.members, [&](const PolicyMember& member) {
    const GatewayId id = member.gateway_id;
    const bool is_omitted = forced.retired_id ? id == forced.retired_id : !replica_.find_status(id, forced.start_time);
    return is_omitted && omitted_ids.insert(id).second;
  });
  start.importing_ids = list_importing_ids(start.members, forced.start_time);
  write_term(start, replica_.get_io().generate_number(), replica_.allocate_term(), [=](std::optional<bool> is_written) {
    if (is_written != false) finish_term(is_written ? std::optional(omitted_ids) : std::nullopt);
  });
}

void PolicyClaimer::write_term(const TermStart& start, std::uint64_t log_id, std::uint64_t term,
                               std::function<void(std::optional<bool>)> callback) {
  const DatabaseState& database = replica_.get_database_state();
  LogUpdate update = replica_.get_log().create_snapshot();
  update.blocks = {replica_.get_log().create_block({start}, {log_id, term, database.database_id})};
  replica_.call_database({.expected_state = database, .update = std::move(update)},
                         [this, callback = std::move(callback)](std::optional<bool> is_written) {
                           if (is_written == true) {
                             replica_.push_log();
                           } else {
                             retry_time_ = replica_.get_io().get_time() + kTermRetryInterval;
                           }
                           if (callback) callback(is_written);
                         });
}

}  // namespace vuora
