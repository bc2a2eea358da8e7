#pragma once

#include <algorithm>

#include "gateway/peers/fleet.h"

namespace vuora {

/// Returns whether the peer addresses of `peer` and of the local gateway name different hosts.
[[nodiscard]] inline bool has_other_host_address(const Fleet& fleet, const FleetMember& peer) {
  const auto get_host = [](std::string_view address) { return address.substr(0, address.rfind(':')); };
  return get_host(peer.peer_address) != get_host(fleet.get_local_member().peer_address);
}

/// Returns a higher value for a peer that fewer faults share with the local gateway.
[[nodiscard]] inline std::pair<bool, bool> compute_peer_distance(const Fleet& fleet, const FleetMember& peer) {
  return {has_other_host_address(fleet, peer), peer.zone != fleet.get_local_member().zone};
}

/// Returns the peers in random order, but first those on another host in another zone, then those on another host.
[[nodiscard]] inline std::vector<FleetMember> list_peers_by_distance(const Fleet& fleet) {
  std::vector<FleetMember> peers = fleet.sample_peers();
  std::ranges::stable_sort(peers, std::greater{},
                           [&](const FleetMember& peer) { return compute_peer_distance(fleet, peer); });
  return peers;
}

}  // namespace vuora
