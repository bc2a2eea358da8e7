#include "gateway/admin/policy_replicator.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/admin/policy_archive.h"
#include "gateway/archive/sql_connection.h"
#include "platform/http/http_types.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr Duration kReconciliationInterval = 1s;
/// After a change, gateways reconcile faster, in case its origin died before the broadcast. The number of informed
/// gateways doubles each round, so 1,000 take about 12 rounds.
constexpr Duration kFastReconciliationInterval = 200ms;
constexpr Duration kFastModeDuration = 3s;
/// After a failed attempt, this many peers are tried at once: with half the fleet down, 99.6% of retries succeed.
constexpr std::size_t kRetryPeerCount = 8;
/// A catch-up round ends once this many peers have answered that they are catching up too. About as many gateways of
/// the fleet, drawn for each round, try every peer regardless, and the others get the result from them.
constexpr std::size_t kCatchUpSampleSize = 8;
/// The interval between catch-up rounds for each member. A fleet of any size then makes under 3,500 calls a second.
constexpr Duration kCatchUpIntervalPerMember = 5ms;
/// Finds an archive that was wiped or restored.
constexpr Duration kArchiveInterval = 1min;
/// A gateway whose table has changed waits this long for each member, so the fleet connects about once in this time.
constexpr Duration kFleetArchiveInterval = 250ms;
/// After this long without a peer's answer, a gateway polls the archive for the fleet's changes.
constexpr Duration kIsolationTimeout = 2s;
/// After this long without any copy of the table, a gateway stops admitting if two peers may be confirming changes.
constexpr Duration kAdmissionTimeout = 4s;
/// The interval between calls to all members, for each member, while many are silent.
constexpr Duration kCensusIntervalPerMember = 50ms;
/// Covers the reconciliation that a pause interrupted, and the next one.
constexpr Duration kMissedChangeTimeout = 5s;
/// A larger push is a bulk repair, which must not become a burst of tasks for the workers.
constexpr std::size_t kMaxEnforcedEntryCount = 64;
/// How long a request waits for a copy that it needs, on a disk or in the archive.
constexpr Duration kRequiredCopyTimeout = 10s;
/// How long it waits for the archive otherwise, and how long a peer's first push waits for the disk.
constexpr Duration kOptionalCopyTimeout = 1s;
/// A clock that is less far ahead postdates a change too little to delay a stop.
constexpr Duration kMinAnnouncedClockLead = 1s;
constexpr const char* kArchiveOperationName = "reconciling the policy table with the archive";

Duration compute_upload_interval(const Fleet& fleet) {
  return std::min<Duration>(kFleetArchiveInterval * fleet.get_member_count(), kArchiveInterval);
}

std::optional<std::vector<GatewayId>> list_previous_peers(const PolicyStore& policy) {
  const std::optional<std::set<GatewayId>>& ids = policy.get_previous_peer_ids();
  if (!ids) return std::nullopt;
  std::vector all_ids(ids->begin(), ids->end());
  std::ranges::copy(policy.get_previous_former_ids(), std::back_inserter(all_ids));
  return all_ids;
}

}  // namespace

PolicyReplicator::PolicyReplicator(PolicyStore& policy, const Fleet& fleet, bool is_membership_static,
                                   std::string archive_location, PolicyEnforcer enforce_policy)
    : policy_(policy),
      fleet_(fleet),
      archive_location_(std::move(archive_location)),
      enforce_policy_(std::move(enforce_policy)),
      is_membership_static_(is_membership_static),
      host_record_(
          is_postgres_uri(archive_location_) ? policy.get_directory() : std::filesystem::path(archive_location_),
          fleet.get_local_id(), policy),
      reconciliation_time_(get_monotonic_time()),
      archive_backoff_(generate_random<std::uint64_t>()),
      broadcaster_(fleet, std::bind_front(&PolicyReplicator::push_entries, this),
                   std::bind_front(&PolicyReplicator::merge_entries, this),
                   PolicyBroadcaster::EntryOrdering{
                       .propose_entries =
                           [this](const FleetMember& peer, const std::vector<PolicyEntry>& entries) {
                             return send_request(peer, PolicyPush{.proposed_entries = entries});
                           },
                       .has_quorum = std::bind_front(&PolicyReplicator::has_quorum, this),
                       .estimate_min_time = std::bind_front(&PolicyReplicator::estimate_min_time, this),
                       .apply_entries = std::bind_front(&PolicyReplicator::apply_entries, this)}),
      revocation_broadcaster_(fleet, std::bind_front(&PolicyReplicator::push_entries, this),
                              std::bind_front(&PolicyReplicator::merge_entries, this)) {
  progress_.can_peer_confirm_alone = !is_membership_static_;
  record_disk(fleet_.get_local_id(), list_previous_peers(policy_));
  holders_.former_peer_ids = progress_.previous_member_ids;
  holders_.former_peer_ids.merge(fleet_.get_policy_holders());
  holders_.former_peer_ids.erase(fleet_.get_local_id());
  update_holders();
  if (catch_up_table() && !policy_.is_synchronized() &&
      OperationHealth(kArchiveOperationName).run_operation([this] { reconcile_with_archive(); })) {
    judge_progress();
  }
  if (!policy_.is_synchronized()) {
    spdlog::info("new sessions are refused until the policy table is current; no answer yet from gateways [{}]",
                 fmt::join(list_awaited_peers(), ", "));
  }
  disk_task_.emplace("policy-disk", "saving the policy table", [this] { save_table(); }, [] { return true; });
  std::ignore = disk_task_->wait_for_run(disk_task_->request_run(), kRequiredCopyTimeout);
  // The random phase spreads the connections of gateways that start together.
  archive_attempt_time_ = get_monotonic_time() - generate_random_delay(compute_upload_interval(fleet_));
  archive_task_.emplace(
      "policy-archive", kArchiveOperationName, [this] { reconcile_with_archive(); },
      [this] { return is_archive_due(); });
  reorder_task_.emplace("policy-order", [this] {
    reorder_changes();
    return kReconciliationInterval;
  });
  task_.emplace("vuora-policy", [this] { return run_iteration(); });
}

PolicyReplicator::~PolicyReplicator() {
  task_.reset();
  announce_stop();
  std::ignore = disk_task_->wait_for_run(disk_task_->request_run(), kRequiredCopyTimeout);
}

void PolicyReplicator::announce_stop() {
  const Timestamp now = get_monotonic_time();
  if (!is_membership_static_ || contacts_.have_clocks_reached(get_wall_time() - kMinAnnouncedClockLead, now)) return;
  call_members(fleet_.get_serving_members(), [&](const FleetMember& peer) {
    if (peer.addresses.gateway_id == fleet_.get_local_id() || get_monotonic_time() > now + kIsolationTimeout) return;
    reconcile_with_peer(peer);
    send_request(peer, PolicyPush{.stopping_gateway_id = fleet_.get_local_id()});
  });
}

CommitResult PolicyReplicator::commit_entry(PolicyEntry entry) {
  if (entry.kind == PolicyKind::session_revocation) {
    // A revocation applies whatever its time, so it waits for no proposal.
    entry = apply_entries({entry}, {}).front();
    revocation_broadcaster_.queue_entry(entry);
  } else {
    // Every gateway must have the change before the caller's next token.
    entry.time_ns = get_wall_time().time_since_epoch().count();
    broadcaster_.queue_entry(entry);
    broadcaster_.wait_for_entry(entry);
    if (!policy_.has_applied_entries({&entry, 1}))
      throw std::runtime_error("the change was not applied, because its broadcast failed; repeat the request");
    entry = policy_.find_entry(entry.kind, entry.subject_id).value_or(entry);
    enforce_entries({&entry, 1});  // A push may have raised it.
  }
  task_->request_iteration();
  std::uint64_t disk_ticket = disk_task_->request_run();
  std::uint64_t archive_ticket = archive_task_->request_run();
  const PolicyEntry first_entry = entry;

  const PolicyHolders holders = update_holders();
  PolicyHolders serving;  // Includes the peers that have lost etcd.
  serving.update_members(fleet_.get_serving_members(), fleet_.get_local_id(), holders.same_host_ids);
  std::set<GatewayId> other_host_ids;
  std::ranges::set_difference(serving.peer_ids, serving.same_host_ids,
                              std::inserter(other_host_ids, other_host_ids.end()));
  const bool is_alone = fleet_.is_complete() && holders.peer_ids.empty();
  const bool is_on_other_host = store_on_peer(entry, other_host_ids);
  const bool is_replicated = is_on_other_host || store_on_peer(entry, serving.same_host_ids);
  if (entry != first_entry) {
    merge_entries({&entry, 1});
    enforce_entries({&entry, 1});
    disk_ticket = disk_task_->request_run();
    archive_ticket = archive_task_->request_run();
  }
  if (const auto error = disk_task_->wait_for_run(disk_ticket, kRequiredCopyTimeout)) throw std::runtime_error(*error);

  // A fleet on one host has no better second disk than that host's.
  const bool is_confirmed = is_on_other_host || (is_replicated && !holders.includes_other_host());
  const bool needs_archive = !is_confirmed && (is_alone || is_replicated) &&
                             (is_postgres_uri(archive_location_) || !holders.includes_other_host());
  const bool is_archived =
      !archive_task_->wait_for_run(archive_ticket, needs_archive ? kRequiredCopyTimeout : kOptionalCopyTimeout);
  // The archive's new fingerprints let a fleet of one start with another key file after a crash.
  if (is_alone && is_archived) std::ignore = disk_task_->wait_for_run(disk_task_->request_run(), kOptionalCopyTimeout);
  // The other side of a partition keeps admitting without the change.
  const bool is_outvoted = is_in_minority_ && !policy_.is_serving();
  if (!is_outvoted && (is_confirmed || (needs_archive && is_archived))) return {entry.get_time(), is_archived};
  std::string cause = "no other gateway confirmed it; repeat the request on another gateway";
  if (is_outvoted && is_replicated) {
    cause =
        "most gateways are silent; repeat the request on one of them, or run `vuora policy accept` if they are down";
  } else if (needs_archive) {
    cause = "has the only copy; repeat the request when the archive is available";
  } else if (!holders.former_peer_ids.empty()) {
    cause = fmt::format(
        "its host has the only copy; start one of gateways [{}], or run `vuora policy accept` if they are gone for "
        "good, and repeat the request",
        fmt::join(holders.former_peer_ids, ", "));
  } else if (is_replicated) {
    cause = "no other host confirmed it; repeat the request on another host";
  }
  throw HttpError(kHttpUnavailable, fmt::format("gateway {} applied the change, but {}", fleet_.get_local_id(), cause));
}

bool PolicyReplicator::store_on_peer(PolicyEntry& entry, const std::set<GatewayId>& peer_ids) {
  std::vector<FleetMember> peers = fleet_.get_serving_members();
  std::erase_if(peers, [&](const FleetMember& peer) {
    return peer.addresses.gateway_id == fleet_.get_local_id() || !peer_ids.contains(peer.addresses.gateway_id);
  });
  if (peers.empty()) return false;
  const auto find_answer_time = [this](const FleetMember& peer) {
    return contacts_.find_answer_time(peer.addresses.gateway_id);
  };
  std::iter_swap(peers.begin(), std::ranges::max_element(peers, {}, find_answer_time));
  std::mutex mutex;
  PolicyPush push{{entry}};
  std::vector<FleetMember> slow_peers;
  const bool is_revocation = entry.kind == PolicyKind::session_revocation;
  const auto push_entry = [&](const FleetMember& peer) {
    const PeerReply reply = send_request(peer, push);
    // The peer discards an entry from before its expiry horizon. The broadcast has already raised the other kinds.
    if (!is_revocation || reply.entries.empty()) return;
    send_request(peer, PolicyPush{reply.entries});
    const std::scoped_lock lock(mutex);
    entry = std::max(entry, reply.entries.front());
  };
  const auto try_peer = [&](const FleetMember& peer) {
    const auto record_slow_peer = [&] {
      const std::scoped_lock lock(mutex);
      slow_peers.push_back(peer);
    };
    try {
      push_entry(peer);
    } catch (const PeerReplyError&) {
      record_slow_peer();
      throw;
    } catch (const PeerReplyTimeoutError&) {
      record_slow_peer();
      throw;
    }
  };
  if (call_members(std::span(peers).first(1), try_peer) > 0 ||
      call_any_member({peers.begin() + 1, peers.end()}, try_peer)) {
    return true;
  }
  push.disk_timeout = kRequiredCopyTimeout;
  return call_any_member(slow_peers, push_entry);
}

void PolicyReplicator::wait_for_missed_changes() {
  if (!policy_.is_synchronized() || fleet_.is_alone() || pause_monitor_.wait_for_reconciliation(kMissedChangeTimeout))
    return;
  throw HttpError(kHttpUnavailable, "this gateway was paused, and may lack policy changes; use another gateway");
}

std::vector<PolicyEntry> PolicyReplicator::push_entries(const FleetMember& peer,
                                                        const std::vector<PolicyEntry>& entries) {
  std::vector<PolicyEntry> raised_entries = send_request(peer, PolicyPush{entries}).entries;
  // An entry that a later change has replaced must not pass that change.
  std::erase_if(raised_entries, [&](const PolicyEntry& entry) {
    const std::optional<PolicyEntry> current = policy_.find_entry(entry.kind, entry.subject_id);
    return current && (current->weight != entry.weight || std::ranges::find(entries, *current) == entries.end());
  });
  return raised_entries;
}

std::size_t PolicyReplicator::count_unknown_tables(std::span<const FleetMember> answering_peers) const {
  std::set<GatewayId> unknown_ids = contacts_.list_peers();
  unknown_ids.merge(fleet_.get_peer_ids());
  for (const FleetMember& peer : answering_peers) unknown_ids.erase(peer.addresses.gateway_id);
  if (!policy_.is_synchronized()) unknown_ids.insert(fleet_.get_local_id());
  return unknown_ids.size();
}

bool PolicyReplicator::has_quorum(std::span<const FleetMember> answering_peers) const {
  return count_unknown_tables(answering_peers) < 2;
}

WallTime PolicyReplicator::estimate_min_time(std::span<const FleetMember> answering_peers, bool has_reply) {
  if (count_unknown_tables(answering_peers) == 0) return {};
  // Two silent peers may have confirmed a change, which is in a shared archive.
  if (!has_quorum(answering_peers))
    std::ignore = archive_task_->wait_for_run(archive_task_->request_run(), kOptionalCopyTimeout);
  // This change will not be confirmed, and must not override its repetition on another gateway.
  if (!has_reply) return get_wall_time();
  // A single peer that has left the fleet or announced its stop does not set the time. reorder_changes covers its
  // return.
  std::vector<FleetMember> missing_peers = fleet_.get_serving_members();
  std::erase_if(missing_peers, [&](const FleetMember& member) {
    const GatewayId id = member.addresses.gateway_id;
    const auto has_id = [id](const FleetMember& peer) { return peer.addresses.gateway_id == id; };
    return id == fleet_.get_local_id() || contacts_.has_stopped(id) || std::ranges::any_of(answering_peers, has_id);
  });
  if (has_quorum(answering_peers) && missing_peers.empty() && policy_.is_synchronized() &&
      fleet_.get_silent_peer_ids().empty()) {
    return get_wall_time();
  }
  // Even one silent peer may have an unconfirmed change, with the time of any gateway's clock.
  return contacts_.estimate_max_wall_time(get_monotonic_time()).value_or(get_wall_time());
}

std::vector<PolicyEntry> PolicyReplicator::apply_entries(std::vector<PolicyEntry> entries, WallTime min_time) {
  for (PolicyEntry& entry : entries) {
    WallTime time = std::max({entry.get_time(), min_time, get_wall_time()});
    // An early time would shorten the overlap, and a late one extends it if every gateway restarts. Only another host's
    // clock shows whether a backward step was a correction.
    if (entry.kind == PolicyKind::key_rotation) {
      const std::optional<WallTime> peer_time = contacts_.estimate_max_wall_time(get_monotonic_time());
      time = std::max(time, peer_time.value_or(time));
      if (!peer_time || !update_holders().includes_other_host()) time = std::max(time, policy_.get_unstepped_time());
    }
    entry.time_ns = -1;
    entry = policy_.raise_entries({&entry, 1}, time).front();
    merge_entries({&entry, 1});
    if (min_time != WallTime{}) unordered_changes_.record_change(entry);
    enforce_entries({&entry, 1});
  }
  request_save();
  return entries;
}

PeerReply PolicyReplicator::send_request(const FleetMember& peer, const PeerRequest& request) {
  const Timestamp call_time = get_monotonic_time();
  PeerReply reply = call_peer(peer, policy_, request);
  contacts_.clear_stop(peer.addresses.gateway_id, call_time);
  contacts_.record_answer(
      peer.addresses.gateway_id,
      reply.wall_time_ns != 0 ? std::optional(WallTime{Duration{reply.wall_time_ns}}) : std::nullopt,
      get_monotonic_time());
  const std::scoped_lock lock(holders_mutex_);
  accepted_peer_ids_.erase(peer.addresses.gateway_id);
  return reply;
}

PeerReply PolicyReplicator::handle_push(const PolicyPush& push) {
  if (push.stopping_gateway_id) {
    contacts_.record_stop(*push.stopping_gateway_id, get_monotonic_time());
    return {.wall_time_ns = get_wall_time().time_since_epoch().count()};
  }
  if (!push.proposed_entries.empty()) {
    const bool is_synchronized = policy_.is_synchronized();  // Read before the entries that it vouches for.
    return {.entries = policy_.raise_entries(push.proposed_entries),
            .is_synchronized = is_synchronized,
            .wall_time_ns = get_wall_time().time_since_epoch().count()};
  }
  if (!push.queried_entries.empty()) {
    PeerReply reply{.wall_time_ns = get_wall_time().time_since_epoch().count()};
    for (const PolicyEntry& entry : push.queried_entries) reply.entry_ages.push_back(policy_.get_entry_age(entry));
    return reply;
  }
  merge_entries(push.entries);
  enforce_entries(push.entries);
  const Duration timeout = std::max(push.disk_timeout, kOptionalCopyTimeout);
  if (const auto error = disk_task_->wait_for_run(disk_task_->request_run(), timeout)) throw std::runtime_error(*error);
  return {.entries = policy_.raise_applied_entries(push.entries),
          .wall_time_ns = get_wall_time().time_since_epoch().count()};
}

PeerReply PolicyReplicator::handle_pull(const PolicyPull& pull) const {
  // Without the directory, a wiped gateway knows no peer, but its peers still reconcile with it.
  if (pull.is_synchronized && pull.digests == policy_.get_digests()) policy_.mark_synchronized();
  const bool is_synchronized = policy_.is_serving();  // Read before the entries that it vouches for.
  std::unique_lock lock(holders_mutex_);
  std::vector accepted_peer_ids(accepted_peer_ids_.begin(), accepted_peer_ids_.end());
  lock.unlock();
  return {.digests = policy_.get_digests(),
          .entries = copy_differing_buckets(pull.digests),
          .is_synchronized = is_synchronized,
          .previous_peer_ids = is_synchronized ? std::nullopt : list_previous_peers(policy_),
          .wall_time_ns = get_wall_time().time_since_epoch().count(),
          .accepted_peer_ids = std::move(accepted_peer_ids),
          .host_record_id = host_record_.get_id()};
}

std::set<GatewayId> PolicyReplicator::list_unanswering_peers(std::set<GatewayId> former_ids) const {
  std::set<GatewayId> peer_ids = std::move(former_ids);
  peer_ids.merge(fleet_.get_peer_ids());
  const std::scoped_lock lock(holders_mutex_);
  std::erase_if(peer_ids, [this](GatewayId id) { return answering_peer_ids_.contains(id); });
  return peer_ids;
}

std::set<GatewayId> PolicyReplicator::list_awaited_peers() const {
  const std::set<GatewayId> peer_ids = list_unanswering_peers(list_silent_former_peers());
  const std::scoped_lock lock(progress_mutex_);
  if (policy_.is_serving()) return {};
  return policy_.is_synchronized() ? peer_ids : progress_.list_missing_peers();
}

std::string PolicyReplicator::get_disk_error() { return disk_task_->get_error(kRequiredCopyTimeout); }

std::string PolicyReplicator::get_archive_error() { return archive_task_->get_error(kRequiredCopyTimeout); }

Duration PolicyReplicator::get_reconciliation_age() const { return get_monotonic_time() - reconciliation_time_.load(); }

PolicyHolders PolicyReplicator::update_holders() {
  const std::scoped_lock lock(holders_mutex_);
  std::set<GatewayId> archive_user_ids;
  host_record_health_.run_operation([&] { archive_user_ids = host_record_.list_gateways(); });
  holders_.update_members(fleet_.get_members(), fleet_.get_local_id(), std::move(archive_user_ids));
  if (is_membership_static_) holders_.former_peer_ids.clear();
  return holders_;
}

std::set<GatewayId> PolicyReplicator::list_holders() const {
  const std::scoped_lock lock(holders_mutex_);
  std::set<GatewayId> ids = holders_.peer_ids;
  ids.insert(holders_.former_peer_ids.begin(), holders_.former_peer_ids.end());
  ids.insert(fleet_.get_local_id());
  return ids;
}

std::set<GatewayId> PolicyReplicator::end_catch_up() {
  std::set<GatewayId> skipped_ids = list_awaited_peers();
  std::set<GatewayId> known_ids;
  for (const FleetMember& member : fleet_.get_serving_members()) known_ids.insert(member.addresses.gateway_id);
  known_ids.merge(fleet_.get_silent_peer_ids());
  {
    const std::scoped_lock lock(holders_mutex_);
    skipped_ids.merge(std::exchange(holders_.former_peer_ids, {}));
    acceptance_time_ = get_monotonic_time();
    acceptable_peer_ids_ = std::move(known_ids);
    policy_.set_isolated(false);
  }
  policy_.mark_synchronized();
  request_save();
  return skipped_ids;
}

Duration PolicyReplicator::run_iteration() {
  const bool is_table_stale = pause_monitor_.is_table_stale();
  const Timestamp now = get_monotonic_time();
  if (!policy_.is_synchronized() && now >= catch_up_time_ + kCatchUpIntervalPerMember * fleet_.get_member_count()) {
    catch_up_table();
    request_save();
  }
  const Duration interval = now < fast_mode_end_time_.load() ? kFastReconciliationInterval : kReconciliationInterval;
  if (is_table_stale || now >= attempt_time_ + interval) {
    attempt_time_ = now;
    has_attempt_failed_ = has_attempt_failed_ || is_table_stale;
    reconcile_with_peers(now);
    if (is_table_stale) pause_monitor_.record_reconciliation(now);
    contacts_.erase_former_members(fleet_.get_peer_ids(), now);
    policy_.expire_entries(contacts_.estimate_max_wall_time(get_monotonic_time()));
    request_save();
  }
  return kFastReconciliationInterval;
}

void PolicyReplicator::reconcile_with_peers(Timestamp now) {
  const std::size_t member_count = fleet_.get_member_count();
  std::size_t sample_size = has_attempt_failed_ ? kRetryPeerCount : 1;
  std::unique_lock lock(holders_mutex_);
  const std::optional<Timestamp> acceptance_time = acceptance_time_;
  lock.unlock();
  if (acceptance_time ||
      ((needs_census_ || has_accepted_members()) && now >= census_time_ + kCensusIntervalPerMember * member_count)) {
    sample_size = member_count;
  }
  const bool is_census = sample_size + 1 >= member_count;
  std::vector<FleetMember> peers = is_census ? fleet_.get_serving_members() : fleet_.sample_peers(sample_size);
  std::erase_if(peers, [this](const FleetMember& peer) { return peer.addresses.gateway_id == fleet_.get_local_id(); });
  std::set<GatewayId> listed_ids;
  for (const FleetMember& peer : peers) listed_ids.insert(peer.addresses.gateway_id);
  if (const auto peer = fleet_.sample_unlisted_peer(); peer && !listed_ids.contains(peer->addresses.gateway_id))
    peers.push_back(*peer);
  // A peer that refuses the connection is not running, so it confirms no change.
  std::set<GatewayId> silent_ids;
  std::set<GatewayId> remotely_accepted_ids;
  std::set<GatewayId> answering_ids;
  const std::size_t answer_count = call_members(peers, [&](const FleetMember& peer) {
    const auto record_silent_peer = [&, id = peer.addresses.gateway_id] {
      const std::scoped_lock result_lock(holders_mutex_);
      if (listed_ids.contains(id) && !holders_.same_host_ids.contains(id) && !accepted_peer_ids_.contains(id) &&
          (holders_.peer_ids.contains(id) || !is_archive_shared())) {
        silent_ids.insert(id);
      }
    };
    try {
      const std::vector<GatewayId> ids = reconcile_with_peer(peer);
      const std::scoped_lock result_lock(holders_mutex_);
      remotely_accepted_ids.insert(ids.begin(), ids.end());
      answering_ids.insert(peer.addresses.gateway_id);
    } catch (const PeerTimeoutError&) {
      record_silent_peer();
      throw;
    } catch (const PeerUnreachableError&) {
      record_silent_peer();
      throw;
    }
  });
  has_attempt_failed_ = answer_count == 0;
  const std::set<GatewayId> previous_former_ids = std::exchange(silent_former_ids_, fleet_.get_silent_peer_ids());
  if (answer_count < peers.size() || silent_former_ids_ != previous_former_ids ||
      !exclude_exempt_peers(silent_former_ids_).empty()) {
    has_missed_peer_ = true;
  }
  if (is_census) silent_ids.merge(list_silent_former_peers());
  lock.lock();
  std::erase_if(answering_peer_ids_, [&](GatewayId id) { return is_census || listed_ids.contains(id); });
  answering_peer_ids_.merge(answering_ids);
  if (acceptance_time) {
    for (const GatewayId id : acceptable_peer_ids_) accepted_peer_ids_.insert(silent_ids.extract(id));
  }
  if (acceptance_time == acceptance_time_) acceptance_time_.reset();
  for (const GatewayId id : remotely_accepted_ids) accepted_peer_ids_.insert(silent_ids.extract(id));
  lock.unlock();
  if (is_census) {
    census_ = {answer_count + 1, silent_ids.size()};
    census_time_ = now;
    is_in_minority_ = census_.is_minority();
    needs_census_ = !census_.has_majority();
  } else if (silent_ids.size() >= 2 ||
             list_silent_former_peers().size() + fleet_.get_unregistered_peers().size() >= member_count) {
    needs_census_ = true;
  }
  if ((!has_attempt_failed_ || fleet_.is_alone()) && census_.has_majority()) reconciliation_time_ = now;
  update_isolation(silent_ids.size(), now);
}

bool PolicyReplicator::has_accepted_members() const {
  const std::scoped_lock lock(holders_mutex_);
  return std::ranges::count_if(accepted_peer_ids_, [this](GatewayId id) { return holders_.peer_ids.contains(id); }) >=
         2;
}

bool PolicyReplicator::is_archive_shared() const {
  return is_postgres_uri(archive_location_) && !may_peers_use_other_archive_ && !has_archive_failed_;
}

std::set<GatewayId> PolicyReplicator::list_silent_former_peers() const {
  return is_archive_shared() ? std::set<GatewayId>{} : exclude_exempt_peers(fleet_.get_silent_peer_ids());
}

std::set<GatewayId> PolicyReplicator::exclude_exempt_peers(std::set<GatewayId> ids) const {
  const std::scoped_lock lock(holders_mutex_);
  std::erase_if(
      ids, [this](GatewayId id) { return holders_.same_host_ids.contains(id) || accepted_peer_ids_.contains(id); });
  return ids;
}

void PolicyReplicator::update_isolation(std::size_t silent_count, Timestamp now) {
  // Once this gateway's lease has ended, the last registered one confirms a change with PostgreSQL alone.
  const bool can_peer_confirm_alone =
      !is_membership_static_ && is_postgres_uri(archive_location_) && !fleet_.is_current();
  const std::scoped_lock lock(holders_mutex_);
  if (acceptance_time_ ||
      now - std::max(reconciliation_time_.load(), shared_archive_time_.load()) < kAdmissionTimeout) {
    policy_.set_isolated(false);
  } else if ((silent_count >= (can_peer_confirm_alone ? 1U : 2U) || !census_.has_majority()) && policy_.is_serving()) {
    spdlog::warn(
        "new sessions are refused until most gateways or a shared archive answer, or you run `vuora policy accept`");
    policy_.set_isolated(true);
  }
}

void PolicyReplicator::reorder_changes() {
  const auto fetch_ages = [this](const std::vector<PolicyEntry>& entries) {
    std::mutex mutex;
    std::vector<Duration> ages(entries.size());
    call_members(fleet_.get_serving_members(), [&](const FleetMember& peer) {
      if (peer.addresses.gateway_id == fleet_.get_local_id()) return;
      const PeerReply reply = send_request(peer, PolicyPush{.queried_entries = entries});
      const std::scoped_lock lock(mutex);
      std::ranges::transform(ages, reply.entry_ages, ages.begin(), std::ranges::max);
    });
    return ages;
  };
  for (const PolicyEntry& entry : unordered_changes_.reorder_changes(fetch_ages)) {
    merge_entries({&entry, 1});
    revocation_broadcaster_.queue_entry(entry);  // Like a revocation, it needs no proposal.
  }
}

std::vector<GatewayId> PolicyReplicator::reconcile_with_peer(const FleetMember& peer) {
  const bool was_synchronized = policy_.is_serving();
  const PeerReply reply = send_request(peer, PolicyPull{policy_.get_digests(), was_synchronized});
  merge_entries(reply.entries);
  if (was_synchronized && host_record_.remove_moved_gateway(peer.addresses.gateway_id, reply.host_record_id)) {
    spdlog::info("gateway {} has left this host's archive", peer.addresses.gateway_id);
    update_holders();
  }
  if (reply.is_synchronized) {
    policy_.mark_synchronized();
  } else {
    record_disk(peer.addresses.gateway_id, reply.previous_peer_ids);
  }
  std::vector<PolicyEntry> entries = copy_differing_buckets(reply.digests.value());
  if (!entries.empty()) send_request(peer, PolicyPush{std::move(entries)});
  return reply.accepted_peer_ids;
}

void PolicyReplicator::record_disk(GatewayId gateway_id,
                                   const std::optional<std::vector<GatewayId>>& previous_peer_ids) {
  const std::scoped_lock lock(progress_mutex_);
  progress_.is_disk_empty[gateway_id] = !previous_peer_ids;
  if (previous_peer_ids && !is_membership_static_)
    progress_.previous_member_ids.insert(previous_peer_ids->begin(), previous_peer_ids->end());
}

bool PolicyReplicator::catch_up_table() {
  catch_up_time_ = get_monotonic_time();
  {
    const std::scoped_lock lock(progress_mutex_);
    progress_.is_membership_known = fleet_.is_complete();
    progress_.member_ids = fleet_.get_peer_ids();
    progress_.previous_member_ids.merge(fleet_.get_policy_holders());
  }
  const bool tries_every_peer = generate_random<std::uint32_t>() % fleet_.get_member_count() <= kCatchUpSampleSize;
  std::atomic<std::size_t> answer_count = 0;
  const bool has_ended_early = fleet_.call_any_peer([&](const FleetMember& peer) {
    const auto has_round_ended = [&] {
      return policy_.is_synchronized() || (!tries_every_peer && answer_count >= kCatchUpSampleSize);
    };
    if (has_round_ended()) return;
    // The peer may be the next to restart, and an acceptance is only in memory.
    for (const GatewayId id : reconcile_with_peer(peer)) {
      const bool is_gone = id != fleet_.get_local_id() && !contacts_.list_peers().contains(id);
      const std::scoped_lock lock(holders_mutex_);
      if (is_gone) accepted_peer_ids_.insert(id);
    }
    ++answer_count;
    if (!has_round_ended()) throw std::runtime_error("it is catching up too");
  });
  if (!has_ended_early) judge_progress();
  return !has_ended_early;
}

void PolicyReplicator::judge_progress() {
  const std::scoped_lock lock(progress_mutex_);
  const std::set<GatewayId> holder_ids = fleet_.get_policy_holders();
  progress_.covered_ids.clear();
  host_record_health_.run_operation([&] {
    if (!host_record_.is_table_current()) return;
    progress_.covered_ids = host_record_.list_gateways();
    // Without a shared archive, those that left first wait for this gateway, or an operator has removed it from the
    // holders.
    if (!is_postgres_uri(archive_location_) && (holder_ids.empty() || holder_ids.contains(fleet_.get_local_id()))) {
      progress_.covered_ids.insert(policy_.get_previous_former_ids().begin(), policy_.get_previous_former_ids().end());
    }
  });
  // A new fleet may have the paths of an earlier one, but etcd lists holders only for a table with entries.
  const bool is_table_empty = policy_.get_entry_count() == 0;
  const bool is_fleet_new =
      is_table_empty && std::ranges::all_of(progress_.is_disk_empty, [](const auto& disk) { return disk.second; });
  progress_.lacks_known_change =
      (is_table_empty && !holder_ids.empty()) || (!is_fleet_new && host_record_.lacks_own_change());
  if (progress_.is_sufficient()) policy_.mark_synchronized();
  if (policy_.is_synchronized() || !progress_.list_missing_peers().empty()) return;
  if ((progress_.lacks_known_change || is_archive_incomplete_) && !std::exchange(has_reported_loss_, true)) {
    spdlog::warn(
        "the policy table is incomplete: {}. Restore it, or run `vuora policy accept` and repeat recent revocations",
        is_archive_incomplete_ ? "the archive's copy is damaged or needs another key_file"
                               : "no disk or archive that has answered has all of the fleet's earlier changes");
  }
}

void PolicyReplicator::save_table() {
  const bool is_synchronized = policy_.is_synchronized();
  const std::vector<PolicyEntry> changes = policy_.list_latest_changes();
  policy_.recreate_directory();
  policy_.save_times();
  policy_.save_table();
  host_record_.record_changes(changes, is_synchronized);
  if (!is_synchronized || !fleet_.is_complete()) return;
  std::unique_lock lock(holders_mutex_);
  PolicyHolders holders = holders_;
  const bool is_accepted = acceptance_time_.has_value();
  lock.unlock();
  // Two peers that have only lost etcd can confirm a change after this gateway has stopped, unless they are a minority.
  std::set<GatewayId> unlisted_ids = list_silent_former_peers();
  if (unlisted_ids.size() < fleet_.get_member_count() || is_accepted) unlisted_ids.clear();
  for (const FleetMember& peer : fleet_.get_unregistered_peers()) unlisted_ids.insert(peer.addresses.gateway_id);
  if (unlisted_ids.size() >= 2) {
    std::erase_if(holders.former_peer_ids, [&](GatewayId id) { return unlisted_ids.contains(id); });
    holders.peer_ids.merge(unlisted_ids);
  }
  policy_.save_peer_ids(holders.peer_ids, holders.former_peer_ids);
  policy_.save_archive_fingerprints();
}

bool PolicyReplicator::is_archive_due() const {
  const Timestamp now = get_monotonic_time();
  if (now < archive_retry_time_) return false;
  // A peer that does not answer may be on the other side of a partition, where it still writes to a shared archive.
  const bool is_equal =
      policy_.get_digests() == archived_digests_ && !(has_missed_peer_ && is_postgres_uri(archive_location_));
  const Duration interval = is_equal ? kArchiveInterval : compute_upload_interval(fleet_);
  return !policy_.is_synchronized() || get_reconciliation_age() > kIsolationTimeout ||
         now >= archive_attempt_time_ + interval;
}

void PolicyReplicator::reconcile_with_archive() {
  archive_attempt_time_ = get_monotonic_time();
  has_missed_peer_ = false;
  archived_digests_.reset();
  const bool is_synchronized = policy_.is_synchronized();
  const PolicyTable::Digests digests = policy_.get_digests();
  const auto delay_retry = [this] {
    archive_retry_time_ =
        get_monotonic_time() + archive_backoff_.choose_retry_delay(fleet_.get_member_count(), archive_attempt_time_);
  };
  try {
    const ArchivedPolicy state =
        reconcile_policy_archive(archive_location_, policy_, fleet_.get_local_id(), fleet_.is_alone());
    may_peers_use_other_archive_ = is_postgres_uri(archive_location_) && may_peers_use_other_archive();
    has_archive_failed_ = false;
    if (is_archive_shared()) shared_archive_time_ = archive_attempt_time_;
    std::set<GatewayId> writer_ids;
    if (!is_synchronized && state == ArchivedPolicy::current) writer_ids = list_policy_writers(archive_location_);
    const std::scoped_lock lock(progress_mutex_);
    progress_.archive_writer_ids = std::move(writer_ids);
    is_archive_incomplete_ = state == ArchivedPolicy::incomplete;
    progress_.has_archive_answered = !is_archive_incomplete_;
    progress_.is_archive_current = state == ArchivedPolicy::current;
  } catch (const std::exception&) {
    has_archive_failed_ = true;
    delay_retry();
    throw;
  }
  if (is_synchronized) {
    archived_digests_ = digests;
  } else {
    delay_retry();
  }
}

bool PolicyReplicator::may_peers_use_other_archive() const {
  std::set<GatewayId> ids = fleet_.get_silent_peer_ids();
  for (const FleetMember& peer : fleet_.get_unregistered_peers()) ids.insert(peer.addresses.gateway_id);
  ids = exclude_exempt_peers(std::move(ids));
  if (!policy_.is_synchronized() || (ids.empty() && get_reconciliation_age() <= kIsolationTimeout)) return false;
  ids = list_unanswering_peers(std::move(ids));
  if (ids.size() < 2) return false;
  for (const GatewayId id : list_policy_writers(archive_location_)) ids.erase(id);
  return ids.size() >= 2;
}

void PolicyReplicator::merge_entries(std::span<const PolicyEntry> entries) {
  if (policy_.merge_entries(entries)) fast_mode_end_time_ = get_monotonic_time() + kFastModeDuration;
}

void PolicyReplicator::enforce_entries(std::span<const PolicyEntry> entries) const {
  if (entries.size() > kMaxEnforcedEntryCount) return;
  for (const PolicyEntry& entry : entries) {
    enforce_policy_(entry.kind == PolicyKind::key_rotation ? std::nullopt : std::optional(entry.subject_id));
  }
}

std::vector<PolicyEntry> PolicyReplicator::copy_differing_buckets(const PolicyTable::Digests& peer_digests) const {
  const PolicyTable::Digests digests = policy_.get_digests();
  std::vector<PolicyEntry> entries;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    if (digests[index] != peer_digests[index]) {
      std::ranges::copy(policy_.copy_bucket(index), std::back_inserter(entries));
    }
  }
  return entries;
}

}  // namespace vuora
