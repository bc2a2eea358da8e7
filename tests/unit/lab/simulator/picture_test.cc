#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <string_view>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Simulates eight sessions for 15 s, and returns their row of the table `picture`.
nlohmann::json simulate_picture(std::string_view trace, std::string_view link_keys) {
  const SimulatedRun run(fmt::format(R"(
    duration_s = 15
    [[groups]]
    name = "users"
    session_count = 8
    trace = "traces/{}.csv"
    link = {{ {} }})",
                                     trace, link_keys));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  return nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"))["picture"][0];
}

TEST(PictureTest, ParityKeepsFullFrameRateWithoutTimeForRetransmission) {
  for (const std::string_view trace : {"call_center", "office"}) {
    for (const int delay_ms : {110, 300}) {
      const nlohmann::json picture =
          simulate_picture(trace, fmt::format("capacity_mbps = 10, loss_percent = 1, delay_ms = {}", delay_ms));
      // One freeze in the whole run costs up to 0.45 fps.
      EXPECT_GT(picture["shown_fps"].get<double>(), 59.5) << trace << " at " << delay_ms << " ms";
      EXPECT_LE(picture["freezes"].get<int>(), 1) << trace << " at " << delay_ms << " ms";
    }
  }
}

TEST(PictureTest, RecoveryStartsAtLossReport) {
  // Parity cannot repair these bursts. Waiting for the client's verdict would add the frame's deadline of 230 ms.
  const nlohmann::json picture =
      simulate_picture("call_center", "delay_ms = 200, loss_percent = 0.5, loss_burst_length = 6");
  const double frozen_ms = (60 - picture["shown_fps"].get<double>()) / 60 * 8 * 12'000;
  ASSERT_GT(picture["freezes"].get<int>(), 0);
  EXPECT_LT(frozen_ms / picture["freezes"].get<double>(), 660);
}

TEST(PictureTest, FixedKeyframeCrossesQueueOfDownload) {
  for (const int capacity_mbps : {5, 12}) {
    for (const int queue_ms : {100, 195}) {
      const SimulatedRun run(fmt::format(R"(
        duration_s = 6
        [[groups]]
        name = "users"
        session_count = 4
        trace = "traces/call_center.csv"
        adaptive = false
        keyframe_bytes = 30000
        link = {{ capacity_mbps = {}, queue_ms = {}, delay_ms = 35, cross_traffic_flows = 1 }})",
                                         capacity_mbps, queue_ms));
      EXPECT_THAT(run.get_failures(), testing::IsEmpty()) << capacity_mbps << " Mbps, " << queue_ms << " ms";
    }
  }
}

}  // namespace
}  // namespace vuora
