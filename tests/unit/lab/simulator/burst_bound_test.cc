#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <string>

#include "lab/records/rows.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

struct BurstBoundCase {
  const char* name;
  const char* trace;
  const char* link_keys;
  double later_mbps = 0;  // The capacity from 4 s on, or 0 if it does not change.
  double uplink_mbps = 10'000;
};

std::string format_one_link_scenario(const BurstBoundCase& link) {
  return fmt::format(
      "duration_s = 12\ncluster = {{ uplink_mbps = {} }}\n[[groups]]\nname = 'users'\nsession_count = 1\n"
      "trace = 'traces/{}.csv'\nlink = {{ {} }}\n",
      link.uplink_mbps, link.trace, link.link_keys);
}

std::string format_capacity_event(double time_s, double capacity_mbps) {
  return fmt::format("[[events]]\nat_s = {}\naction = 'set_link'\ngroup = 'users'\ncapacity_mbps = {}\n", time_s,
                     capacity_mbps);
}

class BurstBoundTest : public testing::TestWithParam<BurstBoundCase> {};

TEST_P(BurstBoundTest, HoldsForKeyframeJustAfterSettlingTime) {
  const BurstBoundCase& link = GetParam();
  const SimulatedRun run(format_one_link_scenario(link) +
                         (link.later_mbps > 0 ? format_capacity_event(4, link.later_mbps) : "") +
                         "[[events]]\nat_s = 7.05\naction = 'force_keyframe'\ngroup = 'users'\nsize_bytes = 60000\n");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Links, BurstBoundTest,
    testing::Values(
        BurstBoundCase{"ShaperBehindSlowUplink", "call_center", "capacity_mbps = 15, shaper_burst_kb = 128", 0, 40},
        BurstBoundCase{"LargeBucket", "call_center", "capacity_mbps = 10, shaper_burst_kb = 250"},
        BurstBoundCase{"DistantShaper", "office", "capacity_mbps = 4, shaper_burst_kb = 100, delay_ms = 300"},
        BurstBoundCase{"ShaperThatFalls", "call_center", "capacity_mbps = 30, shaper_burst_kb = 128", 6},
        BurstBoundCase{"NoisyTwoPacketBucket", "call_center", "capacity_mbps = 4, shaper_burst_kb = 3, jitter_ms = 1"},
        BurstBoundCase{"FallUnderJitter", "idle", "capacity_mbps = 80, jitter_ms = 3", 10},
        BurstBoundCase{"FallBelowPolicer", "video", "capacity_mbps = 56, policer_mbps = 7", 4}),
    [](const testing::TestParamInfo<BurstBoundCase>& info) { return std::string(info.param.name); });

TEST(ShapedLinkTest, RegainsEarlierRateWithinTwoSeconds) {
  const SimulatedRun run(format_one_link_scenario({"", "video", "capacity_mbps = 20, shaper_burst_kb = 32"}) +
                         format_capacity_event(3, 5) + format_capacity_event(8, 20));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const std::vector<SendRow> sends = run.read_rows<SendRow>();
  const auto send = std::ranges::find_if(sends, [](const SendRow& row) { return row.enqueue_time > 10s; });
  ASSERT_NE(send, sends.end());
  EXPECT_NEAR(send->estimate_mbps, 20, 1);
}

TEST(ShapedLinkTest, ShortDipOfLinkThatIsFasterThanTheUplinkIsNoShaper) {
  for (const char* link_keys : {"capacity_mbps = 150", "capacity_mbps = 150, jitter_ms = 1"}) {
    const SimulatedRun run(format_one_link_scenario({"", "video", link_keys, 0, 30}) + format_capacity_event(3.5, 2) +
                           format_capacity_event(5, 150));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty());
    EXPECT_GT(run.read_rows<SendRow>().back().estimate_mbps, 6) << link_keys;
  }
}

TEST(LongTransferTest, KeepsBurstBoundWhenBaseDelayExpires) {
  const SimulatedRun run(R"(
    duration_s = 45
    [[groups]]
    name = "users"
    session_count = 1
    trace = "traces/call_center.csv"
    channel_mbps = 100
    link = { capacity_mbps = 4, upstream_mbps = 1 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(SmallBucketTest, UnprovenGrowthDoesNotReachTheNextGateway) {
  const TemporaryDirectory directory;
  const std::filesystem::path trace_path = directory.get_path() / "even.csv";
  write_text_file(trace_path, "timestamp_us,size_bytes,keyframe\n0,6250,0\n16667,6250,0\n33333,6250,0\n");
  const SimulatedRun run(fmt::format(
      "duration_s = 8\ncluster.gateway_count = 2\nevents = [{{at_s = 6, action = 'kill_gateway', gateway = 0}}]\n"
      "[[groups]]\nname = 'users'\nsession_count = 4\ngateway = 0\ntrace = '{}'\n"
      "link = {{ capacity_mbps = 4, shaper_burst_kb = 3, jitter_ms = 0.2 }}\n",
      trace_path.string()));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  for (const SendRow& send : run.read_rows<SendRow>()) {
    if (send.enqueue_time < 3s) continue;
    ASSERT_LT(send.pacing_mbps, 1.25 * 4);
  }
}

}  // namespace
}  // namespace vuora
