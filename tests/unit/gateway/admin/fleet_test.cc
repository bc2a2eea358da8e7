#include "gateway/admin/fleet.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

void set_registered_ids(Fleet& fleet, std::initializer_list<GatewayId> ids) {
  std::vector<FleetMember> members;
  for (const GatewayId id : ids) members.push_back({{.gateway_id = id}});
  fleet.set_members(std::move(members), /*is_from_directory=*/true);
}

TEST(FleetTest, ForgetsOneSilentPeerForEachReplacement) {
  Fleet fleet(FleetMember{{.gateway_id = 0}});
  set_registered_ids(fleet, {0, 1, 2, 3});
  set_registered_ids(fleet, {0, 1, 2});
  fleet.remove_unregistered_peer(3, /*is_silent=*/true);
  set_registered_ids(fleet, {0, 1});
  fleet.remove_unregistered_peer(2, /*is_silent=*/true);
  EXPECT_THAT(fleet.get_silent_peer_ids(), testing::ElementsAre(2, 3));
  set_registered_ids(fleet, {0, 1, 4});
  EXPECT_THAT(fleet.get_silent_peer_ids(), testing::SizeIs(1));
  set_registered_ids(fleet, {0, 1, 4, 5});
  EXPECT_THAT(fleet.get_silent_peer_ids(), testing::IsEmpty());
}

TEST(FleetTest, ForgetsPeerThatIsReplacedBeforeItsProbesTimeOut) {
  Fleet fleet(FleetMember{{.gateway_id = 0}});
  set_registered_ids(fleet, {0, 1, 2});
  set_registered_ids(fleet, {0, 1, 3});
  fleet.remove_unregistered_peer(2, /*is_silent=*/true);
  EXPECT_THAT(fleet.get_silent_peer_ids(), testing::IsEmpty());
}

TEST(FleetTest, AnnouncedStopCoversOnlyOneDeparture) {
  Fleet fleet(FleetMember{{.gateway_id = 0}});
  for (const bool is_announced : {true, false}) {
    set_registered_ids(fleet, {0, 1});
    if (is_announced) fleet.record_peer_stop(1);
    set_registered_ids(fleet, {0});
    fleet.remove_unregistered_peer(1, /*is_silent=*/true);
    EXPECT_EQ(fleet.get_silent_peer_ids().empty(), is_announced);
  }
}

}  // namespace
}  // namespace vuora
