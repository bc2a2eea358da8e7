#include "lab/workload/protocol_clock.h"

#include <gtest/gtest.h>

#include "lab/workload/session_script.h"
#include "support/inline_scenario.h"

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

TEST(ProtocolClockTest, SlewsOnlyTheNamedEnd) {
  const Scenario scenario = parse_scenario(R"(duration_s = 20
events = [{at_s = 2, action = 'slew_clock', group = 'a', role = 'client', offset_ms = -400}]
groups = [{name = 'a', session_count = 1, trace = 'traces/idle.csv'}])");
  const auto get_offset_ms = [&](Role role, Duration time) {
    const WorkloadConfig config{.role = role, .start_time = kOrigin};
    const ProtocolClock clock = SessionScript{scenario, config, scenario.sessions.front()}.create_clock();
    const Timestamp protocol_time = clock.to_protocol_time(kOrigin + time);
    EXPECT_GE(clock.to_protocol_time(clock.to_driver_time(protocol_time + 1ns)), protocol_time + 1ns);
    return to_milliseconds(protocol_time - kOrigin - time);
  };
  EXPECT_EQ(get_offset_ms(Role::client, 2s), 0);
  EXPECT_NEAR(get_offset_ms(Role::client, 3s), -83.333, 1e-3);
  EXPECT_NEAR(get_offset_ms(Role::client, 15s), -400, 1e-3);
  EXPECT_EQ(get_offset_ms(Role::desktop, 15s), 0);
}

}  // namespace
}  // namespace vuora
