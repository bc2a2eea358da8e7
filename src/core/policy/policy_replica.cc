#include "core/policy/policy_replica.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr Duration kPushDuration = 3s;
/// The interval between calls to a peer that has failed, or whose reply does not confirm a block yet.
constexpr Duration kPushRetryInterval = 250ms;
/// A peer with an older status is asked for its position first, because it may have followed another gateway since.
constexpr Duration kMaxPushBaseAge = 1s;
constexpr Duration kDiskRetryInterval = 1s;
constexpr Duration kMaxWallOffsetAge = 10s;
/// A call that fails sooner was refused, so another one costs no wait.
constexpr Duration kMaxRefusalDuration = 200ms;
/// Each peer's update is copied three times on its way out, so those of this size are sent at a limited rate.
constexpr std::size_t kLargeUpdateSize = 1'000'000;
constexpr Duration kLargeUpdateDurationPerByte = 5ns;

template <typename... Change>
bool has_change(const PolicyChanges& changes) {
  return std::ranges::any_of(
      changes, [](const PolicyChange& change) { return (std::holds_alternative<Change>(change) || ...); });
}

}  // namespace

PolicyReplica::PolicyReplica(PolicyMember local_member, PolicyTable& table, PolicyIo& io,
                             std::function<void()> handle_event)
    : local_member_(std::move(local_member)),
      io_(io),
      handle_event_(std::move(handle_event)),
      log_(table, {std::bind_front(&PolicyReplica::handle_block, this),
                   std::bind_front(&PolicyReplica::handle_snapshot, this)}) {}

void PolicyReplica::finish_loading(const DiskState& state, Timestamp tick_time) {
  max_term_ = std::max(max_term_, state.max_term);
  if (state.position != get_position()) return;
  trust_ = state.trust;
  tick_time_ = tick_time;
  synced_state_ = get_state();
}

void PolicyReplica::handle_block(const PolicyChanges& changes) {
  max_term_ = std::max(max_term_, get_position().term);
  if (has_change<ClockTick>(changes)) tick_time_ = io_.get_time();
  if (has_change<PolicyMember, MemberRetirement, TermStart>(changes)) are_gateways_outdated_ = true;
  io_.handle_table_change(&changes);
}

// Within one term, or between logs, the replaced table may have had confirmed changes. Otherwise it had none, and only
// its revocations are kept, because their order is free.
void PolicyReplica::handle_snapshot(const PolicyTable& previous_table, const LogPosition& previous_position) {
  max_term_ = std::max(max_term_, get_position().term);
  tick_time_ = io_.get_time();
  are_gateways_outdated_ = true;
  const bool is_foreign = get_position().is_foreign(previous_position);
  if (is_foreign) lease_time_ = Timestamp::min();
  PolicyImport decisions = previous_table.export_decisions();
  if (!is_foreign && previous_position.term != get_position().term) {
    decisions.accounts.clear();
    std::erase_if(decisions.entries,
                  [](const PolicyEntry& entry) { return entry.kind != PolicyKind::session_revocation; });
  }
  log_.get_table().remove_known_decisions(decisions);
  std::ranges::move(decisions.entries, std::back_inserter(pending_import.entries));
  std::ranges::move(decisions.accounts, std::back_inserter(pending_import.accounts));
  io_.handle_table_change(nullptr);
}

void PolicyReplica::extend_lease(Timestamp time, LeaseSource source) {
  if (time <= lease_time_) return;
  lease_time_ = time;
  lease_source_ = source;
  // Only the database also shows the blocks that an earlier process acknowledged and that are not yet confirmed.
  if (source == LeaseSource::database || time >= start_time_ + kAcknowledgmentLifetime) trust_ = DiskTrust::complete;
}

void PolicyReplica::run_step() {
  sync_disk();
  const Timestamp now = io_.get_time();
  while (!sync_waiters_.empty()) {
    const SyncWaiter& waiter = sync_waiters_.front();
    const bool is_synced = synced_state_ && synced_state_->max_term >= waiter.state.max_term &&
                           synced_state_->position.has_reached(waiter.state.position);
    if (!is_synced && now < waiter.deadline) break;
    waiter.callback();
    sync_waiters_.pop_front();
  }
  if (database_repair_ && !is_database_busy_) call_database(*std::exchange(database_repair_, std::nullopt));
  if (now < push_deadline_) push_to_peers();
}

void PolicyReplica::sync_disk() {
  const DiskState state = get_state();
  if (is_disk_busy_ || (synced_state_ == state && !needs_disk_snapshot_) || io_.get_time() < disk_retry_time_) return;
  is_disk_busy_ = true;
  const bool needs_snapshot = std::exchange(needs_disk_snapshot_, false) || !synced_state_;
  LogUpdate update = needs_snapshot ? log_.create_snapshot() : log_.create_update(synced_state_->position);
  io_.write_disk(std::move(update), state, [this, state](bool is_written) {
    is_disk_busy_ = false;
    synced_state_ = is_written ? std::optional(state) : std::nullopt;
    if (!is_written) disk_retry_time_ = io_.get_time() + kDiskRetryInterval;
    handle_event_();
  });
}

void PolicyReplica::wait_for_sync(std::function<void()> callback) {
  sync_waiters_.push_back({get_state(), io_.get_time() + PolicyIo::kMaxSyncWait, std::move(callback)});
}

ReplicaStatus PolicyReplica::create_status() const {
  ReplicaStatus status{.state = get_state(),
                       .synced_state = synced_state_.value_or(DiskState{}),
                       .database_id = database_state_.database_id,
                       .has_legacy_entries = has_legacy_entries,
                       .wall_time_ns = io_.get_wall_time().time_since_epoch().count()};
  if (lease_time_ != Timestamp::min()) status.lease_age = io_.get_time() - lease_time_;
  return status;
}

PolicyReply PolicyReplica::create_reply(const LogPosition& requester_position, bool needs_update) {
  PolicyReply reply{create_status()};
  const bool is_behind = log_.has_position(requester_position) || (!requester_position.is_foreign(get_position()) &&
                                                                   !requester_position.has_reached(get_position()));
  if (needs_update && is_behind) reply.update = create_peer_update(requester_position);
  return reply;
}

LogUpdate PolicyReplica::create_peer_update(const LogPosition& base) {
  const std::size_t size = log_.estimate_update_size(base);
  if (size >= kLargeUpdateSize) {
    if (io_.get_time() < large_update_time_) return {};
    large_update_time_ = io_.get_time() + (kLargeUpdateDurationPerByte * size);
  }
  return log_.create_update(base);
}

void PolicyReplica::merge_status(PolicyPeer& peer, const ReplicaStatus& status) {
  max_term_ = std::max(max_term_, status.state.max_term);
  if (status.database_id != 0 && status.database_id != database_state_.database_id) is_database_id_doubtful_ = true;
  peer.contact_time = io_.get_time();
  peer.wall_offset =
      Duration{std::clamp<std::int64_t>(status.wall_time_ns, 0, INT64_MAX / 2)} - peer.contact_time.time_since_epoch();
}

void PolicyReplica::handle_request(const PolicyRequest& request) {
  log_.apply_update(request.update);
  PolicyPeer& peer = peers_[request.sender.gateway_id];
  merge_status(peer, request.status);
  peer.is_silent = false;
  if (!get_position().has_reached(request.status.state.position)) source_peer_ = request.sender;
}

void PolicyReplica::handle_reply(const PolicyMember& member, Timestamp request_time, const PolicyReply& reply) {
  log_.apply_update(reply.update);
  PolicyPeer& peer = peers_[member.gateway_id];
  merge_status(peer, reply.status);
  if (request_time >= peer.status_time) {
    peer.status = reply.status;
    peer.status_time = request_time;
  }
  const std::optional<Duration>& age = reply.status.lease_age;
  if (age >= Duration{} && get_position().has_reached(reply.status.state.position) &&
      request_time - *age > lease_time_) {
    extend_lease(request_time - *age, LeaseSource::peer);
    source_peer_ = member;
  }
}

void PolicyReplica::poll_peer(const PolicyMember& member, bool needs_update) {
  PolicyPeer& peer = peers_[member.gateway_id];
  if (peer.address.empty()) peer.address = member.peer_address;
  peer.is_call_due = true;
  peer.is_fetch_due = peer.is_fetch_due || needs_update;
  if (!peer.is_busy) start_call(member.gateway_id, peer, {});
}

void PolicyReplica::poll_all_peers() {
  for (const auto& [gateway_id, peer] : list_gateways()) poll_peer({gateway_id}, false);
}

void PolicyReplica::start_call(GatewayId gateway_id, PolicyPeer& peer, LogUpdate update) {
  peer.is_busy = true;
  peer.is_call_due = false;
  ++peer_call_count_;
  const PolicyMember member{gateway_id, peer.address};
  const LogPosition expected_position = update.is_empty() ? LogPosition{} : get_position();
  io_.call_peer(member, {local_member_, create_status(), std::move(update), std::exchange(peer.is_fetch_due, false)},
                [this, member, expected_position, &peer, time = io_.get_time()](std::optional<PolicyReply> reply) {
                  --peer_call_count_;
                  peer.is_busy = false;
                  peer.attempt_time = time;
                  peer.has_failed = !reply;
                  peer.is_silent = !reply && io_.get_time() > time + kMaxRefusalDuration;
                  if (reply) handle_reply(member, time, *reply);
                  if (!reply || !reply->status.synced_state.position.has_reached(expected_position))
                    peer.push_time = io_.get_time() + kPushRetryInterval;
                  if (peer.is_call_due) start_call(member.gateway_id, peer, {});
                  handle_event_();
                });
}

void PolicyReplica::forward_changes(const PolicyMember& member, ForwardedChanges changes,
                                    std::function<void(std::optional<bool>)> callback) {
  ++peer_call_count_;
  std::ignore = list_gateways();
  const PolicyMember peer{member.gateway_id, peers_[member.gateway_id].address};
  io_.call_peer(peer, {local_member_, create_status(), {}, true, std::move(changes)},
                [this, peer, callback = std::move(callback), time = io_.get_time()](std::optional<PolicyReply> reply) {
                  --peer_call_count_;
                  if (reply) handle_reply(peer, time, *reply);
                  callback(reply ? std::optional(reply->is_confirmed) : std::nullopt);
                  handle_event_();
                });
}

void PolicyReplica::push_log(bool repeats) {
  const Timestamp now = io_.get_time();
  if (std::exchange(push_target_, get_position()) != get_position()) push_start_time_ = now;
  push_deadline_ = now + kPushDuration;
  if (repeats) repeat_deadline_ = now + kPushRetryInterval;
}

void PolicyReplica::push_to_peers() {
  const Timestamp now = io_.get_time();
  for (const auto& [gateway_id, peer] : list_gateways()) {
    // A peer that has refused a call may have started since, and then issues tokens.
    const bool needs_retry = peer->has_failed && !peer->is_silent && peer->attempt_time < push_start_time_;
    if (peer->is_busy || (now < peer->push_time && !needs_retry)) continue;
    const LogPosition position = peer->status ? peer->status->state.position : LogPosition{};
    if (peer->status && peer->status->synced_state.position.has_reached(push_target_)) {
      if (now < repeat_deadline_ && peer->status_time < now - kPushRetryInterval) start_call(gateway_id, *peer, {});
    } else if (peer->has_failed || peer->status_time < now - kMaxPushBaseAge) {
      start_call(gateway_id, *peer, {});
    } else if (position.has_reached(get_position()) ||
               (position.is_foreign(get_position()) && !log_.has_position(position))) {
      peer->push_time = now + kPushRetryInterval;  // Its disk is slow, or only the database can replace its log.
      start_call(gateway_id, *peer, {});
    } else if (LogUpdate update = create_peer_update(position); !update.is_empty()) {
      start_call(gateway_id, *peer, std::move(update));
    }
  }
}

void PolicyReplica::call_database(DatabaseRequest request, std::function<void(std::optional<bool>)> callback) {
  is_database_busy_ = true;
  keeps_connection_ = request.keeps_connection;
  is_database_id_doubtful_ = false;
  request.position = get_position();
  auto handle_result = [this, position = request.position, update = LogUpdate{.blocks = request.update.blocks},
                        callback = std::move(callback), time = io_.get_time()](std::optional<DatabaseReply> reply) {
    is_database_busy_ = false;
    has_database_failed_ = !reply;
    if (reply && reply->is_written) log_.apply_update(update);
    if (reply) handle_database_reply(position, time, *reply);
    if (callback) callback(reply ? std::optional(reply->is_written) : std::nullopt);
    handle_event_();
  };
  io_.call_database(std::move(request), std::move(handle_result));
}

void PolicyReplica::handle_database_reply(const LogPosition& sent_position, Timestamp request_time,
                                          const DatabaseReply& reply) {
  database_state_ = reply.state;
  const LogPosition& head = reply.state.head;
  max_term_ = std::max(max_term_, head.term);
  // It lacks a block that a database had committed before the request, so it was restored, or the log has left it.
  const bool is_stale = head != sent_position && (sent_position.has_reached(head) ||
                                                  (head.revision < sent_position.revision && log_.has_position(head)));
  if (reply.state.is_claimed() && is_stale) {
    database_repair_ = {.expected_state = reply.state};
    return;
  }
  log_.apply_update(reply.update, reply.state.is_claimed() && get_position() == sent_position);
  if (!reply.state.is_claimed() || !get_position().has_reached(head)) return;
  extend_lease(request_time, LeaseSource::database);
  if (reply.needs_snapshot && head == get_position())
    database_repair_ = {.expected_state = reply.state, .update = log_.create_snapshot()};
}

void PolicyReplica::set_fleet(std::vector<PolicyMember> members) {
  fleet_ = std::move(members);
  std::ranges::sort(fleet_, {}, &PolicyMember::gateway_id);
  are_gateways_outdated_ = true;
}

void PolicyReplica::add_gateway(const PolicyMember& member) {
  if (member.gateway_id == local_member_.gateway_id) return;
  PolicyPeer& peer = peers_[member.gateway_id];
  if (!member.peer_address.empty()) peer.address = member.peer_address;
  gateways_[member.gateway_id] = &peer;
}

const std::map<GatewayId, PolicyPeer*>& PolicyReplica::list_gateways() {
  if (!std::exchange(are_gateways_outdated_, false)) return gateways_;
  gateways_.clear();
  const PolicySettings& settings = get_settings();
  // The fleet list comes last, because it has the newest addresses.
  for (const auto* members : {settings.previous_members ? &*settings.previous_members : &settings.members,
                              &settings.members, &std::as_const(fleet_)}) {
    for (const PolicyMember& member : *members) add_gateway(member);
  }
  return gateways_;
}

std::optional<ReplicaStatus> PolicyReplica::find_status(GatewayId gateway_id, Timestamp min_time) const {
  if (gateway_id == local_member_.gateway_id) return create_status();
  const auto peer = peers_.find(gateway_id);
  return peer != peers_.end() && peer->second.status_time >= min_time ? peer->second.status : std::nullopt;
}

std::pair<WallTime, WallTime> PolicyReplica::estimate_wall_time_range() const {
  const Timestamp now = io_.get_time();
  const WallTime wall_time = io_.get_wall_time();
  std::pair range(wall_time, wall_time);
  for (const auto& [gateway_id, peer] : peers_) {
    if (peer.contact_time < now - kMaxWallOffsetAge) continue;
    const WallTime time{now.time_since_epoch() + peer.wall_offset};
    range = {std::min(range.first, time), std::max(range.second, time)};
  }
  return range;
}

std::size_t PolicyReplica::get_member_index() const {
  const auto count_lower_ids = [this](const std::vector<PolicyMember>& members) -> std::size_t {
    return std::ranges::lower_bound(members, local_member_.gateway_id, {}, &PolicyMember::gateway_id) - members.begin();
  };
  const std::vector<PolicyMember>& members = get_settings().members;
  const std::size_t index = count_lower_ids(members);
  const bool is_member = index < members.size() && members[index].gateway_id == local_member_.gateway_id;
  return is_member ? index : members.size() + count_lower_ids(fleet_);
}

}  // namespace vuora
