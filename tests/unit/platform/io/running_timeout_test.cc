#include "platform/io/running_timeout.h"

#include <gtest/gtest.h>

#include <thread>

namespace vuora {
namespace {

TEST(RunningTimeoutTest, OutlastsAPauseThatExceedsIt) {
  int call_count = 0;
  EXPECT_TRUE(RunningTimeout(300ms).wait_for_event([&](Timestamp /*deadline*/) {
    if (++call_count == 1) std::this_thread::sleep_for(310ms);
    return call_count == 2;
  }));
}

TEST(RunningTimeoutTest, ExpiresAfterItsDuration) {
  const Timestamp start_time = get_monotonic_time();
  int call_count = 0;
  EXPECT_FALSE(RunningTimeout(220ms).wait_for_event([&](Timestamp deadline) {
    std::this_thread::sleep_until(deadline);
    return ++call_count > 2;
  }));
  EXPECT_GE(get_monotonic_time() - start_time, 220ms);
}

}  // namespace
}  // namespace vuora
