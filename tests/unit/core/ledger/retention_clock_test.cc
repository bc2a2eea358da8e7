#include "core/ledger/retention_clock.h"

#include "core/ledger/ledger_fixture.h"

namespace vuora {
namespace {

RetentionClock create_calibrated_clock() {
  RetentionClock clock;
  clock.advance_time(0s, kFirstMinute - RetentionClock::kCalibrationDuration);
  clock.advance_time(RetentionClock::kCalibrationDuration, kFirstMinute);
  return clock;
}

TEST(RetentionClockTest, ExpiresNothingByTheWallClockOfItsFirstStart) {
  RetentionClock clock;
  clock.advance_time(23h, kFirstMinute + 10'000h);
  EXPECT_EQ(clock.get_time(), WallTime{});
  clock.advance_time(1h, kFirstMinute);
  EXPECT_EQ(clock.get_time(), WallTime{});
  clock.advance_time(24h, kFirstMinute + 24h);
  EXPECT_EQ(clock.get_time(), kFirstMinute + 24h);
}

TEST(RetentionClockTest, NoWrongReadingDuringTheCalibrationPutsItAheadOrKeepsItBehind) {
  for (const Duration step : {-400'000h, -100h, 100h, 960h, 100'000h}) {
    for (Duration step_time = 1h; step_time <= 25h; step_time += 1h) {
      RetentionClock clock;
      for (Duration time = 1h; time <= 500h; time += 1h) {
        clock.advance_time(1h, kFirstMinute + time + (time == step_time ? step : 0h));
        ASSERT_LE(clock.get_time(), kFirstMinute + time) << step / 1h << " h at hour " << step_time / 1h;
      }
      ASSERT_EQ(clock.get_time(), kFirstMinute + 500h) << step / 1h << " h at hour " << step_time / 1h;
    }
  }
}

TEST(RetentionClockTest, CalibratesOnAGatewayThatStopsEachNight) {
  RetentionClock clock;
  for (int hour = 0; hour < 32; ++hour) clock.advance_time(1h, kFirstMinute + (hour / 8 * 24h) + (hour % 8 * 1h));
  EXPECT_TRUE(clock.is_calibrated());
}

TEST(RetentionClockTest, IgnoresStepsInBothDirections) {
  RetentionClock clock = create_calibrated_clock();
  clock.advance_time(4s, kFirstMinute + 10'000h);
  EXPECT_EQ(clock.get_time(), kFirstMinute + 5s);
  clock.advance_time(4s, WallTime{});
  EXPECT_EQ(clock.get_time(), kFirstMinute + 9s);
}

TEST(RetentionClockTest, ReachesTheWallClockAfterDowntime) {
  RetentionClock clock = create_calibrated_clock();
  clock.advance_time(100h, kFirstMinute + 124h);
  EXPECT_EQ(clock.get_time(), kFirstMinute + 124h);
}

using LogRetentionTest = LedgerFixture;

TEST_F(LogRetentionTest, FollowsTheRetentionClockAndNotTheWallClock) {
  add_closed_connection(100);
  advance_time(5s);
  now_.retention_limit = now_.wall;
  now_.wall += 10'000h;
  advance_time(3min);
  EXPECT_EQ(read_log_totals().sent, make_traffic(100));
  now_.retention_limit = now_.wall;
  advance_time(3min);
  EXPECT_EQ(read_log_totals().sent, Traffic{});
}

TEST_F(LogRetentionTest, KeepsEntriesFromABackwardStepDuringTheCalibration) {
  now_.running_duration = 1h;
  now_.wall -= 10'000h;
  advance_time(1s);
  add_closed_connection(100);
  advance_time(5s);
  now_.wall += 10'000h;
  now_.running_duration = std::chrono::days{24};
  advance_time(3min);
  EXPECT_EQ(read_log_totals().sent, make_traffic(100));
  now_.running_duration = std::chrono::days{26};
  advance_time(3min);
  EXPECT_EQ(read_log_totals().sent, Traffic{});
}

}  // namespace
}  // namespace vuora
