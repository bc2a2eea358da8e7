#include "core/scheduler/service_meter.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// Returns the limit on a level of 10 Mbps after 2 s in which virtual time advances at `service_mbps`, and the gateway
/// sends `sent_mbps` of 100 Mbps.
double measure_level_mbps(double service_mbps, double sent_mbps) {
  constexpr Timestamp kStartTime{1s};
  ServiceMeter meter(WireRate::from_mbps(100), kStartTime);
  WireRate level;
  for (Duration time{}; time < 2s; time += 10ms) {
    const auto virtual_time = static_cast<VirtualTime>((WireRate::from_mbps(service_mbps) * time).count);
    level = meter.limit_level(WireRate::from_mbps(10), WireRate::from_mbps(100), virtual_time,
                              WireRate::from_mbps(sent_mbps) * time, kStartTime + time);
  }
  return level.to_mbps();
}

TEST(ServiceMeterTest, KeepsLevelThatBackloggedFlowsGet) { EXPECT_DOUBLE_EQ(measure_level_mbps(9.5, 100), 10); }

TEST(ServiceMeterTest, LowersLevelToMeasuredService) { EXPECT_NEAR(measure_level_mbps(5, 100), 5.5, 0.01); }

TEST(ServiceMeterTest, CountsUnusedUplinkAsService) { EXPECT_DOUBLE_EQ(measure_level_mbps(1, 80), 10); }

TEST(ServiceMeterTest, KeepsQuarterOfLevelWhileVirtualTimeStops) { EXPECT_DOUBLE_EQ(measure_level_mbps(0, 100), 2.5); }

}  // namespace
}  // namespace vuora
