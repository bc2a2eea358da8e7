#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/simulated_run.h"

namespace vuora {
namespace {

nlohmann::json read_shortage_summary(const SimulatedRun& run) {
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
}

/// These sessions need about two cores, and then show 10.1 Mbps of video each.
TEST(CpuShortageTest, HalfOfTheCpuTimeLowersOnlyHeavyFrameRates) {
  const SimulatedRun run(R"(
    duration_s = 4
    warmup_s = 3
    cluster = { gateway_core_count = 1 }
    [[groups]]
    name = "light"
    session_count = 100
    trace = "traces/call_center.csv"
    cursor_hz = 60
    [[groups]]
    name = "video"
    session_count = 380
    trace = "traces/video.csv")");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const nlohmann::json summary = read_shortage_summary(run);
  EXPECT_GE(summary["picture"][0]["shown_fps"].get<double>(), 59.9);
  EXPECT_LE(summary["frame_delay"][0]["p99_ms"].get<double>(), 5);
  EXPECT_GE(summary["picture"][1]["shown_mbps"].get<double>(), 0.4 * 10.1);
  EXPECT_EQ(summary["picture"][1]["smooth_percent"].get<double>(), 100);
  // The ticks that the encoders left out count in the delay.
  EXPECT_GE(summary["frame_delay"][1]["p50_ms"].get<double>(), 16);
}

TEST(CpuShortageTest, StolenTimeWithoutShortageKeepsPacingRate) {
  const SimulatedRun run(R"(
    duration_s = 3
    cluster = { uplink_mbps = 200 }
    [[groups]]
    name = "video"
    session_count = 12
    trace = "traces/video.csv"
    [[events]]
    at_s = 1
    action = "pause_gateway"
    gateway = 0
    duration_s = 0.022
    repeat_every_s = 0.06
    repeat_count = 30)");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const auto get_rate = [](const UplinkRow& row) { return row.status.pacing_rate.to_mbps(); };
  EXPECT_THAT(run.read_rows<UplinkRow>(), testing::Each(testing::ResultOf(get_rate, testing::DoubleNear(192, 0.01))));
}

/// The worker takes 18 ms to read the first keyframes, and the earliest ones have the uplink to themselves meanwhile.
TEST(CpuShortageTest, SlowReadOfFirstKeyframesKeepsShares) {
  const SimulatedRun run(R"(
    duration_s = 4.5
    warmup_s = 2
    cluster = { gateway_core_count = 1, uplink_mbps = 2550 }
    [[groups]]
    name = "storm"
    session_count = 120
    trace = "traces/window_drag.csv"
    adaptive = false
    link = { capacity_mbps = 300, delay_ms = 10 }
    [[events]]
    at_s = 3
    action = "force_keyframe"
    group = "storm"
    size_bytes = 300000
    repeat_every_s = 0.08
    repeat_count = 18)");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

}  // namespace
}  // namespace vuora
