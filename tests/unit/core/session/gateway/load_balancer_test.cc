#include "core/session/gateway/load_balancer.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

UplinkLoad create_uplink_load(double offered_mbps, double share_mbps, std::size_t session_count) {
  return {WireRate::from_mbps(100), WireRate::from_mbps(offered_mbps), WireRate::from_mbps(share_mbps), session_count};
}

MoveRequest create_move_request(MoveCause cause, double share_mbps) {
  return {cause, WireRate::from_mbps(share_mbps), WireRate::from_mbps(share_mbps)};
}

TEST(LoadBalancerTest, AdmitsOnlyThePartOfHerdThatFits) {
  LoadBalancer balancer;
  int admitted_count = 0;
  for (int index = 0; index < 100; ++index) {
    if (balancer.admit_move(create_move_request(MoveCause::rebalance, 8), 1, create_uplink_load(35, 100, 5), {}))
      ++admitted_count;
  }
  EXPECT_EQ(admitted_count, 6);
}

TEST(LoadBalancerTest, RefusesWhileLoadedAlikeAndDuringLull) {
  LoadBalancer balancer;
  const MoveRequest request = create_move_request(MoveCause::rebalance, 8);
  EXPECT_FALSE(balancer.admit_move(request, 1, create_uplink_load(85, 9, 11), {}));
  EXPECT_FALSE(balancer.admit_move(request, 1, create_uplink_load(20, 100, 11), Timestamp{2s}));
  EXPECT_TRUE(balancer.admit_move(request, 1, create_uplink_load(20, 100, 11), Timestamp{4s}));
}

TEST(LoadBalancerTest, SharesFullUplinkOnlyWithCongestedSession) {
  LoadBalancer balancer;
  EXPECT_FALSE(
      balancer.admit_move(create_move_request(MoveCause::rebalance, 5), 1, create_uplink_load(100, 10, 10), {}));
  EXPECT_TRUE(balancer.admit_move(create_move_request(MoveCause::overload, 2), 1, create_uplink_load(100, 10, 10), {}));
  EXPECT_FALSE(
      balancer.admit_move(create_move_request(MoveCause::overload, 2), 1, create_uplink_load(100, 10, 25), {}));
}

}  // namespace
}  // namespace vuora
