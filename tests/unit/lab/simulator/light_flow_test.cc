#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/simulated_run.h"

namespace vuora {
namespace {

constexpr std::string_view kGreedyGroup = R"([[groups]]
    name = "greedy"
    session_count = 4
    trace = "traces/video.csv"
    size_scale = 2
    adaptive = false
    keyframe_bytes = 60000)";

/// Simulates six call-center sessions with further keys and tables, and returns summary.json.
nlohmann::json simulate_agents(std::string_view details) {
  const SimulatedRun run(fmt::format(R"(
    duration_s = 15
    cluster = {{ uplink_mbps = 50 }}
    [[groups]]
    name = "agents"
    session_count = 6
    trace = "traces/call_center.csv"
    {})",
                                     details));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
}

TEST(LightFlowTest, FullScreenChangeOvertakesBackloggedFlows) {
  // At the share of 11 Mbps, a change of 90 KB would take 70 ms.
  const nlohmann::json summary = simulate_agents(kGreedyGroup);
  EXPECT_LT(summary["frame_delay"][0]["p99_ms"].get<double>(), 5);
  EXPECT_LT(summary["frame_delay"][0]["p999_ms"].get<double>(), 25);
}

TEST(LightFlowTest, GroupIsLightByItsMaxMinShare) {
  // An equal part of the uplink is 2 Mbps, and the max-min share is over 10 Mbps.
  const nlohmann::json summary = simulate_agents(fmt::format(R"([[groups]]
    name = "idle"
    session_count = 14
    trace = "traces/idle.csv"
    size_scale = 0.2
    {})",
                                                             kGreedyGroup));
  EXPECT_EQ(summary["figures"]["light_p99_ms"], summary["frame_delay"][0]["p99_ms"]);
}

TEST(LightFlowTest, IndependentLossCostsFewFramesARoundTrip) {
  const nlohmann::json summary = simulate_agents("link = { delay_ms = 25, loss_percent = 2 }");
  EXPECT_LE(summary["traffic"][0]["wire_per_payload"].get<double>(), 2);
  EXPECT_LT(summary["frame_delay"][0]["p99_ms"].get<double>(), 10);
}

// No parity within twice the payload gives a p99 under one round trip here; see journal/parity-by-cost.md.
TEST(LightFlowTest, BurstsOfLossCostFewFramesASecondRoundTrip) {
  const nlohmann::json summary = simulate_agents("link = { delay_ms = 25, loss_percent = 2, loss_burst_length = 2 }");
  EXPECT_GE(summary["picture"][0]["smooth_percent"].get<double>(), 98);
  EXPECT_LE(summary["traffic"][0]["wire_per_payload"].get<double>(), 2);
  EXPECT_LT(summary["frame_delay"][0]["p99_ms"].get<double>(), 75);
}

TEST(LightFlowTest, DuplicatesReplaceLostCursorUpdatesAndInputEvents) {
  const nlohmann::json summary =
      simulate_agents("cursor_hz = 30\ninput_hz = 10\nlink = { delay_ms = 25, loss_percent = 4 }");
  ASSERT_EQ(summary["message_delay"].size(), 2);
  for (const nlohmann::json& row : summary["message_delay"]) EXPECT_LT(row["p99_ms"].get<double>(), 8) << row;
}

}  // namespace
}  // namespace vuora
