#include "core/session/endpoint/clock_offset.h"

#include <gtest/gtest.h>

#include <random>

#include "core/session/endpoint/route_history.h"

namespace vuora {
namespace {

constexpr Duration kOffset = 1000s;

ClockOffset::Sample create_sample(Timestamp send_time, Duration upstream_delay, Duration downstream_delay,
                                  Duration offset) {
  const Timestamp gateway_time = send_time + upstream_delay + offset;
  return {send_time, gateway_time, gateway_time, send_time + upstream_delay + downstream_delay};
}

/// Adds a sample every 100 ms from `now` for `duration`, and returns the downstream propagation delay that results.
Duration sample_path(ClockOffset& clock, Timestamp& now, Duration duration, Duration upstream_delay,
                     Duration downstream_delay) {
  for (const Timestamp end_time = now + duration; now < end_time; now += 100ms) {
    clock.add_sample(create_sample(now, upstream_delay, downstream_delay, kOffset));
  }
  return now + kOffset - clock.get_unqueued_send_time(now);
}

ClockOffset create_clock(Duration round_trip) {
  ClockOffset clock;
  clock.add_sample(create_sample({}, round_trip / 2, round_trip / 2, kOffset));
  return clock;
}

TEST(ClockOffsetTest, FindsDownstreamPropagationDelayOfAsymmetricPath) {
  ClockOffset clock;
  Timestamp now;
  EXPECT_EQ(sample_path(clock, now, 100ms, 20ms, 300ms), 300ms);
}

TEST(ClockOffsetTest, NeverCountsLastingQueueAsPropagation) {
  ClockOffset clock;
  Timestamp now;
  EXPECT_EQ(sample_path(clock, now, 100ms, 10ms, 10ms), 10ms);
  EXPECT_EQ(sample_path(clock, now, 1h, 10ms, 310ms), 10ms);
  EXPECT_EQ(sample_path(clock, now, 1h, 310ms, 10ms), 10ms);
  EXPECT_EQ(sample_path(clock, now, 600ms, 200ms, 200ms), 10ms);
}

TEST(ClockOffsetTest, FollowsRouteChanges) {
  ClockOffset clock;
  Timestamp now;
  EXPECT_EQ(sample_path(clock, now, 5s, 10ms, 10ms), 10ms);
  EXPECT_EQ(sample_path(clock, now, 800ms, 300ms, 300ms), 300ms);
  EXPECT_EQ(clock.get_min_round_trip(), 600ms);
  EXPECT_EQ(sample_path(clock, now, 100ms, 20ms, 20ms), 20ms);
  EXPECT_EQ(clock.get_min_round_trip(), 40ms);
}

TEST(ClockOffsetTest, DoesNotUnderestimateQueueThatHidesShorterRoute) {
  ClockOffset clock;
  Timestamp now;
  EXPECT_EQ(sample_path(clock, now, 1s, 40ms, 40ms), 40ms);
  EXPECT_LE(sample_path(clock, now, 100ms, 10ms, 210ms), 13ms);
}

TEST(RouteHistoryTest, SuspectsQueueOnNewConnectionButLeavesTimeForDistantGateway) {
  RouteHistory routes;
  routes.record_round_trip({}, create_clock(20ms), Timestamp{});
  routes.record_round_trip({}, create_clock(600ms), Timestamp{1s});
  EXPECT_EQ(routes.estimate_hidden_delay(20ms), 10ms);
  EXPECT_GE(routes.estimate_hidden_delay(90ms), 70ms);
  EXPECT_LT(routes.estimate_hidden_delay(600ms), 130ms);
  routes.record_round_trip({}, create_clock(1s), Timestamp{2s});
  EXPECT_GT(routes.estimate_hidden_delay(600ms), 250ms);
}

TEST(RouteHistoryTest, FollowsLongerRouteBeforeEveryConnectionHasConfirmedIt) {
  RouteHistory routes;
  routes.record_round_trip({}, create_clock(20ms), Timestamp{});
  routes.record_round_trip(20ms, create_clock(600ms), Timestamp{1s});
  routes.record_round_trip(20ms, create_clock(20ms), Timestamp{2s});
  EXPECT_EQ(routes.estimate_hidden_delay(600ms), 25ms);
}

TEST(ClockOffsetTest, FollowsSlewInEitherDirection) {
  for (const int slew_ppm : {-83'333, 83'333}) {
    ClockOffset clock;
    for (Timestamp now; now < Timestamp{5s}; now += 100ms) {
      const Duration offset = kOffset + now.time_since_epoch() * slew_ppm / 1'000'000;
      clock.add_sample(create_sample(now, 300ms, 300ms, offset));
      ASSERT_EQ(clock.get_unqueued_send_time(now), now + offset - 300ms);
      ASSERT_EQ(clock.get_earliest_gateway_time(now), now + offset - 300ms);
    }
  }
}

TEST(ClockOffsetTest, FollowsSlewBehindDownstreamQueue) {
  for (const int slew_ppm : {-83'333, 83'333}) {
    ClockOffset clock;
    Timestamp now;
    sample_path(clock, now, 1s, 10ms, 10ms);
    for (Duration elapsed{}; elapsed < 4s; elapsed += 100ms) {
      const Duration offset = kOffset + std::min<Duration>(elapsed, 1200ms) * slew_ppm / 1'000'000;
      const Timestamp time = now + elapsed;
      clock.add_sample(create_sample(time, 10ms, 160ms, offset));
      const Duration error = std::chrono::abs(clock.get_unqueued_send_time(time) - (time + offset - 10ms));
      // Confirmation takes two intervals, and the ambiguity that the first one leaves decays within 2 s.
      ASSERT_LT(error, elapsed < 2s ? 20ms : 1ms) << slew_ppm;
    }
    EXPECT_EQ(clock.get_min_round_trip(), 20ms);
  }
}

TEST(ClockOffsetTest, DoesNotTakeUploadsQueueForSlew) {
  ClockOffset clock;
  Timestamp now;
  for (int index = 0; index < 500; ++index) {
    ASSERT_EQ(sample_path(clock, now, 100ms, 10ms + (index % 50) * 6ms, 10ms), 10ms);
  }
}

TEST(ClockOffsetTest, DoesNotTakeBriefQueuesInBothDirectionsForSlew) {
  ClockOffset clock;
  Timestamp now;
  for (const Duration queue_delay : {0ms, 4ms, 10ms, 13ms, 20ms}) {
    ASSERT_EQ(sample_path(clock, now, 100ms, 10ms + queue_delay, 10ms + 3 * queue_delay), 10ms);
  }
}

TEST(ClockOffsetTest, KeepsValidLowerBoundWhenClockSlewsDuringGatewayStalls) {
  ClockOffset clock;
  for (Timestamp now; now < Timestamp{2s}; now += 250ms) {
    const Duration offset = kOffset - now.time_since_epoch() / 12;
    clock.add_sample(create_sample(now, now == Timestamp{} ? 1ms : 150ms, 1ms, offset));
    ASSERT_LE(clock.get_earliest_gateway_time(now), now + offset);
  }
}

TEST(RouteHistoryTest, SuspectsQueueInVaryingRoundTripButNotInConstantOne) {
  for (const Duration increment : {0ms, 1ms}) {
    ClockOffset clock;
    RouteHistory routes;
    Timestamp now;
    for (int index = 0; index < 90; ++index) {
      const Duration previous_minimum = clock.get_min_round_trip();
      sample_path(clock, now, 100ms, 5ms, 105ms + (index % 30) * increment);
      routes.record_round_trip(previous_minimum, clock, now);
    }
    routes.record_round_trip({}, create_clock(109ms), now);
    EXPECT_EQ(routes.estimate_hidden_delay(109ms), increment > 0ms ? 109ms : 25ms);
  }
}

TEST(ClockOffsetTest, FollowsRouteChangeDuringSlew) {
  for (const int slew_ppm : {-83'333, 83'333}) {
    ClockOffset clock;
    Duration error{};
    for (Timestamp now; now < Timestamp{4s}; now += 100ms) {
      const Duration offset = kOffset + now.time_since_epoch() * slew_ppm / 1'000'000;
      const Duration delay = now < Timestamp{1s} ? 40ms : 140ms;
      clock.add_sample(create_sample(now, delay, delay, offset));
      error = clock.get_unqueued_send_time(now) - (now + offset - delay);
    }
    EXPECT_LT(std::chrono::abs(error), 40ms) << slew_ppm;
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
      ASSERT_LT(std::chrono::abs(clock.get_unqueued_send_time(now) - (now + offset - 1ms)), 2ms);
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

  EXPECT_EQ(clock.get_unqueued_send_time(Timestamp{}), Timestamp{kOffset + 4s - 10ms});
}

}  // namespace
}  // namespace vuora
