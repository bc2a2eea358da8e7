#include "gateway/peers/fleet.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

TEST(FleetTest, KeepsAPeerThatLeavesTheDirectoryUntilItIsRemoved) {
  Fleet fleet(FleetMember{{.gateway_id = 0}});
  fleet.set_members({{{.gateway_id = 1}}}, /*is_from_directory=*/true);
  fleet.set_members({}, /*is_from_directory=*/true);
  EXPECT_THAT(fleet.get_serving_members(), testing::SizeIs(2));
  fleet.remove_unregistered_peer(1);
  EXPECT_THAT(fleet.get_serving_members(), testing::SizeIs(1));
}

}  // namespace
}  // namespace vuora
