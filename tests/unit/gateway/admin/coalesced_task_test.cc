#include "gateway/admin/coalesced_task.h"

#include <gtest/gtest.h>

#include "support/wait_until.h"

namespace vuora {
namespace {

TEST(CoalescedTaskTest, BlockedRunDelaysNoCallerAndOneRunServesItsBacklog) {
  std::atomic<int> run_count = 0;
  std::atomic<bool> is_blocked = true;
  const auto run_operation = [&] {
    ++run_count;
    is_blocked.wait(true);
  };
  CoalescedTask task("test", "saving", run_operation, [] { return false; });
  std::uint64_t ticket = task.request_run();
  EXPECT_TRUE(wait_until([&] { return task.get_error(1ms) == "saving timed out"; }));
  for (int index = 0; index < 100; ++index) {
    ticket = task.request_run();
    EXPECT_EQ(task.wait_for_run(ticket, 1ms), "saving timed out");
  }
  is_blocked = false;
  is_blocked.notify_all();
  EXPECT_EQ(task.wait_for_run(ticket, 1h), std::nullopt);
  EXPECT_EQ(run_count, 2);
}

TEST(CoalescedTaskTest, ReportsAnErrorUntilARunSucceeds) {
  std::atomic<bool> is_failing = true;
  const auto run_operation = [&] {
    if (is_failing) throw std::runtime_error("the disk is full");
  };
  CoalescedTask task("test", "saving", run_operation, [] { return false; });
  EXPECT_EQ(task.wait_for_run(task.request_run(), 1h), "the disk is full");
  EXPECT_EQ(task.get_error(1h), "the disk is full");
  is_failing = false;
  EXPECT_EQ(task.wait_for_run(task.request_run(), 1h), std::nullopt);
  EXPECT_EQ(task.get_error(1h), "");
}

}  // namespace
}  // namespace vuora
