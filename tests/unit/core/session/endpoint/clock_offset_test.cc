#include "core/session/endpoint/clock_offset.h"

#include <gtest/gtest.h>

#include <random>

namespace vuora {
namespace {

constexpr Duration kOffset = 1000s;

ClockOffset::Sample create_sample(Timestamp send_time, Duration upstream_delay, Duration downstream_delay,
                                  Duration offset) {
  const Timestamp gateway_time = send_time + upstream_delay + offset;
  return {send_time, gateway_time, gateway_time, send_time + upstream_delay + downstream_delay};
}

TEST(ClockOffsetTest, DoesNotUnderestimateAgeBehindQueueThatNeverEmpties) {
  ClockOffset clock;
  Timestamp now;
  for (int index = 0; index < 100; ++index, now += 100ms) {
    clock.add_sample(create_sample(now, 10ms, 200ms + 5ms * (index % 10), kOffset));
  }

  EXPECT_GE(clock.estimate_gateway_time(now), now + kOffset);
  EXPECT_LE(clock.estimate_gateway_time(now), now + kOffset + 10ms);
}

TEST(ClockOffsetTest, DoesNotUnderestimateAgeBehindLongConstantQueue) {
  ClockOffset clock;
  clock.add_sample(create_sample(Timestamp{}, 5ms, 200ms, kOffset));

  EXPECT_GE(clock.estimate_gateway_time(Timestamp{}), Timestamp{kOffset});
}

TEST(ClockOffsetTest, DoesNotUnderestimateAgeAfterDelayRoseDuringFirstSample) {
  ClockOffset clock;
  Timestamp now;
  for (int index = 0; index < 20; ++index, now += 100ms) {
    clock.add_sample(create_sample(now, index == 0 ? 5ms : 35ms, 35ms, kOffset));
    EXPECT_GE(clock.estimate_gateway_time(now), now + kOffset);
  }
}

TEST(ClockOffsetTest, KeepsValidAndTightBoundsUnderDrift) {
  for (const int drift_ppm : {-150, 150}) {
    std::mt19937 generator(1);
    const auto draw_delay = [&] { return 1ms + Duration{generator() % 2'000'000}; };
    ClockOffset clock;
    for (Timestamp now; now < Timestamp{1h}; now += 100ms) {
      const Duration offset = kOffset + now.time_since_epoch() * drift_ppm / 1'000'000;
      clock.add_sample(create_sample(now, draw_delay(), draw_delay(), offset));
      ASSERT_LE(clock.get_earliest_gateway_time(now), now + offset);
      ASSERT_LT(std::chrono::abs(clock.estimate_gateway_time(now) - (now + offset)), 2ms);
    }
  }
}

TEST(ClockOffsetTest, RecognizesForgedTimes) {
  const Timestamp now{1s};
  EXPECT_TRUE(create_sample(now, 10s, 10s, kOffset).is_plausible());
  EXPECT_FALSE((ClockOffset::Sample{now - 600'000h, now, now, now}.is_plausible()));
  EXPECT_FALSE((ClockOffset::Sample{now, now + 600'000h, now, now}.is_plausible()));
}

TEST(ClockOffsetTest, RecoversFromSuspendWithOneSample) {
  ClockOffset clock;
  clock.add_sample(create_sample(Timestamp{}, 10ms, 10ms, kOffset));
  clock.add_sample(create_sample(Timestamp{100ms}, 10ms, 10ms, kOffset + 4s));

  EXPECT_EQ(clock.estimate_gateway_time(Timestamp{}), Timestamp{kOffset + 4s});
}

}  // namespace
}  // namespace vuora
