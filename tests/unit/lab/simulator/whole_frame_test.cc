// Keyframes that need about their whole deadline at the fair share. benchmarks/storms.py has the cases at full size.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Returns summary.json of a run that must keep every promise.
nlohmann::json simulate_summary(const std::string& scenario) {
  const SimulatedRun run(scenario);
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
}

/// Twelve sessions send five keyframes a second, each of which needs 250 ms at their share of 10.4 Mbps.
/// The uplink is not full before the storm, which would add the open fault of journal/whole-frames.md.
nlohmann::json simulate_large_keyframes(bool is_adaptive, std::string_view other_events = "") {
  return simulate_summary(fmt::format(R"(
    duration_s = 6
    cluster.uplink_mbps = 130
    events = [
      {{at_s = 2, action = "force_keyframe", group = "storm", size_bytes = 300000, repeat_every_s = 0.2, repeat_count = 20}},
      {}
    ]
    groups = [{{name = "storm", session_count = 12, trace = "traces/office.csv", adaptive = {}}}])",
                                      other_events, is_adaptive));
}

/// Two call-center sessions get `keyframe_count` keyframes during a storm that leaves a share of about 16 Mbps.
nlohmann::json simulate_light_keyframes(int keyframe_count) {
  return simulate_summary(fmt::format(R"(
    duration_s = 7
    cluster.uplink_mbps = 170
    events = [
      {{at_s = 2, action = "force_keyframe", group = "storm", size_bytes = 300000, repeat_every_s = 0.08, repeat_count = 62}},
      {{at_s = 4, action = "force_keyframe", group = "agents", size_bytes = 300000, repeat_every_s = 0.08, repeat_count = {}}},
    ]
    groups = [
      {{name = "agents", session_count = 2, trace = "traces/call_center.csv", adaptive = false}},
      {{name = "storm", session_count = 10, trace = "traces/window_drag.csv", adaptive = false}},
    ])",
                                      keyframe_count));
}

TEST(WholeFrameTest, ShowsMostBytesOfKeyframesThatExceedTheShare) {
  for (const bool is_adaptive : {false, true}) {
    const nlohmann::json summary = simulate_large_keyframes(is_adaptive);
    EXPECT_GE(summary["traffic"][0]["shown_per_wire"].get<double>(), 0.75) << is_adaptive;
    EXPECT_LT(summary["picture"][0]["worst_freeze_ms"].get<double>(), 1'000) << is_adaptive;
  }
}

TEST(WholeFrameTest, KeepsSharesThroughStallWhileFramesBorrow) {
  const nlohmann::json summary =
      simulate_large_keyframes(false, R"({at_s = 4.1, action = "pause_gateway", gateway = 0, duration_s = 0.04})");
  EXPECT_GE(summary["traffic"][0]["shown_per_wire"].get<double>(), 0.7);
}

TEST(WholeFrameTest, LightFlowRepaysItsKeyframeInWindowsThatBeginBeforeTheStorm) {
  for (int seed = 1; seed <= 4; ++seed) {
    simulate_summary(fmt::format(R"(
      seed = {}
      duration_s = 3.5
      cluster = {{uplink_mbps = 110, thread_count = 3}}
      accounts = [{{name = "storm", max_mbps = 60}}]
      events = [
        {{at_s = 2, action = "force_keyframe", group = "storm", size_bytes = 150000, repeat_every_s = 0.08, repeat_count = 18}},
      ]
      [[groups]]
      name = "designer"
      session_count = 1
      trace = "traces/designer.csv"
      [[groups]]
      name = "storm"
      session_count = 8
      trace = "traces/office.csv"
      adaptive = false
      keyframe_bytes = 100000)",
                                 seed));
  }
}

TEST(WholeFrameTest, LightFlowSendsOneKeyframeAtTheRateOfItsLink) {
  // The keyframe takes 26 ms on the link, and 160 ms at the share.
  EXPECT_LT(simulate_light_keyframes(1)["frame_delay"][0]["p999_ms"].get<double>(), 70);
}

TEST(WholeFrameTest, LightFlowThatStartsStormRepaysItsKeyframe) {
  EXPECT_LT(simulate_light_keyframes(37)["figures"]["max_share_error_percent"].get<double>(), 10);
}

TEST(WholeFrameTest, ReplacesKeyframesOfOneTickThatCannotAllFinish) {
  const nlohmann::json summary = simulate_summary(R"(
    duration_s = 5
    cluster.uplink_mbps = 200
    events = [{at_s = 3.5, action = "force_keyframe", group = "agents", size_bytes = 300000}]
    groups = [{name = "agents", session_count = 20, trace = "traces/call_center.csv", aligned = true}])");
  EXPECT_LT(summary["picture"][0]["worst_freeze_ms"].get<double>(), 400);
}

}  // namespace
}  // namespace vuora
