#include "gateway/admin/policy_holders.h"

#include <gmock/gmock.h>

namespace vuora {
namespace {

TEST(PolicyHoldersTest, KeepsTheLastOtherHostUntilAnotherJoins) {
  const FleetMember local{{.gateway_id = 0}, "192.0.2.1:1"};
  const FleetMember neighbor{{.gateway_id = 1}, "192.0.2.1:2"};
  PolicyHolders holders;
  holders.update_members({local, neighbor}, 0, {});
  EXPECT_FALSE(holders.includes_other_host());
  holders.update_members({local, neighbor, {{.gateway_id = 2}, "192.0.2.10:1"}}, 0, {});
  EXPECT_THAT(holders.same_host_ids, testing::ElementsAre(1));
  holders.update_members({local, neighbor}, 0, {});
  holders.update_members({local}, 0, {});
  EXPECT_THAT(holders.former_peer_ids, testing::ElementsAre(2));
  EXPECT_TRUE(holders.includes_other_host());
  holders.update_members({local, {{.gateway_id = 3}, "192.0.2.3:1"}}, 0, {});
  EXPECT_THAT(holders.former_peer_ids, testing::IsEmpty());
}

}  // namespace
}  // namespace vuora
