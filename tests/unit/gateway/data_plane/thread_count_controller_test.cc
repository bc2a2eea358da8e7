#include "gateway/data_plane/thread_count_controller.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class ThreadCountControllerTest : public testing::Test {
 protected:
  static constexpr std::size_t kWorkerCount = 7;

  /// Spreads `core_count` cores of work evenly over the workers for `duration`, and returns the final thread count.
  /// The first worker also gets `first_worker_cores`.
  std::size_t apply_load(double core_count, Duration duration, double first_worker_cores = 0) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      const Timestamp start_time = now_;
      now_ += ThreadCountController::kReportInterval;
      const std::size_t thread_count = controller_.get_thread_count();
      for (std::size_t index = 0; index < thread_count; ++index) {
        const std::size_t worker_count = (kWorkerCount - index + thread_count - 1) / thread_count;
        const double demand =
            (core_count * static_cast<double>(worker_count) / kWorkerCount) + (index == 0 ? first_worker_cores : 0);
        controller_.report_load(index, from_seconds(std::min(demand, 1.0) * to_seconds(now_ - start_time)), start_time,
                                now_);
      }
    }
    return controller_.get_thread_count();
  }

  Timestamp now_;
  ThreadCountController controller_{kWorkerCount, now_};
};

TEST_F(ThreadCountControllerTest, UsesTheFewestThreadsThatCarryTheLoad) {
  EXPECT_EQ(apply_load(4.5, 2s), 7);
  EXPECT_EQ(apply_load(2.4, 2s), 4);
  EXPECT_EQ(apply_load(1.2, 2s), 2);
  EXPECT_EQ(apply_load(0.5, 2s), 1);
}

TEST_F(ThreadCountControllerTest, PairsItsWorkersWithin20MillisecondsOfAStormAndSeparatesThemWithin60) {
  ASSERT_EQ(apply_load(0.1, 2s), 1);
  EXPECT_EQ(apply_load(5.0, 20ms), 4);
  EXPECT_EQ(apply_load(5.0, 40ms), 7);
}

TEST_F(ThreadCountControllerTest, UsesTheFewestThreadsThatCanUseAQuota) {
  EXPECT_TRUE(controller_.set_quota(2));
  EXPECT_FALSE(controller_.set_quota(2));
  // With two threads, one would run four of the seven workers, and so limit them to 1.75 cores.
  EXPECT_EQ(apply_load(7, 1s), 3);
  for (const auto& [quota, thread_count] : {std::pair{0.5, 1}, {1, 1}, {3.5, 4}, {5, 7}, {1.75, 2}, {0, 7}}) {
    controller_.set_quota(quota);
    EXPECT_EQ(apply_load(7, 1s), thread_count) << quota;
  }
}

TEST_F(ThreadCountControllerTest, LeavesABusyWorkerAloneOnItsThread) {
  for (int step = 0; step < 100; ++step) ASSERT_EQ(apply_load(0.7, 10ms, 0.8), 7);
}

TEST_F(ThreadCountControllerTest, KeepsAThreadForTwoWorkersBetweenRepeatedBursts) {
  for (int burst_index = 0; burst_index < 20; ++burst_index) {
    apply_load(7.0, 10ms);
    EXPECT_GE(apply_load(0.1, 150ms), 4);
  }
}

TEST_F(ThreadCountControllerTest, RarelyRetriesACountThatWasTooLow) {
  apply_load(4.0, 30s);
  int low_step_count = 0;
  for (int step = 0; step < 3'000; ++step) low_step_count += apply_load(4.0, 10ms) < 7 ? 1 : 0;
  EXPECT_LE(low_step_count, 15);
}

TEST_F(ThreadCountControllerTest, DoublesOnceWhenSeveralThreadsReportTheSameOverload) {
  ASSERT_EQ(apply_load(1.2, 2s), 2);
  EXPECT_EQ(apply_load(2.4, 100ms), 4);
}

}  // namespace
}  // namespace vuora
