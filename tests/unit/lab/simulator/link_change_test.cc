// What a session has learned of its link must not outlast a change of that link.

#include <gtest/gtest.h>

#include <fmt/format.h>
#include <fstream>
#include <nlohmann/json.hpp>

#include "support/simulated_run.h"

namespace vuora {
namespace {

nlohmann::json read_first_summary_row(const SimulatedRun& run, const char* table_name) {
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"))[table_name][0];
}

TEST(LinkChangeTest, CursorOfIdleScreenRegainsItsRateAfterDip) {
  const SimulatedRun run(R"(
    duration_s = 20
    warmup_s = 12
    groups = [{ name = "a", session_count = 1, trace = "traces/idle.csv", cursor_hz = 500, link.delay_ms = 25 }]
    events = [{ at_s = 5, action = "set_link", group = "a", capacity_mbps = 0.5 },
              { at_s = 7, action = "set_link", group = "a", capacity_mbps = 100 }])");
  EXPECT_LT(read_first_summary_row(run, "message_delay")["p50_ms"], 1);
}

TEST(LinkChangeTest, FixedKeyframesArriveAfterBriefDipDuringFirstProbes) {
  for (int start_ms = 100; start_ms <= 180; start_ms += 20) {
    const SimulatedRun run(fmt::format(R"(
      duration_s = 4
      warmup_s = 3
      cluster.uplink_mbps = 40
      groups = [{{ name = "a", session_count = 4, trace = "traces/idle.csv", adaptive = false, keyframe_bytes = 80000 }}]
      events = [{{ at_s = 0.{}, action = "set_link", group = "a", capacity_mbps = 2 }},
                {{ at_s = 0.{}, action = "set_link", group = "a", capacity_mbps = 1000 }}])",
                                       start_ms, start_ms + 30));
    EXPECT_GT(read_first_summary_row(run, "picture")["min_session_fps"], 50) << "start_ms = " << start_ms;
  }
}

TEST(LinkChangeTest, ClientThatRestartsOnDistantLinkShowsFrames) {
  const SimulatedRun run(R"(
    duration_s = 20
    warmup_s = 12
    groups = [{ name = "a", session_count = 4, trace = "traces/idle.csv", link.delay_ms = 1 }]
    events = [{ at_s = 5, action = "restart_clients", group = "a", duration_s = 1 },
              { at_s = 5.5, action = "set_link", group = "a", delay_ms = 330, jitter_ms = 40 }])");
  EXPECT_GT(read_first_summary_row(run, "picture")["min_session_fps"], 30);
}

TEST(LinkChangeTest, FastCursorLeavesRoomForFramesOnSlowLink) {
  const SimulatedRun run(R"(
    duration_s = 15
    groups = [{ name = "a", session_count = 1, trace = "traces/office.csv", cursor_hz = 1000, link = { capacity_mbps = 0.7, delay_ms = 15 } }])");
  EXPECT_LT(read_first_summary_row(run, "picture")["oldest_picture_ms"], 1'000);
}

}  // namespace
}  // namespace vuora
