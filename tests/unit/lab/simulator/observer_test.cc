// What observers cost the users whom they watch.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/simulated_run.h"

namespace vuora {
namespace {

constexpr std::uint32_t kUserCount = 4;
constexpr Duration kJoinTime = 4s;

/// Covers the users' frames from kJoinTime on.
struct UserSummary {
  double mean_target_mbps = 0;
  int shown_count = 0;
  int lost_count = 0;
  int keyframe_count = 0;
  Duration min_keyframe_interval = Duration::max();
};

std::string format_scenario(std::string_view observer_keys, std::string_view events = "") {
  return fmt::format(
      "duration_s = 16\ncluster.gateway_count = 3\nevents = [{}]\n[[groups]]\nname = 'user'\nsession_count = {}\n"
      "trace = 'traces/video.csv'\naudio_hz = 50\ngateway = 0\nlink = {{capacity_mbps = 50, delay_ms = 15}}\n{}",
      events, kUserCount, observer_keys);
}

UserSummary summarize_users(const SimulatedRun& run) {
  UserSummary summary;
  std::map<std::uint32_t, Duration> keyframe_times;
  int frame_count = 0;
  for (const CapturedRow& row : run.read_rows<CapturedRow>()) {
    if (row.session_id >= kUserCount || row.capture_time < kJoinTime) continue;
    ++frame_count;
    summary.mean_target_mbps += row.target_mbps;
    if (!row.is_keyframe) continue;
    ++summary.keyframe_count;
    Duration& time = keyframe_times[row.session_id];
    if (time > 0s) summary.min_keyframe_interval = std::min(summary.min_keyframe_interval, row.capture_time - time);
    time = row.capture_time;
  }
  summary.mean_target_mbps /= frame_count;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (row.session_id < kUserCount && row.time >= kJoinTime)
      ++(row.is_shown ? summary.shown_count : summary.lost_count);
  }
  return summary;
}

void expect_unharmed_users(std::string_view observer_keys, std::string_view events = "") {
  static const UserSummary kBaseline = summarize_users(SimulatedRun(format_scenario("")));
  const SimulatedRun run(
      format_scenario(fmt::format("observer_count = 4\nobserver_start_s = 4\n{}", observer_keys), events));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const UserSummary summary = summarize_users(run);
  EXPECT_GE(summary.mean_target_mbps, 0.99 * kBaseline.mean_target_mbps);
  EXPECT_GE(summary.shown_count, kBaseline.shown_count - kUserCount);
  EXPECT_EQ(summary.lost_count, kBaseline.lost_count);
  EXPECT_GE(summary.keyframe_count, kUserCount);
  // The encoder answers a grant at its next tick.
  EXPECT_GE(summary.min_keyframe_interval, 2s - 34ms);
  testing::Test::RecordProperty(
      "summary",
      fmt::format("target {:.2f} of {:.2f} Mbps, {} of {} frames, {} keyframes", summary.mean_target_mbps,
                  kBaseline.mean_target_mbps, summary.shown_count, kBaseline.shown_count, summary.keyframe_count));
}

TEST(SimulatedObserverTest, JoinAndLeaveCostOneKeyframe) { expect_unharmed_users("observer_stop_s = 10"); }

TEST(SimulatedObserverTest, SlowLossyLinkLeavesUserRateAndFrames) {
  expect_unharmed_users("observer_link = {capacity_mbps = 1, delay_ms = 100, loss_percent = 5}");
}

TEST(SimulatedObserverTest, CrashLoopLeavesUserRateAndFrames) {
  expect_unharmed_users("",
                        "{at_s = 6, action = 'restart_clients', group = 'user.observers', duration_s = 0.2, "
                        "repeat_every_s = 0.7, repeat_count = 10}");
}

TEST(SimulatedObserverTest, FrozenClientLeavesUserRateAndFrames) {
  expect_unharmed_users("", "{at_s = 6, action = 'pause_clients', group = 'user.observers', duration_s = 5}");
}

TEST(SimulatedObserverTest, ResumesAfterSilentKill) {
  const SimulatedRun run(
      format_scenario("observer_count = 2", "{at_s = 8, action = 'kill_gateway', gateway = 0, silent = true}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  std::set<std::uint32_t> resumed_ids;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (row.is_decoded && row.gateway != 0 && row.time > 8s && row.time < 9s) resumed_ids.insert(row.session_id);
  }
  EXPECT_EQ(resumed_ids.size(), 3 * kUserCount);
}

}  // namespace
}  // namespace vuora
