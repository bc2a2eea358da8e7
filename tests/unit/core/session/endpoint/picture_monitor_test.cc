#include "core/session/endpoint/picture_monitor.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(PictureMonitorTest, CountsOnlySecondsWithoutStalePicture) {
  PictureMonitor monitor;
  for (Duration time{}; time < 5s; time += 10ms) {
    // The first gap leaves the picture 140 ms old beyond the one-way delay. The second spans two seconds.
    const bool is_lost = (time > 500ms && time < 630ms) || (time > 1800ms && time < 2100ms);
    const auto reason = is_lost ? std::optional(LossReason::shed) : std::nullopt;
    monitor.record_outcome({.loss_reason = reason, .age = 50ms}, 40ms, Timestamp{time});
  }
  ClientRecord record;
  monitor.flush_counts(record, Timestamp{5s});
  monitor.flush_counts(record, Timestamp{7s});

  EXPECT_EQ(record.observed_seconds, 7);
  EXPECT_EQ(record.smooth_seconds, 3);
  EXPECT_EQ(record.lost_frame_counts[LossReason::shed], 12 + 29);
  EXPECT_EQ(record.shown_frame_count, 500 - 12 - 29);
}

}  // namespace
}  // namespace vuora
