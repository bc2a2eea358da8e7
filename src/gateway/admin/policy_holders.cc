#include "gateway/admin/policy_holders.h"

#include <algorithm>

#include "platform/io/address.h"

namespace vuora {

void PolicyHolders::update_members(const std::vector<FleetMember>& members, GatewayId local_id,
                                   std::set<GatewayId> archive_user_ids) {
  std::ranges::set_difference(peer_ids, same_host_ids, std::inserter(former_peer_ids, former_peer_ids.end()));
  peer_ids.clear();
  same_host_ids = std::move(archive_user_ids);
  const auto get_id = [](const FleetMember& member) { return member.addresses.gateway_id; };
  const std::string& local_address = std::ranges::find(members, local_id, get_id)->peer_address;
  const std::string host_prefix = local_address.substr(0, local_address.rfind(':') + 1);
  // A loopback address may be a proxy's, so it identifies no host.
  const std::optional<SocketAddress> numeric_address = parse_numeric_address(split_address(local_address));
  const bool is_loopback = numeric_address && is_loopback_address(*numeric_address);
  for (const FleetMember& member : members) {
    if (get_id(member) == local_id) continue;
    peer_ids.insert(get_id(member));
    if (!is_loopback && member.peer_address.starts_with(host_prefix)) same_host_ids.insert(get_id(member));
  }
  if (!std::ranges::includes(same_host_ids, peer_ids)) former_peer_ids.clear();
  std::erase_if(former_peer_ids, [this](GatewayId id) { return same_host_ids.contains(id); });
}

bool PolicyHolders::includes_other_host() const {
  return !former_peer_ids.empty() || !std::ranges::includes(same_host_ids, peer_ids);
}

}  // namespace vuora
