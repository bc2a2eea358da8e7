#include "lab/link/ingest_sender.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vuora {
namespace {

LossSchedule create_ingest_losses(double loss_percent, Duration end_time = 1h) {
  const Scenario scenario{.events = {{.action = Action::set_ingest, .gateway = 0, .loss_percent = loss_percent},
                                     {.time = end_time, .action = Action::set_ingest, .gateway = 0}}};
  return {scenario, Action::set_ingest, 0, Timestamp{}};
}

/// Returns the sorted delays of 10 s of frames at 60 fps, on each of 100 connections.
std::vector<Duration> measure_frame_delays(double loss_percent, std::size_t segment_count) {
  const LossSchedule schedule = create_ingest_losses(loss_percent);
  std::vector<Duration> delays;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    IngestSender sender(schedule, Impairment(seed));
    for (Timestamp time; time < Timestamp{10s}; time += 16'667us) {
      delays.push_back(sender.send_segments(segment_count, time) - time);
    }
  }
  std::ranges::sort(delays);
  return delays;
}

// The ranges contain what Linux does; see journal/ingest-loss-model.md.
TEST(IngestSenderTest, RepairsLightLossWithoutTimeouts) {
  const std::vector<Duration> delays = measure_frame_delays(1, 1);
  EXPECT_GT(delays[delays.size() * 995 / 1'000], 5ms);
  EXPECT_LT(delays[delays.size() * 99 / 100], 40ms);
}

TEST(IngestSenderTest, StallsAtFivePercentLoss) {
  const std::vector<Duration> delays = measure_frame_delays(5, 6);
  EXPECT_LT(delays[delays.size() / 2], 10ms);
  EXPECT_GT(delays[delays.size() * 99 / 100], 100ms);
  EXPECT_LT(delays[delays.size() * 99 / 100], 1s);
}

TEST(IngestSenderTest, CannotCarryTwentyMbpsAtTenPercentLoss) {
  const std::vector<Duration> delays = measure_frame_delays(10, 30);
  EXPECT_GT(delays[delays.size() / 2], 2s);
}

TEST(IngestSenderTest, BacksOffUntilTotalLossEnds) {
  const LossSchedule schedule = create_ingest_losses(100, 1'200ms);
  IngestSender sender(schedule, Impairment(1));
  EXPECT_EQ(sender.send_segments(1, Timestamp{}), Timestamp{200ms + 400ms + 800ms});
  EXPECT_EQ(sender.send_syn(Timestamp{}), Timestamp{1s + 2s});
}

}  // namespace
}  // namespace vuora
