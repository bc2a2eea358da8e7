#include "core/scheduler/service_meter.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(ServiceMeterTest, FollowsTheServiceOfOneBacklog) {
  ServiceMeter meter;
  Timestamp now{1s};
  WireBytes sent{5'000'000};
  const auto measure_mbps = [&](double mbps) {
    for (int step = 0; step < 100; ++step) {
      meter.record_service(sent += WireRate::from_mbps(mbps) * 2ms, true, now += 2ms);
    }
    return meter.get_rate().to_mbps();
  };
  EXPECT_NEAR(measure_mbps(40), 35, 5);
  EXPECT_NEAR(measure_mbps(10), 9, 1);
  meter.record_service(sent, false, now);
  EXPECT_EQ(meter.get_rate(), WireRate{});
  meter.record_service(sent += WireBytes{1'000'000}, true, now + 1s);
  EXPECT_EQ(meter.get_rate(), WireRate{});
}

}  // namespace
}  // namespace vuora
