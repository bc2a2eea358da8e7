#include "core/session/endpoint/common/clock_offset.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <random>
#include <vector>

#include "core/session/endpoint/common/unslewed_clock.h"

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

/// Returns the estimate of a connection that has just opened beside `other`, with 5 ms of upstream delay.
ClockOffset create_clock(Duration round_trip, const ClockOffset& other = {}) {
  ClockOffset clock;
  clock.set_prior(round_trip, other.get_link_state());
  clock.add_sample(create_sample({}, 5ms, round_trip - 5ms, kOffset));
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

Duration get_estimate_error(const ClockOffset& clock, Timestamp now) {
  return clock.estimate_gateway_time(now) - now - kOffset;
}

TEST(ClockOffsetTest, KeepsGatewayTimeWhenOneOfTwoQueuesDrains) {
  for (const auto& [upstream_delay, downstream_delay] : {std::pair{240ms, 1ms}, {1ms, 240ms}}) {
    ClockOffset clock(4ms);
    Timestamp now;
    sample_path(clock, now, 3s, 1ms, 1ms);
    sample_path(clock, now, 2s, 120ms, 120ms);
    ASSERT_GT(clock.get_min_round_trip(), 200ms);
    sample_path(clock, now, 200ms, upstream_delay, downstream_delay);
    EXPECT_LT(get_estimate_error(clock, now), 2ms);
  }
}

TEST(ClockOffsetTest, EstimatesGatewayTimeAcrossLongerRouteAndClockChange) {
  for (const Duration change : {-50ms, 50ms}) {
    ClockOffset clock(4ms);
    Timestamp now;
    sample_path(clock, now, 3s, 1ms, 1ms);
    sample_path(clock, now, 3s, 80ms, 80ms);
    EXPECT_NEAR(to_milliseconds(get_estimate_error(clock, now)), 0, 3);
    sample_path(clock, now, 10min, 80ms + change, 80ms - change);
    EXPECT_NEAR(to_milliseconds(get_estimate_error(clock, now) - change), 0, 3);
  }
}

TEST(ClockOffsetTest, KnownBugTakesConstantQueueOfNewConnectionForDistance) {
  ClockOffset clock(4ms);
  Timestamp now;
  sample_path(clock, now, 1s, 150ms, 1ms);
  // A gateway stops sending a frame 20 ms before its deadline.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_estimate_error(clock, now), 20ms), "get_estimate_error");
}

TEST(ClockOffsetTest, KnownBugTakesQueuesInBothDirectionsForLongerRoute) {
  ClockOffset clock(4ms);
  Timestamp now;
  sample_path(clock, now, 3s, 10ms, 10ms);
  const Duration queue_delay = sample_path(clock, now, 3s, 110ms, 110ms) - 10ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(clock.estimate_hidden_delay(), queue_delay), "queue_delay");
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
  const Duration base_delay = sample_path(clock, now, 100ms, 10ms, 210ms);
  EXPECT_LE(base_delay - clock.estimate_hidden_delay(), 10ms);
}

TEST(ClockOffsetTest, SuspectsQueueOnNewConnectionButLeavesTimeForDistantGateway) {
  ClockOffset near_clock;
  Timestamp start_time{-3s};
  sample_path(near_clock, start_time, 3s, 10ms, 10ms);
  EXPECT_GE(create_clock(90ms, near_clock).estimate_hidden_delay(), 70ms);
  EXPECT_LT(create_clock(600ms, near_clock).estimate_hidden_delay(), 130ms);
  EXPECT_GE(create_clock(1s, near_clock).estimate_hidden_delay(), 980ms);
}

TEST(ClockOffsetTest, PassesProvenQueueThroughSuccessiveConnections) {
  ClockOffset clock = create_clock(10ms);
  clock.add_sample(create_sample(Timestamp{100ms}, 5ms, 305ms, kOffset));
  for (int index = 0; index < 3; ++index) {
    clock = create_clock(310ms, clock);
    EXPECT_GE(clock.estimate_hidden_delay(), 300ms) << "connection " << index;
  }
}

TEST(ClockOffsetTest, KeepsProvenQueueIfFewSamplesOfStandbyAgree) {
  ClockOffset clock;
  clock.set_prior(10ms, {});
  for (Timestamp now; now < Timestamp{4s}; now += 1s) clock.add_sample(create_sample(now, 5ms, 305ms, kOffset));
  EXPECT_EQ(clock.estimate_hidden_delay(), 310ms);
}

TEST(ClockOffsetTest, KnownBugFirstConnectionCannotDistinguishStandingQueueFromDistance) {
  // Both paths have the same round trips, and the clocks' offset hides the direction of the delay.
  const auto measure_hidden_delay = [](Duration one_way_delay) {
    ClockOffset clock;
    clock.set_prior(240ms, {});
    for (int index = 0; index < 100; ++index) {
      const Duration round_trip = 240ms + (index % 10 * 5ms);
      clock.add_sample(
          create_sample(Timestamp{index * 100ms}, one_way_delay, round_trip - one_way_delay, kOffset - one_way_delay));
    }
    return clock.estimate_hidden_delay();
  };
  const Duration queued_estimate = measure_hidden_delay(4ms);
  const Duration distant_estimate = measure_hidden_delay(120ms);
  ASSERT_EQ(queued_estimate, distant_estimate);
  // The first failure shows frames after their deadline, and the second reports `late` before it.
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(queued_estimate, 232ms), "queued_estimate");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(distant_estimate, 35ms), "distant_estimate");
}

TEST(ClockOffsetTest, TakesUpstreamQueueOfNewConnectionFromAnotherOne) {
  ClockOffset other;
  Timestamp now;
  sample_path(other, now, 3s, 30ms, 30ms);
  sample_path(other, now, 1s, 120ms, 30ms);
  ClockOffset clock;
  clock.set_prior(150ms, other.get_link_state());
  EXPECT_EQ(sample_path(clock, now, 100ms, 120ms, 30ms), 30ms);
  EXPECT_EQ(clock.estimate_hidden_delay(), 24ms);
}

TEST(ClockOffsetTest, FollowsLongerRouteAfterInitialQueueHasDrained) {
  ClockOffset clock;
  clock.set_prior(40ms, {});
  Timestamp now;
  sample_path(clock, now, 500ms, 20ms, 80ms);
  EXPECT_EQ(sample_path(clock, now, 5s, 200ms, 200ms), 200ms);
  EXPECT_EQ(clock.get_min_round_trip(), 400ms);
  EXPECT_EQ(clock.estimate_hidden_delay(), 24ms);
}

TEST(ClockOffsetTest, CountsShorterRouteOnceIfEchoesShowItBeforeRequests) {
  ClockOffset clock;
  Timestamp now;
  sample_path(clock, now, 3s, 300ms, 300ms);
  sample_path(clock, now, 300ms, 300ms, 100ms);
  EXPECT_EQ(sample_path(clock, now, 300ms, 100ms, 100ms), 100ms);
  EXPECT_EQ(clock.estimate_hidden_delay(), 24ms);
}

TEST(ClockOffsetTest, CountsConstantQueueThatHandshakeDidNotSee) {
  ClockOffset clock;
  clock.set_prior(10ms, {});
  Timestamp now;
  sample_path(clock, now, 1s, 5ms, 195ms);
  EXPECT_EQ(clock.estimate_hidden_delay(), 200ms);
  // A TCP proxy on a satellite link shortens the handshake too, so its evidence expires.
  sample_path(clock, now, 2s, 5ms, 195ms);
  EXPECT_EQ(clock.estimate_hidden_delay(), 24ms);
}

TEST(ClockOffsetTest, CountsQueueOfAnotherClientBrieflyIfItExplainsVaryingRoundTrip) {
  const auto estimate_delay = [](Duration duration, Duration variation, Duration reported_delay) {
    ClockOffset clock = create_clock(250ms);
    Timestamp now{100ms};
    sample_path(clock, now, duration, 5ms, 245ms + variation);
    clock.add_network_queue({ShortDuration::from_duration(10ms), ShortDuration::from_duration(reported_delay)});
    return clock.estimate_hidden_delay();
  };
  EXPECT_EQ(estimate_delay(1s, 10ms, 250ms), 240ms);
  EXPECT_EQ(estimate_delay(5s, 10ms, 250ms), 125ms);
  EXPECT_EQ(estimate_delay(1s, 10ms, 100ms), 125ms);
  EXPECT_EQ(estimate_delay(1s, 0ms, 250ms), 24ms);
}

TEST(ClockOffsetTest, IgnoresReportThatTakesLongerRouteForQueue) {
  ClockOffset clock = create_clock(10ms);
  Timestamp now{100ms};
  sample_path(clock, now, 1s, 305ms, 305ms);
  clock.add_network_queue({ShortDuration::from_duration(10ms), ShortDuration::from_duration(600ms)});
  EXPECT_EQ(clock.estimate_hidden_delay(), 125ms);
}

TEST(ClockOffsetTest, ReportsQueueButNotUnconfirmedLongerRoute) {
  ClockOffset clock = create_clock(10ms);
  Timestamp now{100ms};
  sample_path(clock, now, 100ms, 5ms, 105ms);
  EXPECT_EQ(clock.report_queue().value().base_round_trip.to_duration(), 10ms);
  EXPECT_EQ(clock.report_queue().value().queue_delay.to_duration(), 100ms);
  sample_path(clock, now, 100ms, 105ms, 105ms);
  EXPECT_FALSE(clock.report_queue());
}

TEST(ClockOffsetTest, SuspectsOverflowingQueueInNearlyConstantDelayWithLoss) {
  for (const std::uint32_t received_percent : {90U, 99U}) {
    ClockOffset clock = create_clock(100ms);
    Timestamp now{100ms};
    for (std::uint32_t count = 1; count < 60; ++count) {
      clock.set_delivery_counts({100 * count, received_percent * count});
      sample_path(clock, now, 100ms, 5ms, 95'200us);
    }
    EXPECT_EQ(clock.estimate_hidden_delay(), received_percent == 90 ? 100ms : 24ms);
  }
}

TEST(ClockOffsetTest, CountsConstantQueueAcrossShorterRoute) {
  ClockOffset clock;
  Timestamp now;
  sample_path(clock, now, 3s, 100ms, 100ms);
  sample_path(clock, now, 1s, 100ms, 160ms);
  const Duration base_delay = sample_path(clock, now, 3s, 5ms, 65ms);
  EXPECT_LE(base_delay - clock.estimate_hidden_delay(), 5ms);
}

TEST(ClockOffsetTest, CountsVaryingQueuesInBothDirections) {
  ClockOffset clock;
  Timestamp now;
  sample_path(clock, now, 3s, 20ms, 20ms);
  for (int index = 0; index < 100; ++index) {
    const Duration base_delay = sample_path(clock, now, 100ms, 120ms, 130ms + (index % 20) * 3ms);
    ASSERT_LE(base_delay - clock.estimate_hidden_delay(), 20ms);
  }
}

TEST(ClockOffsetTest, DoesNotSuspectQueueInJitterOfDistantPath) {
  std::mt19937 generator(1);
  const auto draw_delay = [&] { return 150ms + Duration{generator() % 2'000'000}; };
  ClockOffset clock;
  Timestamp now;
  while (now < Timestamp{5s}) sample_path(clock, now, 100ms, draw_delay(), draw_delay());
  EXPECT_LT(clock.estimate_hidden_delay(), 30ms);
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

/// Adds a sample for each 100 ms of 4 s while the local clock slews, and returns each error of the downstream delay.
/// The paths are functions of the true time.
std::vector<Duration> sample_slewed_path(int slew_ppm, const auto& get_route_delay, const auto& get_queue_delay) {
  Timestamp true_time;
  const auto get_slew = [&](Timestamp time) { return time.time_since_epoch() * slew_ppm / 1'000'000; };
  UnslewedClock local_clock([&] { return get_slew(true_time); });
  local_clock.record_slew(true_time);
  ClockOffset clock;
  std::vector<Duration> errors;
  for (Timestamp send_time; send_time < Timestamp{4s}; send_time += 100ms) {
    const Duration delay = get_route_delay(send_time);
    ClockOffset::Sample sample = create_sample(send_time, delay, delay + get_queue_delay(send_time), kOffset);
    true_time = sample.local_receive_time;
    local_clock.record_slew(true_time + get_slew(true_time));
    sample.local_send_time = local_clock.remove_slew(send_time + get_slew(send_time));
    sample.local_receive_time = local_clock.remove_slew(true_time + get_slew(true_time));
    clock.add_sample(sample);
    errors.push_back(
        std::chrono::abs(clock.get_unqueued_send_time(sample.local_receive_time) - (true_time + kOffset - delay)));
  }
  return errors;
}

TEST(ClockOffsetTest, FollowsSlewBehindDownstreamQueue) {
  for (const int slew_ppm : {-83'333, 83'333}) {
    const std::vector<Duration> errors = sample_slewed_path(
        slew_ppm, [](Timestamp) { return 10ms; }, [](Timestamp time) { return time < Timestamp{1s} ? 0ms : 150ms; });
    EXPECT_LT(std::ranges::max(errors), 1us) << slew_ppm;
  }
}

TEST(ClockOffsetTest, FollowsDriftBehindLastingQueue) {
  for (const int drift_ppm : {-150, 150}) {
    ClockOffset clock;
    for (Timestamp now; now < Timestamp{1h}; now += 250ms) {
      const Duration offset = kOffset + now.time_since_epoch() * drift_ppm / 1'000'000;
      clock.add_sample(create_sample(now, 10ms, now == Timestamp{} ? 10ms : 200ms, offset));
      ASSERT_LT(std::chrono::abs(clock.get_unqueued_send_time(now) - (now + offset - 10ms)), 1ms);
    }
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

TEST(ClockOffsetTest, SuspectsQueueInVaryingRoundTripButNotInConstantOne) {
  for (const Duration increment : {0ms, 1ms}) {
    ClockOffset clock;
    Timestamp now;
    for (int index = 0; index < 90; ++index) sample_path(clock, now, 100ms, 5ms, 105ms + (index % 30) * increment);
    EXPECT_EQ(create_clock(109ms, clock).estimate_hidden_delay(), increment > 0ms ? 109ms : 24ms);
  }
}

TEST(ClockOffsetTest, FollowsRouteChangeDuringSlew) {
  for (const int slew_ppm : {-83'333, 83'333}) {
    const std::vector<Duration> errors = sample_slewed_path(
        slew_ppm, [](Timestamp time) { return time < Timestamp{1s} ? 40ms : 140ms; }, [](Timestamp) { return 0ms; });
    EXPECT_LT(errors.back(), 1ms) << slew_ppm;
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
