#include "core/repair/repair_policy.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr RepairConditions kShortPath{WireRate::from_mbps(50), 30ms, 230ms};
constexpr RepairConditions kLongPath{WireRate::from_mbps(50), 180ms, 155ms};

/// Returns the parity per data fragment of a stream of 60 frames per second, after it has settled.
double measure_parity_ratio(RepairMode mode, double loss_rate, std::size_t data_count,
                            const RepairConditions& conditions) {
  RepairPolicy policy(mode, Timestamp{});
  policy.get_loss_model().add_sample({100'000, static_cast<std::int64_t>(100'000 * loss_rate)});
  std::size_t parity_count = 0;
  for (int frame_index = 0; frame_index < 1'200; ++frame_index) {
    if (frame_index == 200) parity_count = 0;
    parity_count += policy.allocate_parity({data_count * 1'400, 1'400}, conditions, Timestamp{frame_index * 16'667us});
  }
  return static_cast<double>(parity_count) / static_cast<double>(1'000 * data_count);
}

TEST(RepairPolicyTest, FixedModesIgnoreLossRate) {
  EXPECT_EQ(measure_parity_ratio(RepairMode::retransmission, 0.05, 20, kShortPath), 0);
  EXPECT_NEAR(measure_parity_ratio(RepairMode::fixed_parity, 0, 20, kShortPath), 0.2, 0.001);
}

TEST(RepairPolicyTest, AdaptiveParityFollowsLossLoadAndTimeLeft) {
  EXPECT_EQ(measure_parity_ratio(RepairMode::adaptive_parity, 0, 1, kShortPath), 0);
  EXPECT_NEAR(measure_parity_ratio(RepairMode::adaptive_parity, 0.01, 1, kShortPath), 1, 0.001);
  EXPECT_NEAR(measure_parity_ratio(RepairMode::adaptive_parity, 0.02, 20, kShortPath), 0.05, 0.02);
  EXPECT_NEAR(measure_parity_ratio(RepairMode::adaptive_parity, 0.02, 20, kLongPath), 0.2, 0.05);
}

TEST(RepairPolicyTest, LightFlowSpendsHalfOfAvailableRateOnFramesAndParity) {
  RepairConditions conditions = kShortPath;
  EXPECT_NEAR(measure_parity_ratio(RepairMode::adaptive_parity, 0.05, 3, conditions), 1, 0.001);
  conditions.available_rate = WireRate::from_mbps(6);  // The frames take 2 Mbps.
  EXPECT_NEAR(measure_parity_ratio(RepairMode::adaptive_parity, 0.05, 3, conditions), 0.5, 0.05);
}

TEST(RepairPolicyTest, ForgetsOldLossAndStopsDuplicatingUnderHeavyLoss) {
  RepairPolicy policy(RepairMode::adaptive_parity, Timestamp{});
  for (int report_index = 0; report_index < 500; ++report_index) policy.get_loss_model().add_sample({10, 2});
  EXPECT_NEAR(policy.get_loss_model().get_loss_rate(), 0.2, 0.01);
  EXPECT_FALSE(policy.should_duplicate(true, kShortPath));

  for (int report_index = 0; report_index < 500; ++report_index) policy.get_loss_model().add_sample({30, 0});
  EXPECT_LT(policy.get_loss_model().get_loss_rate(), 0.001);
  EXPECT_TRUE(policy.should_duplicate(true, kShortPath));
  EXPECT_FALSE(policy.should_duplicate(false, kShortPath));
}

}  // namespace
}  // namespace vuora
