#include <gtest/gtest.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

double get_estimate_mbps(const TestPath& path) { return path.sender.get_status().estimate.capacity.to_mbps(); }

TEST(RateTest, MeasuresLinkWithinFewRoundTrips) {
  constexpr WireBytes kProbeLimit{60'000};
  for (const double mbps : {2, 4, 30, 100, 300}) {
    TestPath path({.capacity = WireRate::from_mbps(mbps)});
    path.advance_time(50ms);
    path.activate_path();
    path.advance_time(130ms);
    EXPECT_NEAR(get_estimate_mbps(path), mbps, mbps * 0.1);
    EXPECT_LT(path.counters.probes.wire_bytes, kProbeLimit) << mbps;
  }
}

TEST(RateTest, CorrectsWrongCarriedEstimateOfLightFlow) {
  for (const double carried_mbps : {-1.0, 0.001, 5.0, 500.0, 1e12}) {
    TestPath path({.capacity = WireRate::from_mbps(20)});
    path.advance_time(50ms);
    path.activate_path({WireRate::from_mbps(carried_mbps), 65'535, 4'000'000'000});
    path.stream_frames(4'000, 2s);
    EXPECT_NEAR(get_estimate_mbps(path), 20, 2) << carried_mbps;
    EXPECT_EQ(path.sender.get_status().estimate.max_datagram_size, kMaxDatagramSize);
  }
}

TEST(RateTest, QuietFlowFindsEarlierCapacityAgain) {
  TestPath path({.capacity = WireRate::from_mbps(40), .jitter = 500us});
  path.connect_path();
  path.conditions.capacity = WireRate::from_mbps(8);
  path.stream_frames(1'000, 8s);
  ASSERT_LT(get_estimate_mbps(path), 9);
  path.conditions.capacity = WireRate::from_mbps(40);
  path.stream_frames(1'000, 700ms);
  EXPECT_GT(get_estimate_mbps(path), 30);
  path.stream_frames(1'000, 8300ms);
  EXPECT_GT(get_estimate_mbps(path), 20);
  EXPECT_LT(path.counters.probes.wire_bytes, WireBytes{340'000});
}

TEST(RateTest, HostThatStaysLateKeepsPacingRate) {
  TestPath path({.capacity = WireRate::from_mbps(100)});
  path.connect_path();
  path.conditions.get_extra_delay = [](const WireDatagram& datagram) {
    return 60ms - datagram.due_time.time_since_epoch() % 30ms;
  };
  path.stream_frames(3'000, 8s);
  for (const FrameTransfer& transfer : path.transfers) ASSERT_GT(transfer.pacing_rate.to_mbps(), 80);
}

TEST(RateTest, SendsLargeFrameQuicklyAfterQuietPeriod) {
  TestPath path;
  path.connect_path();
  path.stream_frames(1'000, 30s);
  const FrameIndex index = path.send_frame(90'000);
  path.advance_time(100ms);
  EXPECT_LT(path.frame_delays.at(index), 20ms);
}

TEST(RateTest, EstimateDoesNotDriftDuringQuietPeriod) {
  TestPath path({.capacity = WireRate::from_mbps(5)});
  path.connect_path();
  path.stream_frames(1'000, 30s);
  EXPECT_NEAR(get_estimate_mbps(path), 5, 0.25);
}

TEST(RateTest, FollowsCapacitySteps) {
  TestPath path({.capacity = WireRate::from_mbps(40)});
  path.connect_path();
  for (const double mbps : {8, 40, 20}) {
    path.conditions.capacity = WireRate::from_mbps(mbps);
    path.stream_frames(12'000, 250ms);
    EXPECT_NEAR(get_estimate_mbps(path), mbps, mbps * 0.08);
  }
}

TEST(RateTest, DelaySpikeDoesNotLowerEstimate) {
  TestPath path;
  path.connect_path();
  for (int spike_index = 0; spike_index < 10; ++spike_index) {
    const Timestamp start_time = path.now + spike_index * 1ms;
    path.conditions.get_extra_delay = [=](const WireDatagram& datagram) {
      return datagram.send_time < start_time ? 0ns : std::max(start_time + 40ms - datagram.send_time, 0ns);
    };
    path.stream_frames(60'000, 200ms);
  }
  for (const FrameTransfer& transfer : path.transfers) ASSERT_NEAR(transfer.capacity_estimate.to_mbps(), 50, 4);
}

TEST(RateTest, OverloadedHostDoesNotLookLikeSlowLink) {
  for (int seed = 0; seed < 100; ++seed) {
    TestPath path({.capacity = WireRate::from_mbps(100)});
    const Duration max_pause = 5ms + seed * 1ms;
    path.conditions.get_extra_delay = [=, random = std::mt19937_64(seed),
                                       resume_time = path.now](const WireDatagram& datagram) mutable {
      while (resume_time < datagram.due_time) resume_time += Duration{random() % max_pause.count()};
      return resume_time - datagram.due_time;
    };
    path.connect_path();
    path.stream_frames(3'000, 2s);
    path.conditions.get_extra_delay = nullptr;
    path.stream_frames(3'000, 4s);
    const double pacing_mbps = std::ranges::min(path.transfers, {}, &FrameTransfer::pacing_rate).pacing_rate.to_mbps();
    EXPECT_GT(pacing_mbps, 20) << seed;
    EXPECT_NEAR(get_estimate_mbps(path), 90, 20) << seed;
  }
}

TEST(RateTest, LateProbesLeaveInitialCapacity) {
  TestPath path({.capacity = WireRate::from_mbps(500)});
  // Each probe train arrives at once, but too late to prove much capacity.
  path.conditions.get_extra_delay = [](const WireDatagram& datagram) {
    return datagram.bytes.size() < 500 ? 0ns : 6ms - (datagram.due_time - datagram.send_time) % 1ms;
  };
  path.connect_path();
  path.stream_frames(300, 500ms);
  EXPECT_GE(get_estimate_mbps(path), 29.9);
}

TEST(RateTest, FirstKeyframeCorrectsCarriedEstimate) {
  for (const double mbps : {5, 100}) {
    TestPath path({.capacity = WireRate::from_mbps(mbps)});
    path.advance_time(2s);
    path.activate_path({.capacity = WireRate::from_mbps(100), .max_datagram_size = kMaxDatagramSize});
    path.send_frame(40'000);
    path.advance_time(300ms);
    EXPECT_NEAR(get_estimate_mbps(path), mbps, 0.1 * mbps);
  }
}

TEST(RateTest, StaticScreenSendsNoPadding) {
  TestPath path({.max_datagram_size = 1'252});
  path.connect_path();
  path.stream_frames(10'000, 1s);
  path.advance_time(1s);
  const Traffic probes = path.counters.probes;
  path.client_datagram_count = 0;
  path.advance_time(60s);
  EXPECT_EQ(path.counters.probes, probes);
  EXPECT_EQ(path.client_datagram_count, 600);  // The test's own heartbeats.
}

TEST(RateTest, BulkMessagesFillWhatFramesLeave) {
  TestPath path({.capacity = WireRate::from_mbps(20)});
  path.connect_path();
  for (int step = 0; step < 600; ++step) {
    while (path.sender.queue_bulk_message(ByteVector(1'150))) {
    }
    if (step % 4 == 0) path.send_frame(10'000);
    path.advance_time(5ms);
  }
  EXPECT_GT(path.counters.channels.value.wire_bytes, WireRate::from_mbps(14.5) * 3s);
  EXPECT_GT(path.sender.get_status().sustainable_rate.to_mbps(), 18);
  for (const auto& [index, delay] : path.frame_delays) ASSERT_LT(delay, 9ms);
  const TransportCounters& counters = path.counters;
  EXPECT_EQ(counters.video.value + counters.messages.value + counters.channels.value + counters.probes, counters.sent);
}

TEST(RateTest, OverflowOfDeepBufferKeepsPacingGain) {
  for (const double mbps : {8, 12, 16, 24}) {
    TestPath path({.queue_limit = 50ms});
    path.connect_path();
    path.conditions.capacity = WireRate::from_mbps(mbps);
    path.stream_frames(100'000, 500ms);
    ASSERT_GT(path.dropped.datagram_count, 0);
    path.stream_frames(3'000, 2s);
    EXPECT_GT(path.sender.get_status().pacing_rate.to_mbps(), 1.1 * get_estimate_mbps(path)) << mbps;
  }
}

TEST(RateTest, ShrinksBurstsForShallowBuffer) {
  TestPath path({.capacity = WireRate::from_mbps(100), .queue_limit = 2ms});
  path.connect_path();
  path.stream_frames(80'000, 1s);
  const Traffic sent_before = path.counters.sent;
  path.dropped = {};
  path.stream_frames(80'000, 5s);
  EXPECT_LT(path.dropped.datagram_count, (path.counters.sent - sent_before).datagram_count / 200);
}

TEST(RateTest, MessageDoesNotWaitForBulkTraffic) {
  TestPath path({.capacity = WireRate::from_mbps(10)});
  path.connect_path();
  path.send_frame(200'000);
  for (int message_index = 0; message_index < 100; ++message_index) {
    path.advance_time(1100us);
    ASSERT_TRUE(path.sender.queue_message(ByteVector(40)));
    ASSERT_LE(path.sender.get_demand(WireBytes{kMaxBurstSize}).urgent_time, path.now);
  }
}

TEST(RateTest, StopsAtInFlightLimitWithoutFeedback) {
  TestPath path({.capacity = WireRate::from_mbps(20)});
  path.connect_path();
  path.conditions.loss_rate = 1;
  path.stream_frames(30'000, 900ms);
  EXPECT_LT(path.dropped.wire_bytes, path.conditions.capacity * 150ms);
  EXPECT_LT(path.sender.get_status().sustainable_rate.to_mbps(), 6);
}

/// Returns the most by which the traffic in any interval `t` exceeds `rate × t`.
WireBytes find_largest_excess(std::span<const WireDatagram> datagrams, WireRate rate) {
  WireBytes excess;
  WireBytes largest_excess;
  Timestamp previous_time = datagrams.front().send_time;
  for (const WireDatagram& datagram : datagrams) {
    const Duration interval = datagram.send_time - std::exchange(previous_time, datagram.send_time);
    const WireBytes rounding{interval > 0ns ? 1 : 0};
    excess = std::max(excess - rate * interval - rounding, WireBytes{}) + datagram.get_wire_size();
    largest_excess = std::max(largest_excess, excess);
  }
  return largest_excess;
}

class RandomLinkTest : public testing::TestWithParam<int> {
 protected:
  static PathConditions draw_conditions() {
    std::mt19937_64 random(GetParam());
    const auto draw_value = [&](auto... values) { return std::array{values...}[random() % sizeof...(values)]; };
    return {.capacity = WireRate::from_mbps(draw_value(2, 4, 7, 12, 25, 60)),
            .delay = draw_value(2ms, 10ms, 25ms, 45ms),
            .jitter = draw_value(0us, 300us, 2'000us, 5'000us),
            .queue_limit = draw_value(20ms, 100ms, 1'000ms),
            .loss_rate = draw_value(0.0, 0.005, 0.03)};
  }
};

TEST_P(RandomLinkTest, BackloggedFlowFillsLinkWithinPacingLimits) {
  TestPath path(draw_conditions(), {}, GetParam());
  const WireRate capacity = path.conditions.capacity;
  const std::size_t frame_size = (capacity * 20ms).count;
  path.connect_path();
  path.stream_frames(frame_size, 2500ms);
  for (int window_index = 0; window_index < 3; ++window_index) {
    path.sent_datagrams.clear();
    const Traffic sent_before = path.counters.sent;
    path.stream_frames(frame_size, 1s);
    EXPECT_NEAR((path.counters.sent - sent_before).wire_bytes / Duration{1s} / capacity, 1, 0.1);
    EXPECT_LE(find_largest_excess(path.sent_datagrams, capacity * 1.25), capacity * 1.25 * 5ms + WireBytes{1'538});
  }
}

TEST_P(RandomLinkTest, UnresponsiveFlowFillsLinkAfterRouteLengthens) {
  TestPath path(draw_conditions(), {}, GetParam());
  const WireRate capacity = path.conditions.capacity = std::min(path.conditions.capacity, WireRate::from_mbps(12));
  const std::size_t frame_size = (capacity * 20ms).count;
  path.sender.set_unresponsive(true);
  path.connect_path();
  path.stream_frames(frame_size, 2s);
  path.conditions.delay += 25ms;
  // This outlasts the window of the base delay, which the flow's own queue must not raise.
  for (int window_index = 0; window_index < 12; ++window_index) {
    const Traffic sent_before = path.counters.sent;
    path.stream_frames(frame_size, 1s);
    EXPECT_NEAR((path.counters.sent - sent_before).wire_bytes / Duration{1s} / capacity, 1, 0.1) << window_index;
  }
}

TEST_P(RandomLinkTest, LightFlowPacesNearCapacity) {
  TestPath path(draw_conditions(), {}, GetParam());
  path.connect_path();
  path.stream_frames(1'000, 2500ms);
  path.transfers.clear();
  for (const std::size_t frame_size : {1'000, 2'000, 3'000}) path.stream_frames(frame_size, 5s);
  for (const FrameTransfer& transfer : path.transfers) {
    ASSERT_LE(transfer.pacing_rate / path.conditions.capacity, 1.25)
        << "estimate " << transfer.capacity_estimate.to_mbps() << " of " << path.conditions.capacity.to_mbps()
        << " Mbps, jitter " << to_milliseconds(path.conditions.jitter) << " ms, at "
        << to_seconds(transfer.enqueue_time - path.sent_datagrams.front().send_time) << " s";
    ASSERT_GE(transfer.pacing_rate / path.conditions.capacity, path.conditions.jitter < 1ms ? 0.85 : 0.5);
    // Jitter hides some capacity from short trains. That may cost a frame about as much as the jitter does.
    constexpr WireBytes kFrameSize{20'000};
    ASSERT_LE(kFrameSize / transfer.pacing_rate,
              kFrameSize / (path.conditions.capacity * 0.85) + 2 * path.conditions.jitter);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLinkTest, testing::Range(0, 60));

}  // namespace
}  // namespace vuora
