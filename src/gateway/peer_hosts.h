#pragma once

#include <algorithm>

#include "gateway/admin/fleet.h"

namespace vuora {

/// Returns whether the peer addresses of `peer` and of the local gateway name different hosts.
[[nodiscard]] inline bool has_other_host_address(const Fleet& fleet, const FleetMember& peer) {
  const auto get_host = [](std::string_view address) { return address.substr(0, address.rfind(':')); };
  return get_host(peer.peer_address) != get_host(fleet.get_local_member().peer_address);
}

/// Returns up to `max_count` random peers. The first is on another host, if any peer is.
[[nodiscard]] inline std::vector<FleetMember> sample_peers_across_hosts(const Fleet& fleet, std::size_t max_count) {
  std::vector<FleetMember> peers = fleet.sample_peers();
  const auto remote_peer =
      std::ranges::find_if(peers, [&](const FleetMember& peer) { return has_other_host_address(fleet, peer); });
  if (remote_peer != peers.end()) std::rotate(peers.begin(), remote_peer, peers.end());
  peers.resize(std::min(peers.size(), max_count));
  return peers;
}

}  // namespace vuora
