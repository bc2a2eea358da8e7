#include "core/session/endpoint/common/overload_monitor.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class OverloadMonitorTest : public testing::Test {
 protected:
  void receive_echoes(Duration lateness, Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      monitor_.set_common_lateness(lateness, true, now_ += 100ms);
      monitor_.update_state(0s, now_);
    }
  }

  OverloadMonitor monitor_{7};
  Timestamp now_{100s};
};

TEST_F(OverloadMonitorTest, IgnoresJitter) {
  receive_echoes(40ms, 5s);
  EXPECT_FALSE(monitor_.get_start_time());
  EXPECT_EQ(monitor_.get_tolerance(), 0s);
}

TEST_F(OverloadMonitorTest, OutlastsALongOverloadButNotABriefOne) {
  receive_echoes(300ms, 100ms);
  EXPECT_EQ(monitor_.get_start_time(), now_);
  EXPECT_EQ(monitor_.get_tolerance(), 600ms);
  receive_echoes(0s, 100ms);
  EXPECT_FALSE(monitor_.get_start_time());

  receive_echoes(300ms, 10s);
  receive_echoes(0s, 400ms);
  EXPECT_TRUE(monitor_.get_start_time());
  receive_echoes(0s, 3700ms);
  EXPECT_FALSE(monitor_.get_start_time());
}

TEST_F(OverloadMonitorTest, EndsWhenNoEchoArrivesAtAll) {
  receive_echoes(300ms, 10s);
  monitor_.update_state(0s, now_ + 1500ms);
  EXPECT_TRUE(monitor_.get_start_time());
  monitor_.update_state(0s, now_ + 1700ms);
  EXPECT_FALSE(monitor_.get_start_time());
  EXPECT_EQ(monitor_.get_tolerance(), 0s);
}

TEST_F(OverloadMonitorTest, TakesOnlyRepeatedPausesForAShortageOfCpuTime) {
  monitor_.update_state(5s, now_ += 5s);
  EXPECT_FALSE(monitor_.get_start_time());
  monitor_.update_state(200ms, now_ += 1s);
  EXPECT_FALSE(monitor_.get_start_time());
  monitor_.update_state(300ms, now_ += 400ms);
  EXPECT_TRUE(monitor_.get_start_time());
  EXPECT_EQ(monitor_.get_lateness(), 200ms);
}

}  // namespace
}  // namespace vuora
