#include "gateway/peers/load_gossip.h"

#include <gtest/gtest.h>

#include <deque>

#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

struct GossipNode {
  GossipNode(GatewayId gateway_id, const PolicyStore& policy)
      : fleet({{.gateway_id = gateway_id}, "", "zone-" + std::to_string(gateway_id % 3)}),
        gossip(
            fleet, policy, [this] { return GatewayLoad{.availability = availability}; }, [](LoadGossip&) {}),
        server(std::in_place, "127.0.0.1:0", gateway_id, policy, [this](const PeerRequest& request) {
          return PeerReply{.load_changes = gossip.handle_exchange(std::get<LoadExchange>(request))};
        }) {}

  std::atomic<Availability> availability = Availability::available;
  Fleet fleet;
  LoadGossip gossip;
  std::optional<PeerServer> server;
};

TEST(LoadGossipTest, SpreadsZonesAndLoadsAlsoAfterMostGatewaysHaveStopped) {
  const TemporaryDirectory directory;
  write_key_file(directory.get_path() / "cluster.key", std::vector{generate_cluster_key(1)});
  const PolicyStore policy(directory.get_path() / "cluster.key");
  std::deque<GossipNode> nodes;
  std::vector<FleetMember> members;
  for (GatewayId id = 0; id < 12; ++id)
    members.push_back({{.gateway_id = id}, format_address(nodes.emplace_back(id, policy).server->get_address())});
  for (GossipNode& node : nodes) node.fleet.set_members(members);
  const auto has_spread = [&](Availability availability) {
    return std::ranges::all_of(nodes, [&](GossipNode& node) {
      const FleetEntry entry = node.gossip.list_entries().at(1);
      return entry.zone == "zone-1" && entry.load == GatewayLoad{.availability = availability};
    });
  };
  EXPECT_TRUE(wait_until([&] { return has_spread(Availability::available); }));

  while (nodes.size() > 3) nodes.pop_back();
  nodes[1].availability = Availability::full;
  EXPECT_TRUE(wait_until([&] { return has_spread(Availability::full); }));
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::count_if(nodes[1].gossip.list_entries(),
                                 [](const FleetEntry& entry) { return entry.load.has_value(); }) == 3;
  }));
}

}  // namespace
}  // namespace vuora
