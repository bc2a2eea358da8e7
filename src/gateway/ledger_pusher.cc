#include "gateway/ledger_pusher.h"

#include "gateway/peer_hosts.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// They are called together, so that a silent one delays nothing.
constexpr std::size_t kLedgerPushPeerCount = 2;
constexpr Duration kReturnRetryInterval = 1s;
constexpr Duration kReturnTimeout = 1h;
/// About 5 MB.
constexpr std::size_t kMaxPendingReturnCount = 16'384;

}  // namespace

LedgerPusher::LedgerPusher(const Fleet& fleet, const PolicyStore& policy)
    : fleet_(fleet),
      policy_(policy),
      return_thread_("ledger-return",
                     [this] {
                       return_client_records();
                       return kReturnRetryInterval;
                     }),
      thread_("ledger-push", [this] {
        push_entries();
        return Duration{1h};
      }) {}

void LedgerPusher::queue_entries(const std::vector<LedgerEntry>& entries) {
  const Timestamp expiry_time = get_monotonic_time() + kReturnTimeout;
  const std::scoped_lock lock(mutex_);
  for (const LedgerEntry& entry : entries) {
    if (entry.gateway) {
      entries_.push_back(entry);
      thread_.request_iteration();
    } else {
      returns_.push_back({entry.client.value(), expiry_time});
      return_thread_.request_iteration();
    }
  }
}

void LedgerPusher::push_entries() {
  std::unique_lock lock(mutex_);
  if (entries_.empty()) return;
  const PeerRequest request = LedgerPush{std::exchange(entries_, {})};
  lock.unlock();
  call_members(sample_peers_across_hosts(fleet_, kLedgerPushPeerCount),
               [&](const FleetMember& peer) { call_peer(peer, policy_, request); });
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
}

}  // namespace vuora
