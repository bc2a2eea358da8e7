#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Returns a scenario of four light sessions on a single gateway.
std::string format_resume_scenario(std::string_view group_keys, std::string_view events) {
  return fmt::format(
      "duration_s = 10\nevents = [{}]\n[[groups]]\nname = 'users'\nsession_count = 4\ntrace = "
      "'traces/call_center.csv'\n{}",
      events, group_keys);
}

// TCP retransmits 3 s and 6.2 s after the start of these partitions.
TEST(ResumeTest, RedialsDesktopStreamThatIsInRetransmissionBackoff) {
  const SimulatedRun run(
      format_resume_scenario("", "{at_s = 2, action = 'partition', gateway = 0, side = 'desktops', duration_s = 3.5}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(ResumeTest, RedialsTunnelThatIsInRetransmissionBackoff) {
  const SimulatedRun run(format_resume_scenario(
      "link.block_udp = true", "{at_s = 2, action = 'partition', gateway = 0, side = 'clients', duration_s = 3.5}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(ResumeTest, BacksOffFromRefusedDialBesideSilentStream) {
  const SimulatedRun run(format_resume_scenario("", R"(
    {at_s = 2, action = 'kill_gateway', gateway = 0, silent = true}, {at_s = 5.1, action = 'start_gateway', gateway = 0},
    {at_s = 5.11, action = 'kill_gateway', gateway = 0}, {at_s = 7, action = 'start_gateway', gateway = 0})"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

// A keyframe of 300 KB needs 13 Mbps, and the lapsed pacing limit starts at 2.4 Mbps.
TEST(ResumeTest, RegainsPacingRateAfterOutageOnLinkWithJitter) {
  const SimulatedRun run(format_resume_scenario(
      "adaptive = false\nlink.jitter_ms = 5",
      "{at_s = 2, action = 'kill_gateway', gateway = 0}, {at_s = 6, action = 'start_gateway', gateway = 0}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

// The limit that probes proved expires in the pause, and the far lower one from small frames outlasts it.
TEST(ResumeTest, RegainsPacingRateAfterPauseOnLongPathWithJitter) {
  for (const double start_s : {3.5, 4.0, 4.5, 5.0}) {
    const SimulatedRun run(format_resume_scenario(
        "adaptive = false\nlink = {delay_ms = 40, jitter_ms = 5}",
        fmt::format("{{at_s = {}, action = 'pause_gateway', gateway = 0, duration_s = 2}}", start_s)));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty()) << start_s;
  }
}

// TCP repeats the first SYN at 3 s and 7 s.
TEST(ResumeTest, RepeatsFirstDialAfterPartition) {
  const SimulatedRun run(
      format_resume_scenario("stop_s = 5.9", "{at_s = 0, action = 'partition', gateway = 0, duration_s = 3.2}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(ResumeTest, SendsRepeatedKeyframeBeforeDeltasOnLongPath) {
  const SimulatedRun run(format_resume_scenario(
      "size_scale = 12\nadaptive = false\nkeyframe_bytes = 30000\nlink = {delay_ms = 80, capacity_mbps = 6}",
      "{at_s = 3, action = 'kill_gateway', gateway = 0}, {at_s = 3.1, action = 'start_gateway', gateway = 0}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(ResumeTest, HalvesBudgetOfEachRepeatedResumeKeyframe) {
  const SimulatedRun run("cluster.gateway_count = 2\n" + format_resume_scenario("gateway = 0\nlink.delay_ms = 60", R"(
    {at_s = 4, action = 'kill_gateway', gateway = 0},
    {at_s = 4.05, action = 'pause_clients', group = 'users', duration_s = 0.5, repeat_every_s = 0.55, repeat_count = 2})"));
  std::set<std::uint32_t> keyframe_sizes;
  for (const CapturedRow& frame : run.read_rows<CapturedRow>()) {
    if (frame.is_keyframe && frame.capture_time > 4s) keyframe_sizes.insert(frame.size_bytes);
  }
  EXPECT_THAT(keyframe_sizes, testing::IsSupersetOf({300'000, 80'000, 40'000}));
}

TEST(ResumeTest, SettlesOutcomesAndLedgerBehindOneSecondQueue) {
  const SimulatedRun run(format_resume_scenario(
      "link = {capacity_mbps = 4, queue_ms = 1000, cross_traffic_flows = 2}",
      "{at_s = 2, action = 'kill_gateway', gateway = 0}, {at_s = 2.1, action = 'start_gateway', gateway = 0}"));
  // Promise 2 forbids showing any frame behind this queue.
  EXPECT_THAT(run.get_failures(), testing::Each(testing::HasSubstr("never showed a frame")));
}

TEST(ResumeTest, StaysWhenRestartedGatewayStallsAlike) {
  const SimulatedRun run("cluster.gateway_count = 2\n" + format_resume_scenario("gateway = 1", R"(
    {at_s = 1, action = 'kill_gateway', gateway = 0}, {at_s = 6, action = 'start_gateway', gateway = 0},
    {at_s = 3.05, action = 'pause_gateway', gateway = 1, duration_s = 0.03, repeat_every_s = 0.1, repeat_count = 69},
    {at_s = 6.05, action = 'pause_gateway', gateway = 0, duration_s = 0.03, repeat_every_s = 0.1, repeat_count = 39})"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(run.read_rows<SendRow>(), 0, &SendRow::gateway), 0);
}

TEST(ResumeTest, StaysUntilRestartedGatewayHasObservedItsHost) {
  const SimulatedRun run("cluster.gateway_count = 2\n" + format_resume_scenario("gateway = 1", R"(
    {at_s = 1, action = 'kill_gateway', gateway = 0}, {at_s = 6, action = 'start_gateway', gateway = 0},
    {at_s = 3.05, action = 'pause_gateway', gateway = 1, duration_s = 0.03, repeat_every_s = 0.1, repeat_count = 69},
    {at_s = 6.4, action = 'pause_gateway', gateway = 0, duration_s = 0.04, repeat_every_s = 0.1, repeat_count = 35})"));
  EXPECT_EQ(std::ranges::count(run.read_rows<SendRow>(), 0, &SendRow::gateway), 0);
}

TEST(ResumeTest, StaysOnItsGatewayWhenUdpBecomesBlocked) {
  const SimulatedRun run("cluster.gateway_count = 4\n" +
                         format_resume_scenario("link.delay_ms = 80",
                                                "{at_s = 3, action = 'set_link', group = 'users', block_udp = true}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(ResumeTest, ExplainsLastFramesOfDesktopThatIsCutOffFromItsPrimary) {
  const SimulatedRun run(
      "cluster.gateway_count = 2\n" +
      format_resume_scenario("gateway = 0",
                             "{at_s = 3, action = 'partition', gateway = 0, side = 'desktops', direction = 'in', "
                             "duration_s = 15}, {at_s = 3.2, action = 'drain_gateway', gateway = 1}") +
      "\n[[groups]]\nname = 'others'\nsession_count = 1\ngateway = 1\ntrace = 'traces/idle.csv'");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

TEST(ResumeTest, KeepsConnectionThatLosesOnlyItsEchoes) {
  const SimulatedRun run(
      "seed = 2\n" +
      format_resume_scenario(
          "adaptive = false\nkeyframe_bytes = 30000\nlink = {capacity_mbps = 4, delay_ms = 1, queue_ms = 3}",
          "{at_s = 0, action = 'set_trace', group = 'users', trace = 'traces/video.csv'}"));
  EXPECT_THAT(run.read_rows<LedgerRow>(), testing::Each(testing::Field(&LedgerRow::epoch, 1)));
}

TEST(ResumeTest, KeepsConnectionsThatSurviveLongPause) {
  const SimulatedRun run(
      format_resume_scenario("", "{at_s = 2, action = 'pause_gateway', gateway = 0, duration_s = 3.5}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_THAT(run.read_rows<LedgerRow>(), testing::Each(testing::Field(&LedgerRow::epoch, 1)));
}

}  // namespace
}  // namespace vuora
