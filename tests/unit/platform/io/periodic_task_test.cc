#include "platform/io/periodic_task.h"

#include <gtest/gtest.h>

#include <deque>
#include <latch>

#include "support/wait_until.h"

namespace vuora {
namespace {

TEST(PeriodicTaskTest, RunsWhileManyOtherTasksAreBlocked) {
  constexpr int kBlockedCount = 20;
  std::latch release(1);
  std::atomic<int> blocked_count = 0;
  std::atomic<int> iteration_count = 0;
  std::deque<PeriodicTask> tasks;
  for (int index = 0; index < kBlockedCount; ++index) {
    tasks.emplace_back("blocked", [&] {
      ++blocked_count;
      release.wait();
      return 1h;
    });
  }
  tasks.emplace_back("counter", [&] { return ++iteration_count < 10 ? Duration{1ms} : Duration::max(); });
  EXPECT_TRUE(wait_until([&] { return blocked_count == kBlockedCount && iteration_count == 10; }));
  release.count_down();
}

TEST(PeriodicTaskTest, RunsAgainAfterRequestDuringIterationOrDelay) {
  std::latch release(1);
  std::atomic<int> iteration_count = 0;
  PeriodicTask task("requested", [&] {
    ++iteration_count;
    release.wait();
    return 1h;
  });
  ASSERT_TRUE(wait_until([&] { return iteration_count == 1; }));
  task.request_iteration();
  release.count_down();
  for (int expected_count = 2; expected_count < 20; ++expected_count) {
    ASSERT_TRUE(wait_until([&] { return iteration_count == expected_count; }));
    task.request_iteration();
  }
}

TEST(PeriodicTaskTest, CancelsRunningIterationAndWaitsForItsEnd) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> is_cancelled = false;
  bool has_ended = false;
  {
    const auto run_iteration = [&] {
      has_started = true;
      has_ended = wait_until([&] { return is_cancelled.load(); });
      return Duration{};
    };
    const PeriodicTask task("cancelled", run_iteration, [&] { is_cancelled = true; });
    ASSERT_TRUE(wait_until([&] { return has_started.load(); }));
  }
  EXPECT_TRUE(has_ended);
}

}  // namespace
}  // namespace vuora
