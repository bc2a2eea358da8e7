#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/link_estimates.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

struct LinkTarget {
  const char* name;
  const char* trace;
  int session_count;
  const char* link_keys;
  double min_shown_mbps;  // Of the mean session.
  double max_wire_ratio;
};

class RateControlLinkTest : public testing::TestWithParam<LinkTarget> {};

TEST_P(RateControlLinkTest, KeepsPromisesAndFillsLinkWithoutFreezes) {
  const LinkTarget& target = GetParam();
  const SimulatedRun run(
      fmt::format("duration_s = 15\nwarmup_s = 5\n[[groups]]\nname = 'users'\nsession_count = {}\ntrace = "
                  "'traces/{}.csv'\nlink = {{ {} }}",
                  target.session_count, target.trace, target.link_keys));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
  const auto shown_mbps = summary["picture"][0]["shown_mbps"].get<double>();
  EXPECT_GE(shown_mbps, target.min_shown_mbps);
  EXPECT_LT(summary["picture"][0]["oldest_picture_ms"].get<double>(), 250);
  EXPECT_LE(summary["traffic"][0]["wire_mbps"].get<double>(), shown_mbps * target.max_wire_ratio);
  EXPECT_GE(summary["traffic"][0]["jain_index"].get<double>(), 0.95);
}

INSTANTIATE_TEST_SUITE_P(
    Links, RateControlLinkTest,
    testing::Values(LinkTarget{"Shared", "video", 8, "capacity_mbps = 12, sessions_per_link = 8", 1.1, 1.25},
                    LinkTarget{"Policer", "video", 1, "policer_mbps = 7", 5.2, 1.2},
                    LinkTarget{"Shaper", "video", 1, "capacity_mbps = 8, shaper_burst_kb = 64", 6.8, 1.12},
                    LinkTarget{"TwoPacketBucket", "video", 1, "capacity_mbps = 8, shaper_burst_kb = 3", 6.8, 1.12},
                    LinkTarget{"Slow", "video", 1, "capacity_mbps = 0.512", 0.38, 1.3},
                    LinkTarget{"PowerSave", "video", 1, "hold_ms = 90, hold_interval_ms = 102", 3, 1.2},
                    LinkTarget{"SmallestMtu", "video", 1, "mtu = 576", 9, 1.3},
                    LinkTarget{"Distant", "video", 1, "capacity_mbps = 8, delay_ms = 300", 6.5, 1.12},
                    LinkTarget{"RandomLoss", "video", 1, "capacity_mbps = 20, loss_percent = 7", 9, 1.45}),
    [](const testing::TestParamInfo<LinkTarget>& info) { return std::string(info.param.name); });

TEST(RateControlTest, EstimateReturnsAfterDipThroughJitter) {
  const SimulatedRun run(R"(
    duration_s = 13
    events = [{ at_s = 3, action = "set_link", group = "users", capacity_mbps = 2 },
              { at_s = 6, action = "set_link", group = "users", capacity_mbps = 50 }]
    [[groups]]
    name = "users"
    session_count = 24
    trace = "traces/video.csv"
    link = { capacity_mbps = 50, delay_ms = 10, jitter_ms = 10 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  // One session in twelve stays low, which KnownLimitsTest records.
  const std::vector<float> estimates_mbps = read_final_estimates_mbps(run);
  EXPECT_THAT(estimates_mbps, testing::Contains(testing::Gt(20)).Times(testing::Ge(22)));
  EXPECT_THAT(estimates_mbps, testing::Each(testing::Lt(52)));
}

TEST(RateControlTest, RiseTestDisplacesNoFlowOfSharedLink) {
  const SimulatedRun run(R"(
    seed = 1
    duration_s = 25
    warmup_s = 7
    events = [{ at_s = 3, action = "set_link", group = "office", capacity_mbps = 20 }]
    [[groups]]
    name = "office"
    session_count = 6
    trace = "traces/video.csv"
    link = { capacity_mbps = 100, delay_ms = 10, jitter_ms = 5, sessions_per_link = 6 })");
  const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
  EXPECT_GE(summary["traffic"][0]["jain_index"].get<double>(), 0.85);
}

TEST(RateControlTest, EvenFramesRegainTheLinkAfterADipThroughJitter) {
  const TemporaryDirectory directory;
  const std::filesystem::path trace_path = directory.get_path() / "even.csv";
  write_text_file(trace_path, "timestamp_us,size_bytes,keyframe\n0,25000,0\n16667,25000,0\n33333,25000,0\n");
  for (const int dip_mbps : {2, 4}) {
    const SimulatedRun run(
        fmt::format("duration_s = 18\nwarmup_s = 16\n[[groups]]\nname = 'users'\nsession_count = 3\ntrace = '{}'\n"
                    "link = {{ capacity_mbps = 50, delay_ms = 5, jitter_ms = 1, queue_ms = 20 }}\n"
                    "[[events]]\nat_s = 3\naction = 'set_link'\ngroup = 'users'\ncapacity_mbps = {}\n"
                    "[[events]]\nat_s = 6\naction = 'set_link'\ngroup = 'users'\ncapacity_mbps = 50\n",
                    trace_path.string(), dip_mbps));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty());
    const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
    EXPECT_GE(summary["picture"][0]["shown_mbps"].get<double>(), 11) << dip_mbps;
  }
}

// In the dip, the flow tries higher rates. The queue of such a trial must not count as another flow's.
TEST(RateControlTest, EvenFramesRegainTheLinkAfterALongDipBehindABucket) {
  const TemporaryDirectory directory;
  const std::filesystem::path trace_path = directory.get_path() / "even.csv";
  write_text_file(trace_path, "timestamp_us,size_bytes,keyframe\n0,52000,0\n16667,52000,0\n33333,52000,0\n");
  const SimulatedRun run(
      fmt::format("duration_s = 24\nwarmup_s = 15\n[[groups]]\nname = 'users'\nsession_count = 6\ntrace = '{}'\n"
                  "link = {{ capacity_mbps = 20, delay_ms = 20, jitter_ms = 1, shaper_burst_kb = 4 }}\n"
                  "[[events]]\nat_s = 5\naction = 'set_link'\ngroup = 'users'\ncapacity_mbps = 4\n"
                  "[[events]]\nat_s = 15\naction = 'set_link'\ngroup = 'users'\ncapacity_mbps = 20\n",
                  trace_path.string()));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
  EXPECT_GE(summary["picture"][0]["shown_mbps"].get<double>(), 11);
}

}  // namespace
}  // namespace vuora
