#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Returns the mean rate of the decoded frames of a run's only session, from `start_time` to `end_time`.
double compute_decoded_mbps(const SimulatedRun& run, Duration start_time, Duration end_time) {
  const std::vector<CapturedRow> frames = run.read_rows<CapturedRow>();
  WireBytes size;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (!row.is_decoded || row.time < start_time || row.time >= end_time) continue;
    size.count += std::ranges::find(frames, row.frame_index, &CapturedRow::frame_index)->size_bytes;
  }
  return (size / (end_time - start_time)).to_mbps();
}

/// Returns a scenario of one session with 10 Mbps of video.
std::string format_link_scenario(int duration_s, std::string_view link, std::string_view events = "") {
  return fmt::format(
      "duration_s = {}\ngroups = [{{ name = 'user', session_count = 1, trace = 'traces/video.csv', link = {{ {} }} "
      "}}]\n{}",
      duration_s, link, events);
}

TEST(HardLinkTest, MeasuresAndFillsLinkOfTwoPaths) {
  for (const int skew_ms : {5, 10, 20}) {
    SCOPED_TRACE(skew_ms);
    const SimulatedRun run(format_link_scenario(
        8, fmt::format("capacity_mbps = 60, reorder_percent = 50, reorder_ms = {}, upstream_reorder_ms = 0", skew_ms)));

    EXPECT_THAT(run.get_failures(), testing::IsEmpty());
    EXPECT_GT(compute_decoded_mbps(run, 4s, 8s), 9.5);
    EXPECT_NEAR(run.read_rows<SendRow>().back().estimate_mbps, 60, 6);
  }
}

TEST(HardLinkTest, FrameSizeLimitBoundsTheDelayOnASlowLink) {
  const auto simulate_link = [](bool limits_frame_size) {
    const SimulatedRun run(fmt::format(R"(
      duration_s = 12
      [[groups]]
      name = 'user'
      session_count = 1
      trace = 'traces/window_drag.csv'
      limits_frame_size = {}
      link = {{ capacity_mbps = 10 }})",
                                       limits_frame_size));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty());
    const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));
    return std::pair(summary["frame_delay"][0]["p99_ms"].get<double>(), compute_decoded_mbps(run, 2s, 12s));
  };
  const auto [unlimited_delay_ms, unlimited_mbps] = simulate_link(false);
  const auto [delay_ms, mbps] = simulate_link(true);
  EXPECT_GT(unlimited_delay_ms, 50);
  EXPECT_LT(delay_ms, 25);
  EXPECT_GT(mbps, unlimited_mbps * 0.9);
}

TEST(HardLinkTest, FixedKeyframesReturnAfterADipThroughJitter) {
  const SimulatedRun run(R"(
    duration_s = 18
    events = [{ at_s = 5, action = 'set_link', group = 'users', capacity_mbps = 3 },
              { at_s = 6, action = 'set_link', group = 'users', capacity_mbps = 300 }]
    [[groups]]
    name = 'users'
    session_count = 6
    trace = 'traces/window_drag.csv'
    adaptive = false
    link = { capacity_mbps = 300, delay_ms = 20, jitter_ms = 20 })");
  std::set<SessionId> session_ids;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (row.is_shown && row.time > 16s) session_ids.insert(row.session_id);
  }
  EXPECT_EQ(session_ids.size(), 6);
}

TEST(HardLinkTest, KeepsSendingDecodableFramesBehindLongQueueOfDownload) {
  const SimulatedRun run(
      format_link_scenario(16, "capacity_mbps = 50, queue_ms = 400",
                           "events = [{ at_s = 2, action = 'set_link', group = 'user', cross_traffic_flows = 1 }]"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const auto is_shown_behind_queue = [](const OutcomeRow& row) { return row.is_shown && row.time > 8s; };
  EXPECT_EQ(std::ranges::count_if(run.read_rows<OutcomeRow>(), is_shown_behind_queue), 0);
  EXPECT_GT(compute_decoded_mbps(run, 8s, 16s), 2);
}

TEST(HardLinkTest, FixedRateEncoderTakesNoQueueOfItsOwnForDownload) {
  for (const std::string_view link : {"capacity_mbps = 10, jitter_ms = 5", "capacity_mbps = 20, queue_ms = 10"}) {
    SCOPED_TRACE(link);
    const SimulatedRun run(fmt::format(R"(
      duration_s = 12
      events = [{{ at_s = 4, action = 'set_link', group = 'user', capacity_mbps = 2 }}]
      [[groups]]
      name = 'user'
      session_count = 2
      trace = 'traces/video.csv'
      size_scale = 0.6
      adaptive = false
      keyframe_bytes = 30000
      link = {{ {} }})",
                                       link));

    EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  }
}

TEST(HardLinkTest, RateGrowsBehindRadioThatSleeps) {
  // The link carries 11.8 Mbps.
  const SimulatedRun run(format_link_scenario(25, "capacity_mbps = 100, hold_ms = 90, hold_interval_ms = 102"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_GT(compute_decoded_mbps(run, 15s, 25s), 5);
}

TEST(HardLinkTest, BurstParitySparesLightFlowsTheRoundTrip) {
  const SimulatedRun run(R"(
    duration_s = 15
    cluster = { repair = 'burst_parity' }
    [[groups]]
    name = 'agents'
    session_count = 3
    trace = 'traces/call_center.csv'
    link = { delay_ms = 25, loss_percent = 2, loss_burst_length = 2 })");
  const auto summary = nlohmann::json::parse(std::ifstream(run.get_run_directory() / "summary.json"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_LT(summary["frame_delay"][0]["p99_ms"].get<double>(), 10);
  EXPECT_LT(summary["traffic"][0]["wire_per_payload"].get<double>(), 4);
}

TEST(HardLinkTest, FixedKeyframeCrossesADistantPolicerWithASmallerBucket) {
  const SimulatedRun run(R"(
    duration_s = 8
    [[groups]]
    name = "users"
    session_count = 3
    trace = "traces/call_center.csv"
    adaptive = false
    keyframe_bytes = 40000
    link = { capacity_mbps = 100, policer_mbps = 15, policer_burst_kb = 20, delay_ms = 130 })");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

}  // namespace
}  // namespace vuora
