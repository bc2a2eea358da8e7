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
