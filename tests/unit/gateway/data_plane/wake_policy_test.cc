#include "gateway/data_plane/wake_policy.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr Timestamp kWakeTime{2s};

/// Returns the limits of a thread in a pool of five workers, after a second with `counts`.
WakeLimits compute_limits_after(EventCounts counts) {
  WakePolicy policy(5);
  static_cast<void>(policy.compute_limits(5, kWakeTime - 1s));
  policy.count_events(counts);
  return policy.compute_limits(5, kWakeTime);
}

TEST(WakePolicyTest, DelaysNothingAtALowEventRate) {
  const WakeLimits limits = compute_limits_after({.urgent = 300, .deferrable = 300});
  EXPECT_EQ(limits.urgent_input, kWakeTime);
  EXPECT_EQ(limits.timer, kWakeTime);
  EXPECT_EQ(limits.deferrable_input, kWakeTime);
  EXPECT_FALSE(limits.expects_input);
}

TEST(WakePolicyTest, UsesFixedTickInCpuShortage) {
  WakePolicy policy(5);
  policy.set_cpu_shortage(true);
  policy.count_events({.urgent = 1, .has_heavy_input = true, .is_pacing = true});
  const WakeLimits limits = policy.compute_limits(5, kWakeTime);
  EXPECT_EQ(limits.urgent_input, kWakeTime + WakePolicy::kLightTickInterval);
  EXPECT_EQ(limits.timer, kWakeTime + WakePolicy::kLightTickInterval);
}

TEST(WakePolicyTest, DeferrableInputDoesNotDelayUrgentInput) {
  const WakeLimits limits = compute_limits_after({.urgent = 300, .deferrable = 100'000, .has_heavy_input = true});
  EXPECT_EQ(limits.urgent_input, kWakeTime);
  EXPECT_EQ(limits.timer, kWakeTime + 400us);
  EXPECT_EQ(limits.deferrable_input, kWakeTime + WakePolicy::kMaxDeferral);
}

TEST(WakePolicyTest, BoundsTheDelayOfFrequentUrgentInput) {
  const WakeLimits limits = compute_limits_after({.urgent = 100'000, .has_heavy_input = true});
  EXPECT_EQ(limits.urgent_input, kWakeTime + 400us);
  EXPECT_TRUE(limits.expects_input);
}

TEST(WakePolicyTest, WaitsLongerWithoutHeavyInput) {
  EXPECT_EQ(compute_limits_after({.urgent = 3'000}).urgent_input, kWakeTime + WakePolicy::kMaxDeferral);
}

TEST(WakePolicyTest, RunsManyLightSessionsOnAFixedTick) {
  const WakeLimits limits = compute_limits_after({.urgent = 100'000});
  EXPECT_EQ(limits.urgent_input, kWakeTime + WakePolicy::kLightTickInterval);
  EXPECT_TRUE(limits.expects_input);
}

TEST(WakePolicyTest, ShortensTheTickWhileAPacerHoldsAFrame) {
  const WakeLimits limits = compute_limits_after({.urgent = 100'000, .is_pacing = true});
  EXPECT_EQ(limits.urgent_input, kWakeTime + WakePolicy::kMaxDeferral);
  EXPECT_EQ(limits.timer, kWakeTime + WakePolicy::kMaxDeferral);
}

}  // namespace
}  // namespace vuora
