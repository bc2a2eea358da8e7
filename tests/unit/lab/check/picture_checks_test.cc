// What users see: picture_age, screen_refresh and smooth seconds.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

constexpr const char* kStaticTrace = "0,1000,1\n20000,0,0\n60000000,0,0\n";

/// Counts the violations of picture_age when the frames captured in `length` from 1 s on are not shown.
std::int64_t count_old_pictures(Duration length, const std::string& keys = "") {
  SyntheticRun run(SyntheticRun::format_group("a", 1, keys));
  run.add_stream({.offered_mbps = 0.1, .wire_mbps = 0.2});
  run.make_frames_late({1s, 1s + length});
  return run.count_violations(Clause::picture_age);
}

TEST(PictureAgeTest, FailsPictureOverTwoSecondsOld) {
  EXPECT_EQ(count_old_pictures(1980ms), 0);
  EXPECT_EQ(count_old_pictures(2s), 1);
  EXPECT_EQ(count_old_pictures(1h), 1);
}

TEST(PictureAgeTest, ExemptsOnlyLinksAndEncodersOutsideThePromise) {
  for (const auto& [covered, exempt] :
       std::map<std::string, std::string>{{"adaptive = true", "adaptive = false"},
                                          {"link.capacity_mbps = 0.5", "link.capacity_mbps = 0.49"},
                                          {"link.policer_mbps = 0.5", "link.policer_mbps = 0.49"},
                                          {"link.loss_percent = 10", "link.loss_percent = 10.1"},
                                          {"link = { cross_traffic_flows = 1, queue_ms = 200 }",
                                           "link = { cross_traffic_flows = 1, queue_ms = 201 }"}}) {
    EXPECT_EQ(count_old_pictures(3s, covered), 1) << covered;
    EXPECT_EQ(count_old_pictures(3s, exempt), 0) << exempt;
  }
}

TEST(PictureAgeTest, TakesOutOnlyTheLengthOfAnOutage) {
  const std::string hold = "link = { hold_ms = 500, hold_interval_ms = 2500 }";
  EXPECT_EQ(count_old_pictures(2480ms, hold), 0);
  EXPECT_EQ(count_old_pictures(2500ms, hold), 1);
}

TEST(PictureAgeTest, FailsSessionWithoutAnyFrameWhateverItsLink) {
  const std::string keys = "adaptive = false\nlink.loss_percent = 100\n";
  EXPECT_EQ(SyntheticRun(SyntheticRun::format_group("a", 1, keys + "start_s = 1")).find_broken_clauses(),
            "picture_age");
  EXPECT_EQ(SyntheticRun(SyntheticRun::format_group("a", 1, keys + "start_s = 1.1")).find_broken_clauses(), "");
}

TEST(ScreenRefreshTest, RequiresAnotherFrameAfterTheNewestWasLost) {
  for (const Duration refresh_time : {2900ms, 3100ms}) {
    SyntheticRun run(SyntheticRun::format_group("a", 1), kStaticTrace);
    run.add_stream({.end = 2s});
    run.make_frames_late({1980ms, 2s});
    run.add_stream({.begin = refresh_time, .end = refresh_time + 1ms});
    EXPECT_EQ(run.count_violations(Clause::screen_refresh), refresh_time == 2900ms ? 0 : 1);
  }
}

TEST(SmoothSecondsTest, CountsStaticTicksAsSmoothAndSkippedTicksAsLost) {
  for (const bool is_skipped : {false, true}) {
    SyntheticRun run(SyntheticRun::format_group("a", 1), kStaticTrace);
    run.add_stream({.end = 2s});
    for (std::int64_t index = 100; index < 300; ++index) {
      const Duration time = index * SyntheticRun::kFrameInterval;
      run.add_row(CapturedRow{.frame_index = index, .capture_time = time, .is_skipped = is_skipped});
      run.add_row(OutcomeRow{.frame_index = index, .time = time + 30ms, .reason = LossReason::encoder_skipped});
    }
    const GroupStatistics group = run.analyze_rows().groups.front();
    EXPECT_EQ(group.pictures.smooth_second_count, is_skipped ? 1 : 5);
    EXPECT_EQ(group.pictures.freeze_count, is_skipped ? 1 : 0);
    EXPECT_EQ(group.lost_frame_counts[LossReason::encoder_skipped], is_skipped ? 200 : 0);
    EXPECT_EQ(group.frame_delays.get_sample_count(), is_skipped ? 250 : 50);
    EXPECT_EQ(run.find_broken_clauses(), is_skipped ? "picture_age" : "");
  }
}

TEST(SmoothSecondsTest, AgesPictureWhileDesktopRecordsNoTickOfChangingScreen) {
  SyntheticRun run(SyntheticRun::format_group("a", 1));
  run.add_stream({.end = 2s});
  EXPECT_EQ(run.analyze_rows().groups.front().pictures.smooth_second_count, 1);
  EXPECT_EQ(run.find_broken_clauses(), "picture_age");
}

}  // namespace
}  // namespace vuora
