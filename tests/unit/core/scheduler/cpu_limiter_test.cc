#include "core/scheduler/cpu_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vuora {
namespace {

class CpuLimiterTest : public testing::Test {
 protected:
  void update_limit(const WorkerLoad& load, double sent_mbps = 0) {
    limiter_.update_limit(load, WireRate::from_mbps(sent_mbps), WireRate::from_mbps(2'000), {}, now_ += 50ms);
  }

  /// Runs a worker that has a backlog from 80% of `capacity_mbps` on, and always has one from 100% on.
  void run_worker(double capacity_mbps, Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      const double load = get_limit_mbps() / capacity_mbps;
      update_limit({.saturated_fraction = std::clamp((load - 0.8) * 5, 0.0, 1.0)},
                   std::min(get_limit_mbps(), capacity_mbps));
    }
  }

  [[nodiscard]] double get_limit_mbps() const { return limiter_.get_limit().to_mbps(); }

  Timestamp now_{10s};
  CpuLimiter limiter_{WireRate::from_mbps(9'600)};
};

TEST_F(CpuLimiterTest, SlightShortageOnlyBatchesHeavyFlows) {
  run_worker(10'300, 2s);
  EXPECT_EQ(get_limit_mbps(), 9'600);
  EXPECT_EQ(limiter_.get_batch_policy().heavy.frame.to_duration(), 36ms);
  EXPECT_EQ(limiter_.get_batch_policy().light.cursor.to_duration(), 0ms);
}

TEST_F(CpuLimiterTest, LimitSettlesJustUnderCapacityWithoutDelayingLightFlows) {
  run_worker(7'000, 2s);
  EXPECT_NEAR(get_limit_mbps(), 6'750, 50);
  EXPECT_EQ(limiter_.get_batch_policy().light.frame.to_duration(), 0ms);
  EXPECT_EQ(limiter_.get_batch_policy().light.cursor.to_duration(), 0ms);
}

TEST_F(CpuLimiterTest, LightFramesWaitOnlyUnderLowLimit) {
  run_worker(3'000, 3s);
  EXPECT_EQ(limiter_.get_batch_policy().light.frame.to_duration(), 0ms);
  EXPECT_GE(limiter_.get_batch_policy().light.cursor.to_duration(), 17ms);
  run_worker(1'000, 3s);
  EXPECT_EQ(limiter_.get_batch_policy().light.frame.to_duration(), 100ms);
}

TEST_F(CpuLimiterTest, EveryMeasureEndsWithShortage) {
  run_worker(1'000, 3s);
  run_worker(20'000, 3s);
  EXPECT_EQ(get_limit_mbps(), 9'600);
  EXPECT_EQ(limiter_.get_batch_policy().get_max_delay(), 0ms);
  EXPECT_EQ(limiter_.get_batch_policy().heavy.cursor.to_duration(), 0ms);
}

TEST_F(CpuLimiterTest, SessionsWaitOnlyForLargeBurstThatStallsWorkers) {
  update_limit({.stall_fraction = 0.01, .opened_stream_count = 100});
  update_limit({.stall_fraction = 0.01, .opened_stream_count = 100});
  EXPECT_LT(limiter_.get_session_start_time(), now_);
  update_limit({.stall_fraction = 0.02, .opened_stream_count = 100});
  EXPECT_GT(limiter_.get_session_start_time(), now_);
  run_worker(20'000, 150ms);
  EXPECT_LT(limiter_.get_session_start_time(), now_);
}

}  // namespace
}  // namespace vuora
