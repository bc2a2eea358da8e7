#include "gateway/starvation_detector.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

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

}  // namespace
}  // namespace vuora
