#include "gateway/data_plane/starvation_detector.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(CoreProbeBackoffTest, OnlyFailedProbesDelayTheNext) {
  CoreProbeBackoff backoff;
  Timestamp now{1h};
  for (const Duration interval : {250ms, 500ms, 1'000ms, 2'000ms, 4'000ms, 4'000ms}) {
    ASSERT_TRUE(backoff.start_probe(now));
    now += interval;
    EXPECT_FALSE(backoff.start_probe(now - 1ms));
  }
  for (int thread_index = 0; thread_index < 8; ++thread_index) {
    ASSERT_TRUE(backoff.start_probe(now));
    backoff.record_success();
  }
  EXPECT_TRUE(backoff.start_probe(now));
  EXPECT_TRUE(backoff.start_probe(now + 250ms));
}

TEST(StarvationDetectorTest, LongPreemptionIsStarvation) {
  StarvationDetector detector;
  EXPECT_FALSE(detector.record_usage(10ms, {.cpu_time = 1s, .preemption_count = 5}));
  EXPECT_TRUE(detector.record_usage(50ms, {.cpu_time = 1003ms, .preemption_count = 6}));
}

TEST(StarvationDetectorTest, HalfOfCoreIsNoStarvation) {
  EXPECT_FALSE(StarvationDetector{}.record_usage(50ms, {.cpu_time = 25ms, .preemption_count = 6}));
}

TEST(StarvationDetectorTest, OneTimeSliceIsNoStarvation) {
  EXPECT_FALSE(StarvationDetector{}.record_usage(8ms, {.cpu_time = 100us, .preemption_count = 1}));
}

TEST(StarvationDetectorTest, StoppedProcessIsNoStarvation) {
  EXPECT_FALSE(StarvationDetector{}.record_usage(300ms, {.cpu_time = 3ms}));
}

bool is_starved_in_100_ms(const SchedulerTimes& times) {
  constexpr Timestamp kStartTime{1h};
  StarvationDetector detector;
  EXPECT_FALSE(detector.record_scheduler_times({.run_time = 1s, .wait_time = 1s}, kStartTime));
  EXPECT_FALSE(detector.needs_scheduler_times(kStartTime + 10ms));
  EXPECT_TRUE(detector.needs_scheduler_times(kStartTime + 100ms));
  return detector.record_scheduler_times({.run_time = 1s + times.run_time, .wait_time = 1s + times.wait_time},
                                         kStartTime + 100ms);
}

TEST(StarvationDetectorTest, LateWakeUpsAreStarvation) {
  EXPECT_TRUE(is_starved_in_100_ms({.run_time = 3ms, .wait_time = 80ms}));
}

TEST(StarvationDetectorTest, ThirdOfCoreIsNoStarvation) {
  EXPECT_FALSE(is_starved_in_100_ms({.run_time = 33ms, .wait_time = 67ms}));
}

TEST(StarvationDetectorTest, ShortWaitOfIdleThreadIsNoStarvation) {
  EXPECT_FALSE(is_starved_in_100_ms({.run_time = 100us, .wait_time = 20ms}));
}

}  // namespace
}  // namespace vuora
