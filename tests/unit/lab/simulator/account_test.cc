// scenarios/customers.toml has the first case at ten times the size.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Eight of ten sessions storm, and one of them is light.
nlohmann::json simulate_customers(std::string_view accounts) {
  const SimulatedRun run(fmt::format(R"(
    duration_s = 6
    cluster = {{uplink_mbps = 110, thread_count = 3}}
    accounts = [{}]
    events = [
      {{at_s = 0.1, action = "force_keyframe", group = "storm", size_bytes = 150000, repeat_every_s = 0.08, repeat_count = 74}},
    ]
    groups = [
      {{name = "designer", session_count = 1, trace = "traces/designer.csv", link.capacity_mbps = 200}},
      {{name = "agent", account = "storm", session_count = 1, trace = "traces/call_center.csv"}},
      {{name = "storm", session_count = 8, trace = "traces/office.csv", adaptive = false, keyframe_bytes = 100000}},
    ])",
                                     accounts));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
}

TEST(AccountTest, StormOfLargeAccountDelaysNeitherSmallAccountNorItsOwnLightSession) {
  EXPECT_GT(simulate_customers("")["frame_delay"][0]["p99_ms"].get<double>(), 25);
  const nlohmann::json summary = simulate_customers(R"({name = "designer"}, {name = "storm"})");
  EXPECT_LT(summary["frame_delay"][0]["p99_ms"].get<double>(), 10);
  EXPECT_LT(summary["frame_delay"][1]["p99_ms"].get<double>(), 3);
}

TEST(AccountTest, CapLimitsTheStormOnAnIdleUplink) {
  const nlohmann::json summary = simulate_customers(R"({name = "storm", max_mbps = 60})");
  EXPECT_NEAR(summary["accounts"][0]["wire_mbps"].get<double>(), 60, 1);
  EXPECT_LT(summary["frame_delay"][1]["p99_ms"].get<double>(), 3);
}

}  // namespace
}  // namespace vuora
