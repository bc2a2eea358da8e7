#include "gateway/peers/ledger_pusher.h"

#include <thread>

#include "gateway/peers/peer_hosts.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// The records of connections that close within this time share a call. It is a fifth of the 100 ms that the loss of a
/// host may leave in doubt.
constexpr Duration kMinPushInterval = 20ms;
/// A choice is reviewed after this long, because a more distant gateway may have joined.
constexpr Duration kPeerSelectionInterval = 5s;
constexpr Duration kMinReturnInterval = 200ms;
constexpr Duration kReturnRetryInterval = 1s;
constexpr Duration kReturnTimeout = 1h;
/// About 5 MB.
constexpr std::size_t kMaxPendingReturnCount = 16'384;

}  // namespace

LedgerPusher::LedgerPusher(const Fleet& fleet, const PolicyStore& policy)
    : fleet_(fleet), policy_(policy), return_thread_("ledger-return", [this] {
        return_client_records();
        return kReturnRetryInterval;
      }) {
  for (Replica& replica : replicas_) {
    replica.thread.emplace("ledger-push", [this, &replica] {
      push_entries(replica);
      return Duration{1h};
    });
  }
}

LedgerPusher::~LedgerPusher() {
  for (Replica& replica : replicas_) replica.thread.reset();
}

void LedgerPusher::queue_entries(const std::vector<LedgerEntry>& entries) {
  const Timestamp expiry_time = get_monotonic_time() + kReturnTimeout;
  const std::scoped_lock lock(mutex_);
  for (const LedgerEntry& entry : entries) {
    if (entry.gateway) {
      for (Replica& replica : replicas_) replica.entries.push_back(entry);
    } else {
      returns_.push_back({entry.client.value(), expiry_time});
      return_thread_.request_iteration();
    }
  }
  for (Replica& replica : replicas_) {
    if (!replica.entries.empty()) replica.thread->request_iteration();
  }
}

std::optional<FleetMember> LedgerPusher::select_peer(Replica& replica, bool has_failed) {
  const std::scoped_lock lock(mutex_);
  const Timestamp now = get_monotonic_time();
  const bool is_usable = replica.peer && !has_failed && fleet_.has_member(replica.peer->addresses.gateway_id);
  if (is_usable && now < replica.selection_time + kPeerSelectionInterval) return replica.peer;
  const std::optional<FleetMember> previous = std::exchange(replica.peer, std::nullopt);
  replica.selection_time = now;
  // The first copy gets the most distant gateway, even if the second has it.
  for (FleetMember& peer : list_peers_by_distance(fleet_)) {
    if ((has_failed && peer == previous) || peer == replicas_.front().peer) continue;
    // Each further peer uploads the same rows of the archive, and locks them against this gateway's uploads.
    if (is_usable && compute_peer_distance(fleet_, *previous) >= compute_peer_distance(fleet_, peer))
      return replica.peer = previous;
    if (peer == replicas_.back().peer) replicas_.back().peer.reset();
    return replica.peer = std::move(peer);
  }
  return std::nullopt;
}

void LedgerPusher::push_entries(Replica& replica) {
  std::unique_lock lock(mutex_);
  if (replica.entries.empty()) return;
  const PeerRequest request = LedgerPush{std::exchange(replica.entries, {})};
  lock.unlock();
  for (const bool has_failed : {false, true}) {
    const std::optional<FleetMember> peer = select_peer(replica, has_failed);
    if (peer && call_members({&*peer, 1}, [&](const FleetMember& member) { call_peer(member, policy_, request); }) > 0)
      break;
  }
  std::this_thread::sleep_for(kMinPushInterval);
}

void LedgerPusher::return_client_records() {
  std::unique_lock lock(mutex_);
  if (returns_.empty()) return;
  std::deque<PendingReturn> returns = std::exchange(returns_, {});
  lock.unlock();
  std::map<GatewayId, LedgerPush> pushes;
  for (const PendingReturn& pending : returns) {
    pushes[pending.record.identity.gateway_id].entries.push_back({.client = pending.record});
  }
  std::vector<FleetMember> peers = fleet_.get_serving_members();
  std::erase_if(peers, [&](const FleetMember& peer) { return !pushes.contains(peer.addresses.gateway_id); });
  call_members(peers, [&](const FleetMember& peer) {
    LedgerPush& push = pushes.at(peer.addresses.gateway_id);
    call_peer(peer, policy_, push);
    push.entries.clear();
  });
  std::erase_if(returns, [&, now = get_monotonic_time()](const PendingReturn& pending) {
    return now >= pending.expiry_time || pushes.at(pending.record.identity.gateway_id).entries.empty();
  });
  lock.lock();
  returns_.insert(returns_.begin(), returns.begin(), returns.end());
  while (returns_.size() > kMaxPendingReturnCount) returns_.pop_front();
  lock.unlock();
  std::this_thread::sleep_for(kMinReturnInterval);
}

}  // namespace vuora
