#include "lab/runner/core_allocation.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace vuora {
namespace {

constexpr std::array<GatewayId, 2> kLocalGateways{1, 3};

TEST(CoreAllocationTest, GivesEachGatewayCoresThatNothingElseUses) {
  const CoreAllocation allocation = allocate_cores({0, 2, 4, 5, 7}, kLocalGateways, 2);
  EXPECT_EQ(allocation.rig_cores, CoreIds{0});
  EXPECT_EQ(allocation.gateway_cores.at(1), (CoreIds{5, 7}));
  EXPECT_EQ(allocation.gateway_cores.at(3), (CoreIds{2, 4}));
}

TEST(CoreAllocationTest, SharesAllCoresWithoutLimit) {
  const CoreAllocation allocation = allocate_cores({0, 1}, kLocalGateways, std::nullopt);
  EXPECT_EQ(allocation.rig_cores, (CoreIds{0, 1}));
  EXPECT_EQ(allocation.gateway_cores.at(3), allocation.rig_cores);
}

TEST(CoreAllocationTest, RejectsHostWithNoCoreLeftForRig) {
  const auto allocate = [] { return allocate_cores({0, 1, 2, 3}, kLocalGateways, 2); };
  EXPECT_THAT(allocate, testing::ThrowsMessage<InputError>(testing::HasSubstr("gateway_core_count = 2 needs 4 cores")));
}

}  // namespace
}  // namespace vuora
