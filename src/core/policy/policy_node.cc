#include "core/policy/policy_node.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr Duration kSubmissionRetryInterval = 500ms;
/// A proposer waits longer than this for each gateway.
constexpr Duration kMinPauseDuration = 800ms;

}  // namespace

PolicyNode::PolicyNode(PolicyMember local_member, PolicyTable& table, PolicyIo& io)
    : io_(io), replica_(std::move(local_member), table, io, [this] { run_step(); }) {}

void PolicyNode::set_fleet(std::vector<PolicyMember> members, bool is_complete) {
  replica_.set_fleet(std::move(members));
  claimer_.is_fleet_complete = is_complete;
}

void PolicyNode::import_entries(std::vector<PolicyEntry> entries, bool is_legacy) {
  replica_.has_legacy_entries = replica_.has_legacy_entries || (is_legacy && !entries.empty());
  std::vector<PolicyEntry>& pending = replica_.pending_import.entries;
  std::ranges::copy(entries, std::back_inserter(pending));
  if (is_legacy || entries.empty()) return;
  // A caller may repeat an entry for as long as the database is down.
  std::ranges::sort(pending);
  pending.erase(std::ranges::unique(pending).begin(), pending.end());
}

void PolicyNode::handle_timer() {
  const Timestamp now = io_.get_time();
  if (now - std::exchange(timer_time_, now) > kMinPauseDuration) resume_time_ = now;
  run_step();
}

void PolicyNode::run_step() {
  const Timestamp now = io_.get_time();
  if (replica_.get_lease_time() > now - kLeaseDuration) {
    join_members(now);
    submit_import(now);
  }
  // The poller follows the writers, so that its reads of a slow database cannot keep them from writing.
  claimer_.run_step();
  proposer_.run_step();
  poller_.run_step();
  claimer_.run_step();  // A round needs no reply in a fleet of one.
  replica_.run_step();
}

void PolicyNode::join_members(Timestamp now) {
  const std::vector<PolicyMember>& members = replica_.get_settings().members;
  const std::size_t index = replica_.get_member_index();
  if (!is_joining_ || now < join_time_ || (index < members.size() && members[index] == replica_.get_local_member()))
    return;
  join_time_ = kNever;
  proposer_.submit_change(replica_.get_local_member(),
                          [this](ChangeResult) { join_time_ = io_.get_time() + kSubmissionRetryInterval; });
}

void PolicyNode::submit_import(Timestamp now) {
  const GatewayId local_id = replica_.get_local_member().gateway_id;
  const std::vector<GatewayId>& importing_ids = replica_.get_settings().importing_ids;
  const bool is_listed = std::ranges::count(importing_ids, local_id) > 0;
  // Their entries are mostly the same, so the listed gateways take turns.
  if (now < import_time_ || (is_listed && importing_ids.front() != local_id)) return;
  PolicyImport& pending = replica_.pending_import;
  replica_.get_log().get_table().remove_known_decisions(pending);
  if (!is_listed && pending.entries.empty() && pending.accounts.empty()) {
    replica_.has_legacy_entries = false;
    return;
  }
  if (is_listed && replica_.get_database_state().database_id == 0) return;  // It may hold further legacy entries.
  import_time_ = kNever;
  PolicyImport decisions = pending;
  decisions.finished_gateway_id = local_id;
  proposer_.submit_change(std::move(decisions), [this](ChangeResult result) {
    import_time_ = io_.get_time() + (result == ChangeResult::confirmed ? Duration{} : kSubmissionRetryInterval);
  });
}

void PolicyNode::handle_request(PolicyRequest request, std::function<void(PolicyReply)> callback) {
  const bool was_empty = replica_.get_position().is_empty();
  replica_.handle_request(request);
  // A gateway that waits for the fleet's first term then need not wait for its next poll too.
  if ((was_empty && !replica_.get_position().is_empty()) ||
      (replica_.get_database_state().database_id != replica_.get_position().database_id &&
       !request.update.is_empty())) {
    poller_.request_poll();
  }
  const auto send_reply = [this, position = request.status.state.position, needs_update = request.needs_update,
                           callback = std::move(callback)](ChangeResult result) {
    PolicyReply reply = replica_.create_reply(position, needs_update);
    reply.is_confirmed = result == ChangeResult::confirmed;
    callback(std::move(reply));
  };
  if (request.forwarded.changes.empty()) {
    replica_.wait_for_sync(std::bind_front(send_reply, ChangeResult::majority_unavailable));
  } else {
    proposer_.submit_forwarded_changes(std::move(request.forwarded), send_reply);
  }
  run_step();
}

void PolicyNode::submit_change(PolicyChange change, ChangeCallback callback) {
  proposer_.submit_change(std::move(change), std::move(callback));
  run_step();
}

void PolicyNode::force_term(std::optional<GatewayId> retired_id, PolicyClaimer::ForceCallback callback) {
  claimer_.force_term(retired_id, std::move(callback));
  run_step();
}

Timestamp PolicyNode::get_serving_deadline() const {
  const bool is_importing = replica_.has_legacy_entries || !replica_.get_settings().importing_ids.empty();
  return is_importing ? Timestamp::min() : replica_.get_lease_time() + kLeaseDuration;
}

bool PolicyNode::may_have_missed_push() const {
  return io_.get_time() - timer_time_ > kMinPauseDuration ||
         replica_.get_lease_time() + kMinPauseDuration < resume_time_;
}

std::set<GatewayId> PolicyNode::list_awaited_ids() const {
  const Timestamp now = io_.get_time();
  if (now < get_serving_deadline()) return {};
  const PolicySettings& settings = replica_.get_settings();
  std::set ids(settings.importing_ids.begin(), settings.importing_ids.end());
  if (replica_.get_lease_time() > now - kLeaseDuration) return ids;
  for (const PolicyMember& member : replica_.get_position().is_empty() ? replica_.get_fleet() : settings.members) {
    if (!replica_.find_status(member.gateway_id, now - kLeaseDuration)) ids.insert(member.gateway_id);
  }
  return ids;
}

}  // namespace vuora
