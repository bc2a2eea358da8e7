#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Ten light, two adaptive and six greedy sessions fill an uplink of 100 Mbps. Delays are measured from 4 s on.
SimulatedRun simulate_full_uplink(int duration_s, std::string_view events, std::string_view other_text = "",
                                  int uplink_queue_ms = 20, int seed = 1) {
  return SimulatedRun(fmt::format(R"(
    seed = {}
    duration_s = {}
    warmup_s = 4
    cluster = {{ uplink_mbps = 100, uplink_queue_ms = {} }}
    events = [{}]
    [[groups]]
    name = "light"
    session_count = 10
    trace = "traces/idle.csv"
    [[groups]]
    name = "video"
    session_count = 2
    trace = "traces/video.csv"
    [[groups]]
    name = "greedy"
    session_count = 6
    trace = "traces/video.csv"
    size_scale = 2
    adaptive = false
    keyframe_bytes = 40000
    {})",
                                  seed, duration_s, uplink_queue_ms, events, other_text));
}

std::vector<double> read_pacing_mbps(const SimulatedRun& run, Duration begin, Duration end) {
  std::vector<double> rates;
  for (const UplinkRow& row : run.read_rows<UplinkRow>()) {
    if (row.time >= begin && row.time < end) rates.push_back(row.status.pacing_rate.to_mbps());
  }
  return rates;
}

auto match_rates_between(double low, double high) {
  return testing::AllOf(testing::Not(testing::IsEmpty()),
                        testing::Each(testing::AllOf(testing::Ge(low), testing::Le(high))));
}

nlohmann::json read_pacing_summary(const SimulatedRun& run) {
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
}

SimulatedRun simulate_halved_uplink(int seed) {
  return simulate_full_uplink(14, R"(
    { at_s = 2, action = "set_uplink", gateway = 0, capacity_mbps = 50 },
    { at_s = 8, action = "set_uplink", gateway = 0, capacity_mbps = 100 })",
                              "", 20, seed);
}

double read_light_p99_ms(const SimulatedRun& run) {
  return read_pacing_summary(run)["frame_delay"][0]["p99_ms"].get<double>();
}

TEST(PacingRateTest, FollowsUplinkThatHalvesAndRecovers) {
  const SimulatedRun run = simulate_halved_uplink(1);
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_THAT(read_pacing_mbps(run, 4s, 8s), match_rates_between(45, 53));
  EXPECT_THAT(read_pacing_mbps(run, 13s, 14s), match_rates_between(96, 96));
}

/// Each rise of the pacing rate forms a queue, so only about one seed in four meets the limit.
TEST(PacingRateTest, KnownBugHalvedUplinkDelaysLightFlowsInMostSeeds) {
  std::vector<double> delays_ms;
  for (int seed = 1; seed <= 5; ++seed) delays_ms.push_back(read_light_p99_ms(simulate_halved_uplink(seed)));
  std::ranges::sort(delays_ms);
  RecordProperty("delays_ms", testing::PrintToString(delays_ms));
  EXPECT_LE(delays_ms[2], 8);
  EXPECT_LE(delays_ms.back(), 36);  // The worst of 64 seeds in release 0.3.0.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delays_ms.back(), 5), "delays_ms");
}

TEST(PacingRateTest, KnownBugProbesOfFallenUplinkDelayLightFlows) {
  const SimulatedRun run =
      simulate_full_uplink(8, R"({ at_s = 2, action = "set_uplink", gateway = 0, capacity_mbps = 40 })");
  const auto p99_ms = read_pacing_summary(run)["frame_delay"][0]["p99_ms"].get<double>();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, 5), "p99_ms");
}

TEST(PacingRateTest, FollowsUplinkThatDropsWithoutQueueing) {
  const SimulatedRun run =
      simulate_full_uplink(8, R"({ at_s = 2, action = "set_uplink", gateway = 0, capacity_mbps = 50 })", "", 1);
  EXPECT_THAT(read_pacing_mbps(run, 4s, 8s), match_rates_between(44, 56));
}

TEST(PacingRateTest, RandomUplinkLossIsNoCapacity) {
  const SimulatedRun run = simulate_full_uplink(
      7, R"({ at_s = 2, action = "set_uplink", gateway = 0, capacity_mbps = 100, loss_percent = 8 })");
  EXPECT_THAT(read_pacing_mbps(run, 4s, 7s), match_rates_between(96, 96));
}

TEST(PacingRateTest, BadOfficeLinkNeverLowersIt) {
  const SimulatedRun run = simulate_full_uplink(
      6, R"({ at_s = 2, action = "set_link", group = "office", capacity_mbps = 10, loss_percent = 10 })", R"(
    [[groups]]
    name = "office"
    session_count = 60
    trace = "traces/idle.csv"
    link = { sessions_per_link = 60 })");
  EXPECT_THAT(read_pacing_mbps(run, 0s, 6s), match_rates_between(96, 96));
}

/// Of five workers on two cores, three run at a third of a core's speed and two at half.
TEST(PacingRateTest, CpuShortageKeepsWeightsAndLightDelay) {
  const SimulatedRun run(R"(
    duration_s = 5
    warmup_s = 2
    cluster = { gateway_core_count = 2, thread_count = 5 }
    [[groups]]
    name = "light"
    session_count = 30
    trace = "traces/call_center.csv"
    [[groups]]
    name = "single"
    session_count = 40
    trace = "traces/video.csv"
    size_scale = 12
    adaptive = false
    link = { capacity_mbps = 1000 }
    [[groups]]
    name = "double"
    session_count = 20
    weight = 2
    trace = "traces/video.csv"
    size_scale = 24
    adaptive = false
    keyframe_bytes = 600000
    link = { capacity_mbps = 1000 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_THAT(read_pacing_mbps(run, 2s, 5s), match_rates_between(2'000, 9'000));
  EXPECT_LE(read_pacing_summary(run)["frame_delay"][0]["p99_ms"].get<double>(), 5);
}

}  // namespace
}  // namespace vuora
