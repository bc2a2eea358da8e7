// Expected failures. journal/open-rate-limits.md has their causes.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "platform/text/text_file.h"
#include "support/link_estimates.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Returns a figure of the first group of a scenario that keeps every promise.
double simulate_figure(std::string_view scenario_text, const std::string& table_name, const std::string& column_name) {
  const SimulatedRun run(scenario_text);
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
  return summary.at(table_name).at(0).at(column_name).get<double>();
}

TEST(KnownLimitsTest, KnownBugDownloadInDeepBufferFreezesPicture) {
  const double freeze_ms = simulate_figure(R"(
    duration_s = 20
    [[groups]]
    name = "agents"
    session_count = 1
    trace = "traces/call_center.csv"
    link = { capacity_mbps = 20, delay_ms = 20, queue_ms = 300, cross_traffic_flows = 1 })",
                                           "picture", "worst_freeze_ms");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(freeze_ms, 2'000), "freeze_ms");
}

TEST(KnownLimitsTest, KnownBugOverflowsOfADownloadFreezePicture) {
  const double freeze_ms = simulate_figure(R"(
    duration_s = 15
    events = [{ at_s = 4, action = "set_link", group = "agents", cross_traffic_flows = 1 }]
    [[groups]]
    name = "agents"
    session_count = 2
    trace = "traces/call_center.csv"
    link = { capacity_mbps = 50, delay_ms = 10, queue_ms = 150 })",
                                           "picture", "worst_freeze_ms");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(freeze_ms, 250), "freeze_ms");
}

TEST(KnownLimitsTest, KnownBugSleepingRadioGetsUnderTwoThirdsOfItsRate) {
  const double shown_mbps = simulate_figure(R"(
    duration_s = 20
    warmup_s = 10
    [[groups]]
    name = "designers"
    session_count = 1
    trace = "traces/designer.csv"
    link = { capacity_mbps = 100, hold_ms = 90, hold_interval_ms = 102 })",
                                            "picture", "shown_mbps");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(shown_mbps, 7.3), "shown_mbps");
}

TEST(KnownLimitsTest, KnownBugJitterHidesCapacityFromLightFlow) {
  const SimulatedRun run(R"(
    duration_s = 8
    [[groups]]
    name = "agents"
    session_count = 1
    trace = "traces/call_center.csv"
    link = { capacity_mbps = 200, delay_ms = 10, jitter_ms = 10 })");
  const float estimate_mbps = read_final_estimates_mbps(run).at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(estimate_mbps, 100), "estimate_mbps");
}

TEST(KnownLimitsTest, KnownBugSomeEstimatesStayLowAfterDipThroughJitter) {
  const SimulatedRun run(R"(
    duration_s = 13
    events = [{ at_s = 3, action = "set_link", group = "users", capacity_mbps = 2 },
              { at_s = 6, action = "set_link", group = "users", capacity_mbps = 50 }]
    [[groups]]
    name = "users"
    session_count = 12
    trace = "traces/video.csv"
    link = { capacity_mbps = 50, delay_ms = 10, jitter_ms = 10 })");
  const std::vector<float> estimates_mbps = read_final_estimates_mbps(run);
  ASSERT_THAT(estimates_mbps, testing::SizeIs(12));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(std::ranges::min(estimates_mbps), 20), "estimates_mbps");
}

/// About one seed in three breaks `fair_share` or `session_start`.
TEST(KnownLimitsTest, KnownBugRepeatedLargeKeyframesBreakPromises) {
  std::vector<std::string> failures;
  for (int seed = 1; seed <= 32 && failures.empty(); ++seed) {
    const SimulatedRun run("seed = " + std::to_string(seed) + R"(
    duration_s = 4
    cluster = { uplink_mbps = 96 }
    [[groups]]
    name = "adaptive"
    session_count = 8
    trace = "traces/video.csv"
    [[groups]]
    name = "storm"
    session_count = 4
    trace = "traces/window_drag.csv"
    adaptive = false)");
    failures = run.get_failures();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(failures, testing::IsEmpty()), ": broken");
}

TEST(KnownLimitsTest, KnownBugRerouteIntoAStormBreaksFairShare) {
  const std::string scenario_text = boost::replace_all_copy(read_text_file("scenarios/demo.toml"), "../data/", "");
  const SimulatedRun run("seed = 12018\n" + scenario_text);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(run.get_failures(), testing::IsEmpty()), "fair_share: broken");
}

/// Without `gateway_core_count`, on an uplink of the 1 Gbps that this gateway sends, the shares hold.
TEST(KnownLimitsTest, KnownBugCpuShortageBreaksFairShare) {
  const std::string scenario = R"(
    duration_s = 2
    warmup_s = 0.5
    cluster = { gateway_core_count = 1, thread_count = 16 }
    [[groups]]
    name = "designers"
    session_count = 12
    weight = 2
    trace = "traces/designer.csv"
    size_scale = 60
    link = { capacity_mbps = 2000 }
    [[groups]]
    name = "storm"
    session_count = 12
    trace = "traces/window_drag.csv"
    size_scale = 60
    adaptive = false
    link = { capacity_mbps = 2000 })";
  std::vector<std::string> failures;
  for (int seed = 1; seed <= 32 && failures.empty(); ++seed)
    failures = SimulatedRun("seed = " + std::to_string(seed) + scenario).get_failures();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(failures, testing::IsEmpty()), "fair_share: broken");
}

/// All log in before the gateway has measured their cost. journal/cpu-shortage.md counts the messages that remain.
TEST(KnownLimitsTest, KnownBugQuarterOfTheCpuTimeFreezesLightSessions) {
  const SimulatedRun run(R"(
    duration_s = 4
    warmup_s = 3
    cluster = { gateway_core_count = 1, uplink_mbps = 10000 }
    groups = [
      { name = "light", session_count = 400, trace = "traces/call_center.csv", cursor_hz = 60 },
      { name = "video", session_count = 400, trace = "traces/video.csv" },
      { name = "storm", session_count = 200, trace = "traces/window_drag.csv", adaptive = false, cursor_hz = 60 }])");
  EXPECT_THAT(run.get_failures(), testing::Contains(testing::HasSubstr("fair_share: broken")));
  const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
  const double frame_rate = summary.at("picture").at(0).at("shown_fps");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(frame_rate, 14), "frame_rate");
}

TEST(KnownLimitsTest, KnownBugSessionsOfSharedLinkGetUnequalRates) {
  const double jain_index = simulate_figure(R"(
    duration_s = 10
    warmup_s = 5
    [[groups]]
    name = "office"
    session_count = 8
    trace = "traces/video.csv"
    ramp_s = 2
    link = { capacity_mbps = 48, delay_ms = 15, sessions_per_link = 8 })",
                                            "traffic", "jain_index");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(jain_index, 0.95), "jain_index");
}

TEST(KnownLimitsTest, KnownBugBurstsOfLossDelayLightFlowsByARoundTrip) {
  const double p99_ms = simulate_figure(R"(
    duration_s = 15
    [[groups]]
    name = "agents"
    session_count = 3
    trace = "traces/call_center.csv"
    link = { delay_ms = 25, loss_percent = 2, loss_burst_length = 2 })",
                                        "frame_delay", "p99_ms");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(p99_ms, 10), "p99_ms");
}

TEST(KnownLimitsTest, KnownBugLargeFixedKeyframeCannotResumeAtSmallShare) {
  const SimulatedRun run(R"(
    duration_s = 6
    cluster = { gateway_count = 2, uplink_mbps = 20 }
    events = [{ at_s = 3, action = "kill_gateway", gateway = 0 }]
    [[groups]]
    name = "users"
    session_count = 4
    trace = "traces/video.csv"
    adaptive = false
    keyframe_bytes = 300000)");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(run.get_failures(), testing::IsEmpty()), "resume_time: broken");
}

TEST(KnownLimitsTest, KnownBugKeyframeOf20KilobytesNeverCrossesSlowLink) {
  const SimulatedRun run(R"(
    duration_s = 10
    [[groups]]
    name = "agents"
    session_count = 1
    trace = "traces/call_center.csv"
    size_scale = 0.3
    adaptive = false
    keyframe_bytes = 20000
    link = { capacity_mbps = 0.6 })");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(run.get_failures(), testing::IsEmpty()), "keyframe_size: broken");
}

}  // namespace
}  // namespace vuora
