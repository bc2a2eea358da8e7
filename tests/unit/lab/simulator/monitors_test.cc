// Sessions with several monitors.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "support/simulated_run.h"

namespace vuora {
namespace {

struct MonitorCounts {
  int frame_count = 0;
  int shown_count = 0;
  int keyframe_count = 0;
  int recovery_count = 0;  // Keyframes, and frames that are not predicted from the monitor's previous one.
  std::int64_t max_reference_distance = 0;
};

/// Counts the frames of session 0 that were captured from `start_time` on.
MonitorCounts count_frames(const SimulatedRun& run, MonitorId monitor_id, Duration start_time) {
  std::set<std::int64_t> shown_indexes;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (row.session_id == 0 && row.is_shown) shown_indexes.insert(row.frame_index);
  }
  MonitorCounts counts;
  std::int64_t previous_index = -1;
  for (const CapturedRow& row : run.read_rows<CapturedRow>()) {
    if (row.session_id != 0 || row.monitor_id != monitor_id || row.size_bytes == 0) continue;
    const bool is_recovery = row.is_keyframe || row.reference_index != previous_index;
    previous_index = row.frame_index;
    if (row.capture_time < start_time) continue;
    ++counts.frame_count;
    counts.shown_count += static_cast<int>(shown_indexes.count(row.frame_index));
    counts.keyframe_count += row.is_keyframe ? 1 : 0;
    counts.recovery_count += is_recovery ? 1 : 0;
    if (!row.is_keyframe) {
      counts.max_reference_distance = std::max(counts.max_reference_distance, row.frame_index - row.reference_index);
    }
  }
  return counts;
}

/// Returns the path of a trace without keyframes: `size` bytes at each `interval`.
std::string write_trace(const TemporaryDirectory& directory, std::string_view name, int size, Duration interval) {
  const std::filesystem::path path = directory.get_path() / name;
  std::ofstream(path) << fmt::format("timestamp_us,size_bytes,keyframe\n0,{0},0\n{1},{0},0\n", size, interval / 1us);
  return path.string();
}

class MonitorsTest : public testing::Test {
 protected:
  std::string format_scenario(int duration_s, std::string_view events, std::string_view details) {
    return fmt::format(
        "duration_s = {}\ncluster.gateway_count = 2\nevents = [{}]\n[[groups]]\nname = 'user'\nsession_count = 1\n"
        "gateway = 0\ntrace = '{}'\n{}",
        duration_s, events, write_trace(directory_, "steady.csv", 2'000, 16'667us), details);
  }

  std::string format_static_event(int monitor_id, Duration interval) {
    return fmt::format("{{at_s = 0.5, action = 'set_trace', group = 'user', monitor = {}, trace = '{}'}}", monitor_id,
                       write_trace(directory_, "caret.csv", 300, interval));
  }

  TemporaryDirectory directory_;
};

TEST_F(MonitorsTest, StaticMonitorNeedsNoKeyframeForCaret) {
  const SimulatedRun run(format_scenario(25, format_static_event(1, 10s), "monitor_count = 3"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const MonitorCounts counts = count_frames(run, 1, 1s);
  EXPECT_EQ(counts.shown_count, 2);
  EXPECT_EQ(counts.recovery_count, 0);
  EXPECT_GT(counts.max_reference_distance, kMaxReferenceDistance);
}

TEST_F(MonitorsTest, LossOnBusyMonitorCostsStaticOneNoRecovery) {
  const SimulatedRun run(format_scenario(8,
                                         format_static_event(1, 4s) +
                                             ", {at_s = 3, action = 'set_link', group = 'user', loss_percent = 100}, " +
                                             "{at_s = 3.3, action = 'set_link', group = 'user', loss_percent = 0}",
                                         "monitor_count = 2"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_GE(count_frames(run, 0, 1s).recovery_count, 1);
  EXPECT_EQ(count_frames(run, 1, 1s).shown_count, 1);
  EXPECT_EQ(count_frames(run, 1, 1s).recovery_count, 0);
}

TEST_F(MonitorsTest, KeyframeStormOnOneMonitorLeavesTheOthersFrames) {
  const SimulatedRun run(format_scenario(
      8,
      "{at_s = 3, action = 'force_keyframe', group = 'user', monitor = 0, size_bytes = 150000, repeat_every_s = 0.034, "
      "repeat_count = 120}",
      "monitor_count = 2\nlink.capacity_mbps = 20"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const MonitorCounts storm = count_frames(run, 0, 1s);
  EXPECT_LT(storm.shown_count, storm.frame_count - 30);
  const MonitorCounts other = count_frames(run, 1, 1s);
  EXPECT_GE(other.shown_count, other.frame_count * 99 / 100);
  EXPECT_EQ(other.keyframe_count, 0);
}

TEST_F(MonitorsTest, EachMonitorNeedsOneKeyframeAfterKillAndNoneAfterDrain) {
  for (const std::string_view action : {"kill_gateway", "drain_gateway"}) {
    const SimulatedRun run(format_scenario(
        8, format_static_event(3, 10s) + fmt::format(", {{at_s = 3, action = '{}', gateway = 0}}", action),
        "monitor_count = 4"));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty()) << action;
    for (MonitorId monitor_id = 0; monitor_id < 4; ++monitor_id) {
      EXPECT_EQ(count_frames(run, monitor_id, 1s).keyframe_count, action == "kill_gateway" ? 1 : 0)
          << action << " " << int{monitor_id};
    }
  }
}

TEST_F(MonitorsTest, MonitorsShareOneFairShare) {
  const SimulatedRun run(
      "duration_s = 8\ncluster.uplink_mbps = 20\n"
      "[[groups]]\nname = 'three'\nsession_count = 1\nmonitor_count = 3\ntrace = 'traces/video.csv'\nsize_scale = 3\n"
      "[[groups]]\nname = 'one'\nsession_count = 1\ntrace = 'traces/video.csv'\nsize_scale = 3\n");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  std::array<double, 2> sizes{};
  for (const WireRow& row : run.read_rows<WireRow>()) {
    if (row.time >= 3s) sizes.at(row.session_id) += row.wire_bytes;
  }
  EXPECT_NEAR(sizes[0] / sizes[1], 1, 0.1);
}

}  // namespace
}  // namespace vuora
