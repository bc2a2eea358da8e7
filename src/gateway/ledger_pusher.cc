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
  const PeerRequest request = LedgerPush{merge_by_connection(std::exchange(entries_, {}))};
  lock.unlock();
  call_members(fleet_.sample_peers(kLedgerPushPeerCount),
               [&](const FleetMember& peer) { call_peer(peer, policy_, request); });
}

}  // namespace vuora
