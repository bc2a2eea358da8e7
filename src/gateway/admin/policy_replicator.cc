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
/// A larger push is a bulk repair, which must not become a burst of tasks for the workers.
constexpr std::size_t kMaxEnforcedEntryCount = 64;

Duration compute_upload_interval(const Fleet& fleet) {
  return std::min<Duration>(kFleetArchiveInterval * fleet.get_member_count(), kArchiveInterval);
}

std::optional<std::vector<GatewayId>> list_previous_peers(const PolicyStore& policy) {
  const std::optional<std::set<GatewayId>>& ids = policy.get_previous_peer_ids();
  if (!ids) return std::nullopt;
  return std::vector(ids->begin(), ids->end());
}

}  // namespace

PolicyReplicator::PolicyReplicator(PolicyStore& policy, const Fleet& fleet, bool is_membership_static,
                                   std::string archive_location, PolicyEnforcer enforce_policy)
    : policy_(policy),
      fleet_(fleet),
      archive_location_(std::move(archive_location)),
      enforce_policy_(std::move(enforce_policy)),
      is_membership_static_(is_membership_static),
      host_record_(is_postgres_uri(archive_location_) ? policy.get_directory()
                                                      : std::filesystem::path(archive_location_)),
      reconciliation_time_(get_monotonic_time()),
      archive_backoff_(generate_random<std::uint64_t>()) {
  host_record_.register_gateway(fleet_.get_local_id());
  record_disk(fleet_.get_local_id(), list_previous_peers(policy_));
  if (catch_up_table() && !policy_.is_synchronized() && reconcile_with_archive()) judge_progress();
  if (!policy_.is_synchronized()) {
    spdlog::info("new sessions are refused until the policy table is current; no answer yet from gateways [{}]",
                 fmt::join(list_awaited_peers(), ", "));
  }
  save_table();
  // The random phase spreads the connections of gateways that start together.
  archive_attempt_time_ = get_monotonic_time() - generate_random_delay(compute_upload_interval(fleet_));
  task_.emplace("vuora-policy", [this] { return run_iteration(); });
  archive_task_.emplace("policy-archive", [this] { return run_archive_iteration(); });
}

bool PolicyReplicator::commit_entry(const PolicyEntry& entry) {
  merge_entries({&entry, 1});
  enforce_entries({&entry, 1});
  {
    const std::scoped_lock lock(pending_mutex_);
    pending_entries_.push_back(entry);
  }
  task_->request_iteration();
  save_changes({&entry, 1});
  const auto push_entry = [&](const FleetMember& peer) { call_peer(peer, policy_, PolicyPush{{entry}}); };
  const bool is_alone = fleet_.is_alone();
  const bool is_replicated = fleet_.call_any_peer(push_entry);
  const bool is_archived = reconcile_with_archive();
  if (is_replicated || (is_alone && is_archived)) return is_archived;
  throw HttpError(kHttpUnavailable,
                  fmt::format("gateway {} applied the change, but {}", fleet_.get_local_id(),
                              is_alone ? "has the only copy; repeat the request when the archive is available"
                                       : "no other gateway confirmed it; repeat the request on another gateway"));
}

void PolicyReplicator::broadcast_entries() {
  const std::scoped_lock broadcast_lock(broadcast_mutex_);
  std::unique_lock pending_lock(pending_mutex_);
  std::vector<PolicyEntry> entries = std::exchange(pending_entries_, {});
  pending_lock.unlock();
  const std::vector<PolicyEntry> raised_entries = push_to_members(std::move(entries));
  merge_entries(raised_entries);
  std::ignore = push_to_members(raised_entries);
}

std::vector<PolicyEntry> PolicyReplicator::push_to_members(std::vector<PolicyEntry> entries) const {
  if (entries.empty()) return {};
  const PeerRequest push = PolicyPush{std::move(entries)};
  std::mutex mutex;
  std::vector<PolicyEntry> raised_entries;
  call_members(fleet_.sample_peers(), [&](const FleetMember& peer) {
    const PeerReply reply = call_peer(peer, policy_, push);
    const std::scoped_lock lock(mutex);
    std::ranges::copy(reply.entries, std::back_inserter(raised_entries));
  });
  return raised_entries;
}

PeerReply PolicyReplicator::handle_push(const PolicyPush& push) {
  merge_entries(push.entries);
  enforce_entries(push.entries);
  save_changes(push.entries);
  PeerReply reply;
  for (const PolicyEntry& entry : push.entries) {
    const WallTime issue_time = policy_.get_max_issue_time(entry.subject_id);
    if (entry.is_session_entry() && issue_time > entry.get_time())
      reply.entries.emplace_back(entry).time_ns = issue_time.time_since_epoch().count();
  }
  return reply;
}

PeerReply PolicyReplicator::handle_pull(const PolicyPull& pull) const {
  // Without the directory, a wiped gateway knows no peer, but its peers still reconcile with it.
  if (pull.is_synchronized && pull.digests == policy_.get_digests()) policy_.mark_synchronized();
  const bool is_synchronized = policy_.is_synchronized();  // Read before the entries that it vouches for.
  return {.digests = policy_.get_digests(),
          .entries = copy_differing_buckets(pull.digests),
          .is_synchronized = is_synchronized,
          .previous_peer_ids = is_synchronized ? std::nullopt : list_previous_peers(policy_)};
}

std::set<GatewayId> PolicyReplicator::list_awaited_peers() const {
  const std::scoped_lock lock(progress_mutex_);
  return policy_.is_synchronized() ? std::set<GatewayId>{} : progress_.list_missing_peers();
}

Duration PolicyReplicator::get_reconciliation_age() const { return get_monotonic_time() - reconciliation_time_.load(); }

Duration PolicyReplicator::run_iteration() {
  broadcast_entries();
  const Timestamp now = get_monotonic_time();
  if (!policy_.is_synchronized() && now >= catch_up_time_ + kCatchUpIntervalPerMember * fleet_.get_member_count()) {
    catch_up_table();
    save_table();
  }
  const Duration interval = now < fast_mode_end_time_.load() ? kFastReconciliationInterval : kReconciliationInterval;
  if (now >= attempt_time_ + interval) {
    attempt_time_ = now;
    policy_.expire_entries();
    std::vector<FleetMember> peers = fleet_.sample_peers(has_attempt_failed_ ? kRetryPeerCount : 1);
    if (const std::optional<FleetMember> member = fleet_.sample_unlisted_peer()) peers.push_back(*member);
    has_attempt_failed_ = call_members(peers, [this](const FleetMember& peer) { reconcile_with_peer(peer); }) == 0;
    if (!has_attempt_failed_ || fleet_.is_alone()) reconciliation_time_ = now;
    save_table();
  }
  return kFastReconciliationInterval;
}

void PolicyReplicator::reconcile_with_peer(const FleetMember& peer) {
  const bool was_synchronized = policy_.is_synchronized();
  const PeerReply reply = call_peer(peer, policy_, PolicyPull{policy_.get_digests(), was_synchronized});
  merge_entries(reply.entries);
  if (reply.is_synchronized) {
    policy_.mark_synchronized();
  } else {
    record_disk(peer.addresses.gateway_id, reply.previous_peer_ids);
  }
  std::vector<PolicyEntry> entries = copy_differing_buckets(reply.digests.value());
  if (!entries.empty()) call_peer(peer, policy_, PolicyPush{std::move(entries)});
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
    reconcile_with_peer(peer);
    ++answer_count;
    if (!has_round_ended()) throw std::runtime_error("it is catching up too");
  });
  if (!has_ended_early) judge_progress();
  return !has_ended_early;
}

void PolicyReplicator::judge_progress() {
  const std::scoped_lock lock(progress_mutex_);
  progress_.covered_ids.clear();
  host_record_health_.run_operation([this] {
    if (host_record_.is_table_current(policy_)) progress_.covered_ids = host_record_.list_gateways();
  });
  if (progress_.is_sufficient()) policy_.mark_synchronized();
}

void PolicyReplicator::save_table() {
  disk_health_.run_operation([this] {
    const bool is_synchronized = policy_.is_synchronized();
    policy_.save_table();
    const WallTime change_time = fleet_.get_change_time();
    if (!is_synchronized || !fleet_.is_complete() || change_time == saved_change_time_) return;
    host_record_.record_table(fleet_.get_local_id(), policy_);
    policy_.save_peer_ids(fleet_.get_peer_ids());
    saved_change_time_ = change_time;
  });
}

void PolicyReplicator::save_changes(std::span<const PolicyEntry> entries) {
  policy_.save_table();
  // The change of a gateway that is catching up says nothing about the entries before it.
  if (!entries.empty() && policy_.is_synchronized()) {
    host_record_.record_change(fleet_.get_local_id(), entries.back());
  }
}

Duration PolicyReplicator::run_archive_iteration() {
  const Timestamp now = get_monotonic_time();
  const bool is_synchronized = policy_.is_synchronized();
  const PolicyTable::Digests digests = policy_.get_digests();
  const Duration interval = digests == archived_digests_ ? kArchiveInterval : compute_upload_interval(fleet_);
  if (!is_synchronized || get_reconciliation_age() > kIsolationTimeout || now >= archive_attempt_time_ + interval) {
    archive_attempt_time_ = now;
    archived_digests_ = reconcile_with_archive() && is_synchronized ? std::optional(digests) : std::nullopt;
    if (!archived_digests_)
      return kReconciliationInterval + archive_backoff_.choose_retry_delay(fleet_.get_member_count(), now);
  }
  return kReconciliationInterval;
}

bool PolicyReplicator::reconcile_with_archive() {
  return archive_health_.run_operation([this] {
    const ArchivedPolicy state = reconcile_policy_archive(archive_location_, policy_, fleet_.get_local_id());
    const std::scoped_lock lock(progress_mutex_);
    progress_.has_archive_answered = true;
    progress_.is_archive_current = state == ArchivedPolicy::current;
  });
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
