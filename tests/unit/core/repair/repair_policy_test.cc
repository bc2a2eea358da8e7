#include "core/repair/repair_policy.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr WireBytes kOverhead{110};
constexpr RepairConditions kShortPath{WireRate::from_mbps(50), 30ms, 230ms, kOverhead};
constexpr RepairConditions kLongPath{WireRate::from_mbps(50), 180ms, 155ms, kOverhead};
constexpr LossSample kNoLoss{100'000};
constexpr LossSample kIndependentLoss{100'000, 2'000};
constexpr LossSample kBurstyLoss{100'000, 2'000, 1'500};

struct StreamCost {
  double parity_ratio = 0;  // Parity fragments per data fragment.
  double wire_ratio = 0;    // Wire bytes per frame byte.
  double failure_rate = 0;  // Of a frame's first transmission.
};

LossParameters get_parameters(const LossSample& losses) {
  const double loss_rate = static_cast<double>(losses.lost_count) / static_cast<double>(losses.datagram_count);
  return {loss_rate,
          std::max(loss_rate, static_cast<double>(losses.consecutive_count) / std::max<double>(losses.lost_count, 1))};
}

/// Measures a stream of 60 frames per second, after it has settled.
StreamCost measure_stream(RepairMode mode, const LossSample& losses, std::size_t frame_size,
                          const RepairConditions& conditions) {
  RepairPolicy policy(mode, Timestamp{});
  policy.get_loss_model().add_sample(losses);
  StreamCost cost;
  for (int frame_index = 0; frame_index < 1'200; ++frame_index) {
    const auto [layout, parity_count] =
        policy.plan_frame(frame_size, 1'400, conditions, Timestamp{frame_index * 16'667us});
    if (frame_index < 200) continue;
    const std::size_t wire_size =
        (layout.get_data_count() + parity_count) * (layout.get_fragment_size() + kOverhead.count);
    cost.parity_ratio += static_cast<double>(parity_count) / static_cast<double>(1'000 * layout.get_data_count());
    cost.failure_rate +=
        compute_failure_rates(get_parameters(losses), layout.get_data_count()).at(parity_count) / 1'000;
    cost.wire_ratio += static_cast<double>(wire_size) / static_cast<double>(1'000 * frame_size);
  }
  return cost;
}

TEST(RepairPolicyTest, FixedModesIgnoreLossRate) {
  EXPECT_EQ(measure_stream(RepairMode::retransmission, kIndependentLoss, 28'000, kShortPath).parity_ratio, 0);
  EXPECT_NEAR(measure_stream(RepairMode::fixed_parity, kNoLoss, 28'000, kShortPath).parity_ratio, 0.2, 0.001);
}

TEST(RepairPolicyTest, HeavyFlowParityFollowsLossUnusedRateAndRoundTrip) {
  const auto measure_ratio = [](const LossSample& losses, const RepairConditions& conditions) {
    return measure_stream(RepairMode::adaptive_parity, losses, 28'000, conditions).parity_ratio;
  };
  RepairConditions full_path = kShortPath;
  full_path.available_rate = WireRate::from_mbps(15);
  EXPECT_EQ(measure_ratio(kNoLoss, kShortPath), 0);
  EXPECT_NEAR(measure_ratio(kIndependentLoss, kShortPath), 0.14, 0.02);
  EXPECT_NEAR(measure_ratio(kIndependentLoss, full_path), 0.05, 0.01);
  EXPECT_NEAR(measure_ratio(kBurstyLoss, kShortPath), 0.05, 0.01);
  EXPECT_NEAR(measure_ratio(kBurstyLoss, kLongPath), 0.23, 0.02);
}

TEST(RepairPolicyTest, LightFlowGetsParityWithinTwiceItsPayload) {
  for (const LossSample& losses : {kIndependentLoss, kBurstyLoss}) {
    // One parity fragment for two halves fits the limit.
    const double max_failure_rate = compute_failure_rates(get_parameters(losses), 2)[1] * 1.001;
    EXPECT_LE(measure_stream(RepairMode::adaptive_parity, losses, 1'000, kShortPath).failure_rate, max_failure_rate);
    for (const std::size_t frame_size : {300, 1'000, 4'000}) {
      EXPECT_LT(measure_stream(RepairMode::adaptive_parity, losses, frame_size, kShortPath).wire_ratio, 1.9);
    }
  }
}

TEST(RepairPolicyTest, LightFlowSpendsHalfOfAvailableRateOnFramesAndParity) {
  RepairConditions conditions = kShortPath;
  conditions.available_rate = WireRate::from_mbps(6);  // The frames take 2 Mbps.
  EXPECT_NEAR(measure_stream(RepairMode::adaptive_parity, kBurstyLoss, 4'200, conditions).wire_ratio, 1.5, 0.05);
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
