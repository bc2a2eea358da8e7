#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Three storming sessions get about 20 Mbps each, beside ten video sessions that stay under their share.
SimulatedRun simulate_storm(int keyframe_bytes, std::string_view other_tables) {
  return SimulatedRun(fmt::format(R"(
    duration_s = 4
    warmup_s = 1
    cluster = {{ uplink_mbps = 180 }}
    [[groups]]
    name = "video"
    session_count = 10
    trace = "traces/video.csv"
    [[groups]]
    name = "storm"
    session_count = 3
    trace = "traces/window_drag.csv"
    adaptive = false
    keyframe_bytes = 100000
    [[events]]
    at_s = 1
    action = "force_keyframe"
    group = "storm"
    size_bytes = {}
    repeat_every_s = 0.08
    repeat_count = 37
    {})",
                                  keyframe_bytes, other_tables));
}

TEST(OverloadTest, SplitsDebtOfStallAmongAllFlows) {
  const SimulatedRun run = simulate_storm(300'000, R"([[events]]
    at_s = 2.6
    action = "pause_gateway"
    gateway = 0
    duration_s = 0.04)");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(OverloadTest, KeepsSharesWhenSessionsArriveDuringDebtSplit) {
  const SimulatedRun run(R"(
    seed = 76
    duration_s = 13
    cluster = { gateway_count = 3, uplink_mbps = 50 }
    events = [
      { at_s = 3, action = "kill_gateway", gateway = 0 },
      { at_s = 4, action = "start_gateway", gateway = 0 },
      { at_s = 6, action = "pause_gateway", gateway = 1, duration_s = 2.5 },
      { at_s = 10, action = "partition", gateway = 2, side = "all", direction = "in", duration_s = 2.5 },
      { at_s = 10, action = "pause_gateway", gateway = 0, duration_s = 0.04 },
    ]
    [[groups]]
    name = "lossy"
    session_count = 9
    trace = "traces/office.csv"
    cursor_hz = 30
    link = { capacity_mbps = 12, loss_percent = 2, reorder_percent = 1, duplicate_percent = 1 }
    [[groups]]
    name = "renderers"
    session_count = 6
    trace = "traces/video.csv"
    size_scale = 2.5
    adaptive = false
    keyframe_bytes = 60000)");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(OverloadTest, KeepsShareOfFlowWhoseKeyframeExceedsIt) {
  const SimulatedRun run(R"(
    duration_s = 4
    warmup_s = 1
    cluster = { uplink_mbps = 25 }
    groups = [
      { name = "a", session_count = 2, trace = "traces/video.csv", adaptive = false, keyframe_bytes = 300000 },
      { name = "b", session_count = 2, trace = "traces/video.csv", adaptive = false, keyframe_bytes = 30000, start_s = 1 },
    ])");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(OverloadTest, KeepsShareOfFlowWhoseKeyframeExceedsItOnJitteryLink) {
  const SimulatedRun run(R"(
    duration_s = 5
    cluster = { uplink_mbps = 30 }
    groups = [
      { name = "a", session_count = 2, trace = "traces/video.csv", adaptive = false, link = { jitter_ms = 8 } },
      { name = "b", session_count = 4, trace = "traces/video.csv", adaptive = false, keyframe_bytes = 30000, start_s = 1 },
    ])");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

// Downloads in a 10 ms queue lower the estimate without a visible queue of their own.
TEST(OverloadTest, KeyframeIsNotCalledTooLargeBesideDownloadsInShortQueue) {
  const SimulatedRun run(R"(
    seed = 302
    duration_s = 8
    [[groups]]
    name = "a"
    session_count = 1
    trace = "traces/video.csv"
    adaptive = false
    keyframe_bytes = 300000
    link = { capacity_mbps = 80, delay_ms = 10, queue_ms = 10, cross_traffic_flows = 3 })");
  EXPECT_THAT(run.get_report(), testing::Not(testing::HasSubstr("had the capacity")));
}

TEST(OverloadTest, KeepsShareAndNamesCauseWhenKeyframeExceedsLinkToo) {
  const SimulatedRun run(R"(
    duration_s = 5
    cluster = { uplink_mbps = 20 }
    groups = [
      { name = "a", session_count = 1, trace = "traces/video.csv", adaptive = false, link = { capacity_mbps = 8 } },
      { name = "b", session_count = 3, trace = "traces/video.csv", adaptive = false, keyframe_bytes = 30000 },
    ])");
  EXPECT_THAT(run.get_failures(), testing::ElementsAre(testing::HasSubstr("keyframe_size: broken"),
                                                       testing::HasSubstr("session_start: broken"),
                                                       testing::HasSubstr("picture_age: broken")));
  EXPECT_GE(std::ranges::count(run.read_rows<OutcomeRow>(), LossReason::keyframe_too_large, &OutcomeRow::reason), 4);
}

TEST(OverloadTest, FillsLinkThatIsSlightlySlowerThanTheShare) {
  const SimulatedRun run = simulate_storm(200'000, R"([[groups]]
    name = "slow"
    session_count = 1
    trace = "traces/video.csv"
    size_scale = 2
    adaptive = false
    keyframe_bytes = 60000
    link = { capacity_mbps = 13 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

}  // namespace
}  // namespace vuora
