#include "gateway/peers/unregistered_peer_monitor.h"

#include "gateway/peers/peer_channel.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kPeerProbeInterval = 1s;
constexpr std::size_t kMaxProbedPeerCount = 8;
constexpr int kMaxProbeTimeoutCount = 3;
/// Bounds the probes that one unregistered peer gets from the whole fleet to 50 a second.
constexpr Duration kProbeIntervalPerMember = 20ms;

}  // namespace

UnregisteredPeerMonitor::UnregisteredPeerMonitor(Fleet& fleet, const PolicyStore& policy)
    : fleet_(fleet), policy_(policy), task_(std::in_place, "vuora-probe", [this] {
        probe_peers();
        return kPeerProbeInterval;
      }) {}

void UnregisteredPeerMonitor::probe_peers() {
  const Timestamp now = get_monotonic_time();
  const auto get_due_time = [this](const FleetMember& peer) { return states_[peer.addresses.gateway_id].due_time; };
  std::vector<FleetMember> peers = fleet_.get_unregistered_peers();
  std::erase_if(peers, [&](const FleetMember& peer) { return get_due_time(peer) > now; });
  std::ranges::sort(peers, {}, get_due_time);
  peers.resize(std::min(peers.size(), kMaxProbedPeerCount));
  const std::size_t probed_count = peers.size();
  if (!fleet_.is_current()) std::ranges::move(fleet_.sample_peers(1), std::back_inserter(peers));
  call_members(peers, [&](const FleetMember& peer) {
    const GatewayRequest request{.caller = fleet_.get_local_member()};
    if (std::cmp_greater_equal(&peer - peers.data(), probed_count)) {
      call_peer(peer, policy_, request);
      return;
    }
    ProbeState& state = states_.at(peer.addresses.gateway_id);
    try {
      call_peer(peer, policy_, request);
      state = {now + (kProbeIntervalPerMember * fleet_.get_member_count())};
    } catch (const PeerTimeoutError&) {
      ++state.timeout_count;
    } catch (const std::exception&) {
      state.timeout_count = kMaxProbeTimeoutCount;
    }
    if (state.timeout_count < kMaxProbeTimeoutCount) return;
    state = {};
    fleet_.remove_unregistered_peer(peer.addresses.gateway_id);
  });
}

}  // namespace vuora
