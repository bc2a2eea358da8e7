#include "admin/policy_replicator.h"

#include <spdlog/spdlog.h>

#include "http/http_types.h"
#include "io/clock.h"

namespace vuora {
namespace {

constexpr Duration kReconciliationInterval = 1s;
/// After a change, gateways reconcile faster, in case its origin died before the broadcast. The number of informed
/// gateways doubles each round, so 1,000 take about 12 rounds.
constexpr Duration kFastReconciliationInterval = 200ms;
constexpr Duration kFastModeDuration = 3s;
/// After a failed attempt, this many peers are tried at once: with half the fleet down, 99.6% of retries succeed.
constexpr std::size_t kRetryPeerCount = 8;
/// A fleet is new if a majority of its members have empty disks. In a large fleet, this many random ones suffice.
constexpr std::size_t kMaxEmptyPeerQuorum = 8;

}  // namespace

PolicyReplicator::PolicyReplicator(PolicyStore& policy, const Fleet& fleet)
    : policy_(policy), fleet_(fleet), reconciliation_time_(get_monotonic_time()) {
  const bool is_reconciled = fleet_.call_any_peer([this](const FleetMember& peer) { reconcile_with_peer(peer); });
  detect_new_fleet();
  if (!policy_.is_synchronized()) {
    spdlog::info("the data directory has no policy table, so tokens are refused until other gateways answer");
  } else if (!is_reconciled && fleet_.get_member_count() > 1) {
    spdlog::info("no other gateway answered, so the policy table from disk applies until one does");
  }
  task_.emplace("vuora-policy", [this] { return run_iteration(); });
}

void PolicyReplicator::commit_entry(const PolicyEntry& entry) {
  merge_entries({&entry, 1});
  {
    const std::scoped_lock lock(pending_mutex_);
    pending_entries_.push_back(entry);
  }
  task_->request_iteration();
  policy_.save_table();
  const auto push_entry = [&](const FleetMember& peer) { call_peer(peer.peer_address, policy_, PolicyPush{{entry}}); };
  if (fleet_.get_member_count() > 1 && !fleet_.call_any_peer(push_entry)) {
    throw HttpError(kHttpUnavailable, fmt::format("gateway {} applied the change, but no other gateway confirmed it; "
                                                  "repeat the request on another gateway",
                                                  fleet_.get_local_id()));
  }
}

void PolicyReplicator::broadcast_entries() {
  const std::scoped_lock broadcast_lock(broadcast_mutex_);
  std::unique_lock pending_lock(pending_mutex_);
  if (pending_entries_.empty()) return;
  const PeerRequest push = PolicyPush{std::exchange(pending_entries_, {})};
  pending_lock.unlock();
  call_members(fleet_.sample_peers(), [&](const FleetMember& peer) { call_peer(peer.peer_address, policy_, push); });
}

PeerReply PolicyReplicator::handle_push(const PolicyPush& push) {
  merge_entries(push.entries);
  policy_.save_table();
  return {};
}

PeerReply PolicyReplicator::handle_pull(const PolicyPull& pull) const {
  // Without the directory, a wiped gateway knows no peer, but its peers still reconcile with it.
  if (pull.is_synchronized && pull.digests == policy_.get_digests()) policy_.mark_synchronized();
  const bool is_synchronized = policy_.is_synchronized();  // Read before the entries that it vouches for.
  return {.digests = policy_.get_digests(),
          .entries = copy_differing_buckets(pull.digests),
          .is_synchronized = is_synchronized};
}

Duration PolicyReplicator::get_reconciliation_age() const { return get_monotonic_time() - reconciliation_time_.load(); }

Duration PolicyReplicator::run_iteration() {
  broadcast_entries();
  const Timestamp now = get_monotonic_time();
  const bool is_catching_up = !policy_.is_synchronized();
  const Duration interval =
      is_catching_up || now < fast_mode_end_time_.load() ? kFastReconciliationInterval : kReconciliationInterval;
  if (now >= attempt_time_ + interval) {
    attempt_time_ = now;
    policy_.expire_entries();
    const std::vector<FleetMember> peers =
        fleet_.sample_peers(has_attempt_failed_ || is_catching_up ? kRetryPeerCount : 1);
    has_attempt_failed_ = call_members(peers, [this](const FleetMember& peer) { reconcile_with_peer(peer); }) == 0;
    if (!has_attempt_failed_ || peers.empty()) reconciliation_time_ = now;
    detect_new_fleet();
    disk_health_.run_operation([this] { policy_.save_table(); });
  }
  return kFastReconciliationInterval;
}

void PolicyReplicator::reconcile_with_peer(const FleetMember& peer) {
  const bool was_synchronized = policy_.is_synchronized();
  const PeerReply reply = call_peer(peer.peer_address, policy_, PolicyPull{policy_.get_digests(), was_synchronized});
  merge_entries(reply.entries);
  if (reply.is_synchronized) {
    policy_.mark_synchronized();
  } else {
    detect_new_fleet(peer.addresses.gateway_id);
  }
  std::vector<PolicyEntry> entries = copy_differing_buckets(reply.digests.value());
  if (!entries.empty()) call_peer(peer.peer_address, policy_, PolicyPush{std::move(entries)});
}

void PolicyReplicator::detect_new_fleet(std::optional<GatewayId> empty_peer_id) {
  if (policy_.is_synchronized() || !fleet_.is_complete()) return;
  const std::scoped_lock lock(empty_peer_mutex_);
  if (empty_peer_id) empty_peer_ids_.insert(*empty_peer_id);
  if (empty_peer_ids_.size() >= std::min(fleet_.get_member_count() / 2, kMaxEmptyPeerQuorum))
    policy_.mark_synchronized();
}

void PolicyReplicator::merge_entries(std::span<const PolicyEntry> entries) {
  if (policy_.merge_entries(entries)) fast_mode_end_time_ = get_monotonic_time() + kFastModeDuration;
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
