#include "gateway/peers/run_announcer.h"

#include "gateway/peers/peer_hosts.h"

namespace vuora {
namespace {

constexpr std::size_t kInformedPeerCount = 3;
constexpr Duration kMaxAnnouncementInterval = 30s;

}  // namespace

RunAnnouncer::RunAnnouncer(const Fleet& fleet, const PolicyStore& policy, GatewayRun run)
    : fleet_(fleet), policy_(policy), run_(run), task_("ledger-announce", [this] { return announce_run(); }) {}

Duration RunAnnouncer::announce_run() {
  if (informed_ids_.size() >= kInformedPeerCount) return 24h;
  std::vector<FleetMember> peers = list_peers_by_distance(fleet_);
  peers.resize(std::min(peers.size(), kInformedPeerCount));
  std::erase_if(peers, [&](const FleetMember& peer) { return informed_ids_.contains(peer.addresses.gateway_id); });
  std::mutex mutex;
  call_members(peers, [&](const FleetMember& peer) {
    call_peer(peer, policy_, LedgerPush{.run = run_});
    const std::scoped_lock lock(mutex);
    informed_ids_.insert(peer.addresses.gateway_id);
  });
  retry_interval_ = std::min(2 * retry_interval_, kMaxAnnouncementInterval);
  return retry_interval_;
}

}  // namespace vuora
