#include "core/session/endpoint/common/transit_tracker.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// Adds a message, and returns its delay.
Duration receive_message(TransitTracker& tracker, Duration send_time, Duration arrival_time) {
  tracker.add_sample(Timestamp{send_time}, Timestamp{arrival_time});
  return tracker.compute_delay(Timestamp{send_time}, Timestamp{arrival_time});
}

TEST(TransitTrackerTest, MessageThatWaitedThroughASilenceKeepsItsDelay) {
  for (const Duration silence : {3s, 9s, 11s, 50s}) {
    TransitTracker tracker;
    EXPECT_EQ(receive_message(tracker, 0s, 10ms), 0s);
    EXPECT_EQ(receive_message(tracker, 100ms, 110ms + silence), silence);
    EXPECT_EQ(receive_message(tracker, 200ms + silence, 210ms + silence), 0s);
  }
}

TEST(TransitTrackerTest, SuspensionOfTheSenderCountsAsADelayForOneSecond) {
  TransitTracker tracker;
  EXPECT_EQ(receive_message(tracker, 0s, 10ms), 0s);
  EXPECT_EQ(receive_message(tracker, 100ms, 20s + 110ms), 20s);
  EXPECT_EQ(receive_message(tracker, 1100ms, 21s + 110ms), 0s);
}

}  // namespace
}  // namespace vuora
