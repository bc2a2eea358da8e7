#include "core/session/gateway/freeze_monitor.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class FreezeMonitorTest : public testing::Test {
 protected:
  /// Every 20 ms, optionally captures a frame and delivers a datagram, and then reports `status_`.
  void advance_time(Duration duration, bool has_frames = true, bool has_deliveries = true) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      if (has_frames) monitor_.record_frame({.index = next_index_++, .capture_time = now_});
      now_ += 20ms;
      received_count_ += has_deliveries ? 1 : 0;
      monitor_.record_status(status_, received_count_, now_);
    }
  }

  Timestamp now_{1h};
  FrameIndex next_index_ = 0;
  std::int64_t received_count_ = 0;
  ClientStatus status_;
  FreezeMonitor monitor_{now_};
};

TEST_F(FreezeMonitorTest, AgeCountsFromFirstUnshownFrame) {
  advance_time(5s);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 5s);
  status_.last_decoded_index = next_index_ - 11;
  advance_time(20ms);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 220ms);
}

TEST_F(FreezeMonitorTest, LateFrameDoesNotEndFreeze) {
  advance_time(1s);
  status_.last_decoded_index = status_.newest_late_index = next_index_ - 1;
  advance_time(20ms);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 1020ms);
}

TEST_F(FreezeMonitorTest, StaticScreenAgesOnlyUntilItsLastFrameIsShown) {
  advance_time(60ms);
  status_.last_decoded_index = 1;
  advance_time(1s, false);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 1060ms);
  status_.last_decoded_index = 2;
  advance_time(1s, false);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 0ms);
}

TEST_F(FreezeMonitorTest, OutageIsNoFreeze) {
  advance_time(100ms);
  advance_time(3s, true, false);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 100ms);
  advance_time(40ms);
  EXPECT_EQ(monitor_.get_unconfirmed_age(), 20ms);
}

}  // namespace
}  // namespace vuora
