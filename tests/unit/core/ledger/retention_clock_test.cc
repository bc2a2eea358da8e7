#include "core/ledger/retention_clock.h"

#include "core/ledger/ledger_fixture.h"

namespace vuora {
namespace {

RetentionClock create_calibrated_clock() {
  RetentionClock clock;
  clock.advance_time(RetentionClock::kCalibrationDuration, kFirstMinute);
  return clock;
}

TEST(RetentionClockTest, ExpiresNothingByTheWallClockOfItsFirstStart) {
  RetentionClock clock;
  clock.advance_time(23h, kFirstMinute + 10'000h);
  EXPECT_EQ(clock.get_time(), WallTime{});
  clock.advance_time(1h, kFirstMinute);
  EXPECT_EQ(clock.get_time(), kFirstMinute);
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

}  // namespace
}  // namespace vuora
