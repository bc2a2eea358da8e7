#include "gateway/peers/drain_destinations.h"

#include <nlohmann/json.hpp>

#include "gateway/peers/peer_channel.h"

namespace vuora {

bool DrainDestinations::probe_peers() {
  for (const FleetMember& peer : fleet_.get_serving_members()) peers_[peer.addresses.gateway_id] = peer;
  peers_.erase(fleet_.get_local_id());
  std::vector<FleetMember> peers;
  peers.reserve(peers_.size());
  for (const auto& [gateway_id, peer] : peers_) peers.push_back(peer);
  return call_any_member(peers, [this](const FleetMember& peer) {
    nlohmann::json summary;
    try {
      summary = nlohmann::json::parse(call_peer(peer, policy_, GatewayRequest{GatewayOperation::get_summary}).json);
    } catch (const PeerTimeoutError&) {
      return;
    }
    if (summary.at("state").get<std::string>() == get_enum_name(Availability::draining) ||
        summary.at("active_sessions") >= summary.at("max_sessions")) {
      throw std::runtime_error("it is draining or full");
    }
  });
}

}  // namespace vuora
