#include "core/session/endpoint/client/picture_monitor.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class PictureMonitorTest : public testing::Test {
 protected:
  /// Records an outcome and an echo every 10 ms.
  void run_frames(Duration duration, std::optional<LossReason> reason = std::nullopt) {
    const ByteView payload = !reason || reason == LossReason::late ? view_as_bytes("frame") : ByteView{};
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      monitor_.record_contact(now_);
      monitor_.record_outcome({.loss_reason = reason, .payload = payload, .age = reason ? 400ms : 50ms}, 40ms, now_);
    }
  }

  void run_without_frames(Duration duration, bool has_contact) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      if (has_contact) monitor_.record_contact(now_);
      monitor_.flush_counts(record_, now_);
    }
  }

  /// Returns the observed and the smooth seconds.
  std::pair<int, int> count_seconds() {
    monitor_.flush_counts(record_, now_);
    return {record_.observed_seconds, record_.smooth_seconds};
  }

  PictureMonitor monitor_;
  ClientRecord record_;
  Timestamp now_;
};

TEST_F(PictureMonitorTest, CountsOnlySecondsWithoutStalePicture) {
  run_frames(500ms);
  run_frames(120ms, LossReason::shed);
  run_frames(1180ms);
  run_frames(300ms, LossReason::shed);
  run_frames(3s);

  EXPECT_EQ(count_seconds(), std::pair(5, 3));
  EXPECT_EQ(record_.lost_frame_counts[LossReason::shed], 12 + 30);
  EXPECT_EQ(record_.shown_frame_count, 510 - 12 - 30);
}

TEST_F(PictureMonitorTest, CountsStaticScreenAsSmoothAndLosesNothing) {
  run_frames(10ms);
  run_frames(10s, LossReason::encoder_skipped);
  run_without_frames(10500ms, true);

  EXPECT_EQ(count_seconds(), std::pair(20, 20));
  EXPECT_EQ(record_.lost_frame_counts, ClientRecord{}.lost_frame_counts);
  EXPECT_EQ(monitor_.get_statistics().lost_frame_counts, ClientRecord{}.lost_frame_counts);
}

TEST_F(PictureMonitorTest, CountsOutageAsUnsmoothOnlyIfTheScreenChanged) {
  run_frames(1500ms);
  run_without_frames(5s, false);
  EXPECT_EQ(count_seconds(), std::pair(1, 1));
  run_frames(1s);
  EXPECT_EQ(count_seconds(), std::pair(7, 7));

  run_without_frames(5s, false);
  run_frames(10ms, LossReason::connection_lost);
  run_frames(2s);
  EXPECT_EQ(count_seconds(), std::pair(14, 8));
}

TEST_F(PictureMonitorTest, CountsSessionWhoseFramesAreAllLate) {
  run_frames(5s, LossReason::late);

  EXPECT_EQ(count_seconds(), std::pair(5, 0));
}

TEST_F(PictureMonitorTest, CountsSessionThatNeverGetsAPicture) {
  run_frames(5s, LossReason::keyframe_too_large);

  EXPECT_EQ(count_seconds(), std::pair(5, 0));
}

TEST_F(PictureMonitorTest, CountsEveryLossButNoSecondOfSuspension) {
  run_frames(5500ms);
  now_ += 10min;
  run_without_frames(3s, false);
  run_frames(500ms, LossReason::no_gateway);
  run_frames(5s);

  EXPECT_EQ(count_seconds(), std::pair(5 + 8, 5 + 4));
  EXPECT_EQ(record_.lost_frame_counts[LossReason::no_gateway], 50);
  EXPECT_EQ(monitor_.get_statistics().lost_frame_counts, record_.lost_frame_counts);
}

TEST_F(PictureMonitorTest, CountsFailureToResumeAfterSuspension) {
  run_frames(5500ms);
  now_ += 10min;
  run_frames(30s, LossReason::network_loss);

  EXPECT_EQ(count_seconds(), std::pair(5 + 30, 5));
}

}  // namespace
}  // namespace vuora
