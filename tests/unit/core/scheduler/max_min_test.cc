#include "core/scheduler/max_min.h"

#include <gtest/gtest.h>

#include <random>

namespace vuora {

TEST(MaxMinTest, SharesFillCapacityOrSatisfyEveryDemand) {
  std::mt19937 random(3);
  const WireRate capacity = WireRate::from_mbps(1'000);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<FlowDemand> demands(random() % 60);
    for (FlowDemand& demand : demands) {
      demand = {WireRate::from_mbps(std::exponential_distribution(0.02)(random)),
                static_cast<std::uint32_t>(1 + (random() % 6))};
    }
    const WireRate level = compute_share_per_weight(demands, capacity);
    WireRate total_demand;
    WireRate total_share;
    for (const FlowDemand& demand : demands) {
      total_demand = total_demand + demand.rate;
      total_share = total_share + std::min(demand.rate, level * demand.weight);
    }
    ASSERT_NEAR(total_share.to_mbps(), std::min(total_demand, capacity).to_mbps(), 1e-6);
  }
}

TEST(MaxMinTest, StormShareEqualsLevelAfterHalfOfEqualFlowsBecomeBacklogged) {
  const WireRate capacity = WireRate::from_mbps(1'000);
  std::vector<FlowDemand> demands(
      100, {.rate = WireRate::from_mbps(8), .weight = 2, .offered_rate = WireRate::from_mbps(8)});
  const WireRate estimate = estimate_contended_share_per_weight(demands, capacity);
  for (FlowDemand& demand : std::span(demands).first(50)) demand.rate = capacity;
  EXPECT_NEAR(estimate.to_mbps(), compute_share_per_weight(demands, capacity).to_mbps(), 1e-6);
  EXPECT_EQ(estimate_contended_share_per_weight({}, capacity), capacity);
}

TEST(MaxMinTest, ReservesOnlyTheMessagesBeyondTheirFlowsShare) {
  const WireRate capacity = WireRate::from_mbps(4);
  std::vector<FlowDemand> demands(4, {.rate = capacity});
  demands[0].message_rate = WireRate::from_mbps(0.5);
  EXPECT_NEAR(compute_share_per_weight(demands, capacity).to_mbps(), 1, 1e-6);
  demands[0].message_rate = WireRate::from_mbps(1.4);
  EXPECT_NEAR(compute_share_per_weight(demands, capacity).to_mbps(), (4 - 1.4) / 3.25, 0.01);
}

}  // namespace vuora
