#include "core/policy/policy_proposer.h"

#include <algorithm>
#include <set>

#include "core/policy/policy_poller.h"
#include "core/policy/policy_quorum.h"

namespace vuora {
namespace {

/// A token names the changes that its issuer had, so a change that tokens depend on waits this long for every gateway.
constexpr Duration kFullPushTimeout = 1s;
/// The next block waits this long for the previous one's confirmation, and collects changes meanwhile.
constexpr Duration kMaxBatchDelay = 100ms;
/// After a failure, each call to the database may take seconds to fail again.
constexpr Duration kMaxFailedDatabaseWait = 800ms;
constexpr Duration kAppendRetryInterval = 200ms;
constexpr Duration kForwardRetryInterval = 10s;
/// Each reader leaves the earlier ones this long to append a tick, or to finish a change of the members.
constexpr Duration kMaintenanceDelayPerReader = 1s;

bool is_member_change(const PolicyChange& change) {
  return std::holds_alternative<PolicyMember>(change) || std::holds_alternative<MemberRetirement>(change);
}

bool affects_new_tokens(const PolicyChange& change) {
  const auto* entry = std::get_if<PolicyEntry>(&change);
  return entry != nullptr && entry->kind != PolicyKind::session_revocation;
}

/// Changes of different subjects may share a key.
std::uint64_t get_subject_key(const PolicyChange& change) {
  const auto* entry = std::get_if<PolicyEntry>(&change);
  return entry != nullptr && entry->is_session_entry() ? entry->subject_id : 0;
}

}  // namespace

void PolicyProposer::submit_change(PolicyChange change, ChangeCallback callback) {
  const Timestamp now = replica_.get_io().get_time();
  Proposal proposal{
      .submission_time = now, .deadline = now + kChangeTimeout, .callback = std::move(callback), .may_forward = true};
  proposal.changes.push_back(std::move(change));
  queue_.push_back(std::move(proposal));
}

void PolicyProposer::submit_forwarded_changes(ForwardedChanges forwarded, ChangeCallback callback) {
  const Timestamp now = replica_.get_io().get_time();
  forwarded.subject_versions.resize(forwarded.changes.size());
  queue_.push_back({std::move(forwarded.changes), std::move(forwarded.subject_versions), now,
                    now + PolicyIo::kMaxForwardWait, std::move(callback)});
}

void PolicyProposer::run_step() {
  const Timestamp now = replica_.get_io().get_time();
  if (std::exchange(observed_position_, replica_.get_position()) != replica_.get_position()) observation_time_ = now;
  finish_proposals(now);
  forward_proposals(now);
  append_block(now);
}

void PolicyProposer::finish_proposals(Timestamp now) {
  const bool is_database_usable = replica_.get_database_state().database_id != 0 && !replica_.has_database_failed();
  queue_.remove_if([&](const Proposal& proposal) {
    const bool is_blocked = replica_.has_database_failed() && now >= proposal.submission_time + kMaxFailedDatabaseWait;
    if (now < proposal.deadline && !is_blocked) return false;
    proposal.callback(is_database_usable ? ChangeResult::majority_unavailable : ChangeResult::database_unavailable);
    return true;
  });
  const LogPosition& position = replica_.get_position();
  appended_blocks_.remove_if([&](AppendedBlock& block) {
    // A block of an earlier term is confirmed only together with one of the present term.
    if (block.position.term != position.term && replica_.get_log().has_position(block.position))
      block.position = position;
    block.is_confirmed = block.is_confirmed ||
                         (replica_.get_log().has_position(block.position) && is_confirmed(replica_, block.position));
    if (!block.is_confirmed && now - block.append_time > kMaxBatchDelay) replica_.push_log(true);
    const bool is_pushed = block.is_confirmed && is_pushed_to_all(block, now);
    block.proposals.remove_if([&](const Proposal& proposal) {
      const bool is_ready =
          block.is_confirmed && (is_pushed || std::ranges::none_of(proposal.changes, affects_new_tokens));
      if (!is_ready && now < proposal.deadline) return false;
      proposal.callback(block.is_confirmed ? ChangeResult::confirmed : ChangeResult::majority_unavailable);
      return true;
    });
    return block.proposals.empty();
  });
}

bool PolicyProposer::is_pushed_to_all(const AppendedBlock& block, Timestamp now) {
  return now >= block.append_time + kFullPushTimeout ||
         std::ranges::all_of(replica_.list_gateways(), [&](const auto& item) {
           const PolicyPeer& peer = *item.second;
           // A peer that failed earlier may be back. Only a silent one would delay each change by the whole timeout.
           const Timestamp min_attempt_time = block.append_time - (peer.is_silent ? 2 * kFullPushTimeout : 0s);
           return (peer.has_failed && peer.attempt_time >= min_attempt_time) ||
                  (peer.status && peer.status->state.position.has_reached(block.position));
         });
}

std::optional<PolicyMember> PolicyProposer::choose_proposer(Timestamp now) {
  const std::vector<PolicyMember>& members = replica_.get_settings().members;
  const GatewayId local_id = replica_.get_local_member().gateway_id;
  for (const PolicyMember& member : members) {
    if (member.gateway_id == local_id) break;
    const auto retry = forward_retry_times_.find(member.gateway_id);
    const bool has_refused = retry != forward_retry_times_.end() && now < retry->second;
    const PolicyPeer& peer = replica_.get_peer(member.gateway_id);
    if (!has_refused && !(peer.has_failed && peer.attempt_time > now - kForwardRetryInterval)) return member;
  }
  return std::nullopt;
}

void PolicyProposer::forward_proposals(Timestamp now) {
  if (is_forwarding_ || std::ranges::none_of(queue_, &Proposal::may_forward)) return;
  const std::optional<PolicyMember> proposer = choose_proposer(now);
  const auto proposals = std::make_shared<Proposals>();
  ForwardedChanges forwarded;
  for (auto position = queue_.begin(); position != queue_.end();) {
    const auto proposal = position++;
    if (!std::exchange(proposal->may_forward, false) || !proposer) continue;
    for (const PolicyChange& change : proposal->changes) {
      forwarded.changes.push_back(change);
      forwarded.subject_versions.push_back(replica_.get_log().get_table().get_subject_version(change));
    }
    proposals->splice(proposals->end(), queue_, proposal);
  }
  if (!proposer) return drop_member_changes(queue_);
  is_forwarding_ = true;
  replica_.forward_changes(
      *proposer, std::move(forwarded), [this, proposals, proposer](std::optional<bool> is_confirmed) {
        is_forwarding_ = false;
        if (is_confirmed == true) {
          for (const Proposal& proposal : *proposals) proposal.callback(ChangeResult::confirmed);
          return;
        }
        // The changes may then be committed twice before their requests return, which no caller can tell from once.
        drop_member_changes(*proposals);
        // A gateway that answers is not at fault if only a change of the members has failed.
        if (!is_confirmed.has_value() || !proposals->empty())
          forward_retry_times_[proposer->gateway_id] = replica_.get_io().get_time() + kForwardRetryInterval;
        queue_.splice(queue_.begin(), *proposals);
      });
}

void PolicyProposer::drop_member_changes(Proposals& proposals) const {
  if (replica_.get_member_index() < std::min(replica_.get_settings().members.size(), PolicyPoller::kReaderCount))
    return;
  proposals.remove_if([](const Proposal& proposal) {
    if (proposal.subject_versions || std::ranges::none_of(proposal.changes, is_member_change)) return false;
    proposal.callback(ChangeResult::majority_unavailable);
    return true;
  });
}

bool PolicyProposer::is_tick_due(Timestamp now) const {
  const Duration log_time = replica_.get_settings().log_time;
  Duration interval = kTickInterval;
  for (const auto& [rotation, start_time] : replica_.get_log().get_table().list_rotations()) {
    const Duration remaining_overlap = start_time + std::chrono::seconds{rotation.overlap_s} - log_time;
    if (remaining_overlap > Duration{}) interval = std::min(interval, remaining_overlap);
  }
  return now >= replica_.get_tick_time() + interval + (kMaintenanceDelayPerReader * replica_.get_member_index());
}

bool PolicyProposer::can_change_members() {
  std::vector<PolicyMember> members = replica_.get_settings().members;
  for (const Proposal& proposal : queue_) {
    for (const PolicyChange& change : proposal.changes) {
      if (proposal.may_forward) continue;
      apply_member_change(change, members);
      if (const auto* member = std::get_if<PolicyMember>(&change)) replica_.add_gateway(*member);
    }
  }
  const LogPosition& position = replica_.get_position();
  if (is_confirmed(replica_, position) && is_acknowledged(replica_, members, position)) return true;
  replica_.push_log(true);
  return false;
}

PolicyProposer::Proposals PolicyProposer::take_proposals() {
  const PolicyTable& table = replica_.get_log().get_table();
  Proposals proposals;
  std::optional<bool> are_member_changes_allowed;
  std::set<std::uint64_t> subject_keys;
  for (auto position = queue_.begin(); position != queue_.end();) {
    const auto proposal = position++;
    if (proposal->may_forward) continue;
    if (std::ranges::any_of(proposal->changes, is_member_change)) {
      if (!are_member_changes_allowed) are_member_changes_allowed = can_change_members();
      if (!*are_member_changes_allowed) continue;
    }
    bool is_outdated = false;
    for (std::size_t index = 0; proposal->subject_versions && index < proposal->changes.size(); ++index) {
      const PolicyChange& change = proposal->changes[index];
      const std::int64_t version = (*proposal->subject_versions)[index];
      is_outdated = is_outdated || version != table.get_subject_version(change) ||
                    (version != 0 && subject_keys.contains(get_subject_key(change)));
    }
    if (is_outdated) {
      proposal->callback(ChangeResult::majority_unavailable);  // Its sender commits it, if it still waits.
      queue_.erase(proposal);
      continue;
    }
    for (const PolicyChange& change : proposal->changes) subject_keys.insert(get_subject_key(change));
    proposals.splice(proposals.end(), queue_, proposal);
  }
  return proposals;
}

void PolicyProposer::append_block(Timestamp now) {
  const LogPosition& position = replica_.get_position();
  if (position.is_empty() || replica_.is_database_busy() || now < append_time_) return;
  if (!appended_blocks_.empty() && !appended_blocks_.back().is_confirmed &&
      now < appended_blocks_.back().append_time + kMaxBatchDelay) {
    return;
  }
  const std::size_t index = replica_.get_member_index();
  const bool is_maintainer = index < PolicyPoller::kReaderCount && !replica_.has_database_failed() &&
                             replica_.get_database_state() == DatabaseState{position.database_id, position};
  const bool is_joint = replica_.get_settings().previous_members.has_value();
  if (is_joint && !is_confirmed(replica_, position)) {
    if (!queue_.empty() || (is_maintainer && now >= observation_time_ + (kMaintenanceDelayPerReader * index)))
      replica_.push_log(true);
    return;
  }
  // The poller finds out when the database is back. Only a reader polls it often enough for that.
  if (replica_.has_database_failed() && index < PolicyPoller::kReaderCount) return;
  const auto proposals = std::make_shared<Proposals>(take_proposals());
  bool needs_tick = is_maintainer && is_tick_due(now);
  if (proposals->empty() && !needs_tick && !is_joint) return;

  PolicyChanges changes;
  for (const Proposal& proposal : *proposals) std::ranges::copy(proposal.changes, std::back_inserter(changes));
  for (PolicyChange& change : changes) {
    auto* const entry = std::get_if<PolicyEntry>(&change);
    const bool is_rotation = entry != nullptr && entry->kind == PolicyKind::key_rotation;
    // An overlap must not start earlier than the present, on the log's clock or on any gateway's wall clock.
    if (is_rotation) entry->time_ns = replica_.estimate_wall_time_range().second.time_since_epoch().count();
    needs_tick = needs_tick || is_rotation || std::holds_alternative<PolicyImport>(change);
  }
  if (needs_tick) {
    changes.insert(changes.begin(), ClockTick{now - replica_.get_tick_time(),
                                              replica_.estimate_wall_time_range().first.time_since_epoch().count()});
  }
  PolicyBlock block = replica_.get_log().create_block(changes, position);
  const auto handle_result = [this, proposals, previous = position,
                              next = block.position](std::optional<bool> is_written) {
    const Timestamp time = replica_.get_io().get_time();
    if (is_written == true) {
      replica_.push_log();
      if (!proposals->empty()) appended_blocks_.push_back({next, time, std::move(*proposals)});
      return;
    }
    if (replica_.get_position() == previous) append_time_ = time + kAppendRetryInterval;
    if (is_written) return queue_.splice(queue_.begin(), *proposals);
    for (const Proposal& proposal : *proposals) proposal.callback(ChangeResult::database_unavailable);
  };
  replica_.call_database({.expected_state = DatabaseState{position.database_id, position},
                          .update = {.blocks = {std::move(block)}},
                          .keeps_connection = index < PolicyPoller::kReaderCount},
                         handle_result);
}

}  // namespace vuora
