#include "gateway/ledger_pusher.h"

namespace vuora {
namespace {

/// They are called together, so that a silent one delays nothing.
constexpr std::size_t kLedgerPushPeerCount = 2;

}  // namespace

LedgerPusher::LedgerPusher(const Fleet& fleet, const PolicyStore& policy)
    : fleet_(fleet), policy_(policy), thread_("ledger-push", [this] {
        push_entries();
        return Duration{1h};
      }) {}

void LedgerPusher::queue_entries(const std::vector<LedgerEntry>& entries) {
  const std::scoped_lock lock(mutex_);
  entries_.insert(entries_.end(), entries.begin(), entries.end());
  thread_.request_iteration();
}

void LedgerPusher::push_entries() {
  std::unique_lock lock(mutex_);
  if (entries_.empty()) return;
  std::vector<LedgerEntry> entries = merge_by_connection(std::exchange(entries_, {}));
  lock.unlock();
  LedgerPush request;
  std::map<GatewayId, LedgerPush> returns;
  for (LedgerEntry& entry : entries) {
    LedgerPush& push = entry.gateway ? request : returns[entry.get_identity().gateway_id];
    push.entries.push_back(std::move(entry));
  }
  if (!returns.empty())
    std::ignore = return_threads_.try_start_task([this, returns] { return_client_records(returns); });
  if (request.entries.empty()) return;
  call_members(fleet_.sample_peers(kLedgerPushPeerCount),
               [&](const FleetMember& peer) { call_peer(peer, policy_, request); });
}

void LedgerPusher::return_client_records(const std::map<GatewayId, LedgerPush>& pushes) const {
  std::vector<FleetMember> peers = fleet_.get_serving_members();
  std::erase_if(peers, [&](const FleetMember& peer) { return !pushes.contains(peer.addresses.gateway_id); });
  call_members(peers, [&](const FleetMember& peer) { call_peer(peer, policy_, pushes.at(peer.addresses.gateway_id)); });
}

}  // namespace vuora
