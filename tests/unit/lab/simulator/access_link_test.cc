#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/simulated_run.h"

namespace vuora {
namespace {

Traffic sum_ledger_rows(const SimulatedRun& run, std::string_view name) {
  Traffic total;
  for (const LedgerRow& row : run.read_rows<LedgerRow>()) {
    if (row.get_state() == name || row.get_cause() == name) total += row.traffic;
  }
  return total;
}

std::int64_t sum_shown_bytes(const SimulatedRun& run) {
  const std::vector<CapturedRow> frames = run.read_rows<CapturedRow>();
  std::int64_t total = 0;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (row.is_shown) total += std::ranges::find(frames, row.frame_index, &CapturedRow::frame_index)->size_bytes;
  }
  return total;
}

/// Returns a scenario of one video session, with further group keys and events.
std::string format_video_scenario(std::string_view details) {
  return fmt::format("duration_s = 8\n[[groups]]\nname = 'user'\nsession_count = 1\ntrace = 'traces/video.csv'\n{}",
                     details);
}

TEST(AccessLinkTest, ShedsWholeFramesOfEncoderThatOverloadsItsLink) {
  const SimulatedRun run(format_video_scenario(R"(
    size_scale = 0.7
    adaptive = false
    keyframe_bytes = 40000
    link = { capacity_mbps = 5, loss_percent = 1 })"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());

  const std::vector<SendRow> sends = run.read_rows<SendRow>();
  const auto is_partly_sent = [](const SendRow& row) {
    return row.reason == LossReason::deadline_expired && row.first_send_time != kNoTime;
  };
  EXPECT_GT(std::ranges::count_if(sends, &SendRow::is_discarded), 100);
  EXPECT_LE(std::ranges::count_if(sends, is_partly_sent), 2);
  EXPECT_LT(sum_ledger_rows(run, "network_loss").datagram_count, sum_ledger_rows(run, "sent").datagram_count / 50);
  EXPECT_GT(sum_shown_bytes(run), sum_ledger_rows(run, "sent").wire_bytes.count * 2 / 3);
}

TEST(AccessLinkTest, RecordsLossOfPausedClientAsSocketOverflow) {
  const SimulatedRun run(format_video_scenario(R"(
    receive_buffer_kb = 64
    [[events]]
    at_s = 4
    action = 'pause_clients'
    group = 'user'
    duration_s = 0.3)"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_GT(sum_ledger_rows(run, "client_socket_overflow").datagram_count, 100);
  EXPECT_EQ(sum_ledger_rows(run, "network_loss"), Traffic{});
}

TEST(AccessLinkTest, SessionsShareLinkWithShortQueue) {
  const SimulatedRun run(R"(
    duration_s = 10
    [[groups]]
    name = 'office'
    session_count = 4
    trace = 'traces/video.csv'
    link = { capacity_mbps = 28, queue_ms = 15, sessions_per_link = 4 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_LT(sum_ledger_rows(run, "network_loss").datagram_count, sum_ledger_rows(run, "sent").datagram_count / 20);
}

/// Lowers a 30 Mbps link to `capacity_mbps` from 3 s to 6 s, under an encoder that ignores byte budgets.
std::string format_fade_scenario(int keyframe_bytes, double capacity_mbps, double keyframe_time_s = 3) {
  return format_video_scenario(fmt::format(R"(
    size_scale = 0.05
    adaptive = false
    keyframe_bytes = {0}
    link.capacity_mbps = 30
    [[events]]
    at_s = 3
    action = 'set_link'
    group = 'user'
    capacity_mbps = {1}
    [[events]]
    at_s = {2}
    action = 'force_keyframe'
    group = 'user'
    size_bytes = 1000000
    [[events]]
    at_s = 6
    action = 'set_link'
    group = 'user'
    capacity_mbps = 30)",
                                           keyframe_bytes, capacity_mbps, keyframe_time_s));
}

TEST(AccessLinkTest, RecoversFromLateKeyframeThatLeftBeforeFadeWasMeasured) {
  const SimulatedRun run(format_fade_scenario(100'000, 2.5));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(run.read_rows<OutcomeRow>(), [](const OutcomeRow& row) {
    return row.is_shown && row.time > 4s && row.time < 5s;
  }));
}

TEST(AccessLinkTest, ReportsKeyframeThatCannotCrossFadedLinkAsTooLarge) {
  const SimulatedRun run(format_fade_scenario(100'000, 2.5, 4));
  EXPECT_THAT(run.get_failures(), testing::ElementsAre(testing::ContainsRegex("keyframe_size.*under 4 Mbps")));
}

TEST(AccessLinkTest, FailsSessionWhoseKeyframeCannotCrossPromisedLink) {
  const SimulatedRun run(format_fade_scenario(300'000, 5));
  EXPECT_THAT(run.get_failures(), testing::ElementsAre(testing::HasSubstr("keyframe_size")));
}

TEST(AccessLinkTest, FixedRateEncoderFillsLinkThatBuffersFewDatagrams) {
  for (const char* link : {"capacity_mbps = 10, queue_ms = 5, jitter_ms = 2", "capacity_mbps = 10, queue_ms = 3"}) {
    const SimulatedRun run(format_video_scenario(
        fmt::format("size_scale = 2\nadaptive = false\nkeyframe_bytes = 30000\nlink = {{ {} }}", link)));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty()) << link;
  }
}

struct CapacityStep {
  int initial_mbps = 0;
  int final_mbps = 0;
  const char* link_keys = "";
};

class CapacityStepTest : public testing::TestWithParam<CapacityStep> {};

TEST_P(CapacityStepTest, FixedRateEncoderKeepsItsShare) {
  const auto [initial_mbps, final_mbps, link_keys] = GetParam();
  const SimulatedRun run(format_video_scenario(fmt::format(R"(
    size_scale = 4
    adaptive = false
    keyframe_bytes = 40000
    link = {{ capacity_mbps = {}, {} }}
    [[events]]
    at_s = 4
    action = 'set_link'
    group = 'user'
    capacity_mbps = {})",
                                                           initial_mbps, link_keys, final_mbps)));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Steps, CapacityStepTest,
                         testing::Values(CapacityStep{10, 20, "delay_ms = 35"}, CapacityStep{8, 24, "delay_ms = 15"},
                                         CapacityStep{8, 24, "delay_ms = 5, jitter_ms = 0.5"},
                                         CapacityStep{20, 6, "delay_ms = 15"},
                                         CapacityStep{15, 6, "delay_ms = 20, loss_percent = 2"},
                                         CapacityStep{12, 5, "delay_ms = 20, queue_ms = 1000"},
                                         CapacityStep{30, 5, "delay_ms = 10, jitter_ms = 1"}));

class ImpairedLinkTest : public testing::TestWithParam<const char*> {};

TEST_P(ImpairedLinkTest, ShowsNearlyAllOfTenMegabitStream) {
  const SimulatedRun run(format_video_scenario(fmt::format("link = {{ capacity_mbps = 40, {} }}", GetParam())));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_GT(sum_shown_bytes(run), (PayloadRate::from_mbps(8) * 8s).count);
}

INSTANTIATE_TEST_SUITE_P(Links, ImpairedLinkTest,
                         testing::Values("block_udp = true", "mtu = 1280", "hold_ms = 100, hold_interval_ms = 2000",
                                         "reorder_percent = 20, duplicate_percent = 5", "jitter_ms = 8",
                                         "loss_percent = 8", "queue_ms = 1", "delay_ms = 80", "upstream_mbps = 0.3"));

}  // namespace
}  // namespace vuora
