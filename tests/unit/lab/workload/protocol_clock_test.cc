#include "lab/workload/protocol_clock.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr Timestamp kOrigin{1'000s};

TEST(ProtocolClockTest, AppliesOffsetAndDrift) {
  const ProtocolClock clock(kOrigin, -1h, 100);
  EXPECT_NEAR(to_seconds(clock.to_protocol_time(kOrigin + 10'000s) - kOrigin), 10'001 - 3'600, 1e-8);
  EXPECT_EQ(clock.to_driver_time(kNever), kNever);
}

TEST(ProtocolClockTest, NeverFiresTimerEarly) {
  for (const double drift_ppm : {-200.0, 0.0, 200.0}) {
    const ProtocolClock clock(kOrigin, 5s, drift_ppm);
    for (Timestamp timeout = kOrigin; timeout < kOrigin + 48h; timeout += 17'123'456'789ns) {
      const Duration lateness = clock.to_protocol_time(clock.to_driver_time(timeout)) - timeout;
      ASSERT_GE(lateness, 0ns);
      ASSERT_LE(lateness, 5ns);
    }
  }
}

}  // namespace
}  // namespace vuora
