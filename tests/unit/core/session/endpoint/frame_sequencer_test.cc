#include "core/session/endpoint/client/frame_sequencer.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FrameSequencerTest : public testing::Test, public FrameSequencer::Observer {
 protected:
  FrameSequencerTest() { sequencer_.start_epoch(0); }

  void handle_outcome(FrameOutcome outcome, Timestamp /*now*/) override {
    EXPECT_EQ(outcome.index, outcomes_.size());
    EXPECT_EQ(!outcome.payload.empty(), !outcome.loss_reason || outcome.loss_reason == LossReason::late);
    outcomes_.push_back(outcome.loss_reason ? get_enum_name(*outcome.loss_reason) : "shown");
  }
  [[nodiscard]] FrameAge measure_frame_age(Timestamp capture_time, Timestamp now) const override {
    return {now - capture_time, now - capture_time - propagation_delay_};
  }
  [[nodiscard]] LossReason explain_missing_frame(FrameIndex /*index*/, Timestamp /*now*/) const override {
    return LossReason::network_loss;
  }
  [[nodiscard]] Timestamp get_reordering_deadline(FrameIndex /*index*/) const override { return reordering_deadline_; }

  void add_frame(FrameIndex index, std::uint32_t reference_distance, Duration age = 10ms) {
    PooledBuffer storage = pool_.copy_bytes(view_as_bytes("frame"));
    const ByteView payload = storage.get_bytes();
    sequencer_.add_frame({{index, reference_distance, now_ - age}, std::move(storage), payload}, now_);
  }

  BufferPool pool_;
  FrameSequencer sequencer_{std::nullopt, *this};
  Timestamp now_{1s};
  Timestamp reordering_deadline_;
  Duration propagation_delay_{};
  std::vector<std::string_view> outcomes_;
};

TEST_F(FrameSequencerTest, ShowsReorderedAndDuplicatedFramesOnceInOrder) {
  std::vector<FrameIndex> indexes(200);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, std::mt19937(1));
  for (const FrameIndex index : indexes) add_frame(index / 2, index / 2 == 0 ? 0 : 1);

  EXPECT_EQ(outcomes_, std::vector<std::string_view>(100, "shown"));
}

TEST_F(FrameSequencerTest, DefersLateNoticeUntilReorderingDeadline) {
  reordering_deadline_ = now_ + 5ms;
  sequencer_.add_notice({0, 2, LossReason::late}, now_);
  add_frame(0, 0, 250ms);
  EXPECT_EQ(outcomes_.size(), 1U);
  EXPECT_EQ(sequencer_.get_next_timeout(), reordering_deadline_);

  sequencer_.handle_timeout(reordering_deadline_);
  EXPECT_EQ(outcomes_, (std::vector<std::string_view>{"late", "network_loss"}));
  EXPECT_EQ(sequencer_.get_next_timeout(), kNever);
}

TEST_F(FrameSequencerTest, WaitsLongerForANoticeWithSeveralMonitors) {
  sequencer_.add_monitors(2);
  for (FrameIndex index = 1; index < 200; ++index) add_frame(index, 0);
  ASSERT_THAT(outcomes_, IsEmpty());

  sequencer_.add_notice({0, 1, LossReason::shed}, now_);
  ASSERT_EQ(outcomes_.size(), 200);
  EXPECT_EQ(outcomes_[0], "shed");
}

TEST_F(FrameSequencerTest, DecodesLateFrameSoThatItsDependentIsShown) {
  add_frame(0, 0, 250ms);
  add_frame(1, 1, 240ms);

  EXPECT_THAT(outcomes_, ElementsAre("late", "shown"));
}

TEST_F(FrameSequencerTest, ExcludesPropagationDelayFromDeadline) {
  propagation_delay_ = 300ms;
  add_frame(0, 0, 540ms);
  add_frame(1, 1, 550ms);

  EXPECT_THAT(outcomes_, ElementsAre("shown", "late"));
}

TEST_F(FrameSequencerTest, ReportsLateFrameUntilNewerOneIsShown) {
  add_frame(0, 0, 250ms);
  sequencer_.add_notice({1, 1, LossReason::encoder_skipped}, now_);
  EXPECT_EQ(sequencer_.get_status().newest_late_index, 0);

  add_frame(2, 2);
  EXPECT_EQ(sequencer_.get_status().newest_late_index, std::nullopt);
}

TEST_F(FrameSequencerTest, AsksForNoReplacementOfLateFramesThatAreDisplayed) {
  sequencer_.set_late_frame_display(true);
  add_frame(0, 0, 300ms);
  add_frame(1, 1, 300ms);

  EXPECT_THAT(outcomes_, ElementsAre("late", "late"));
  EXPECT_EQ(sequencer_.get_status().last_decoded_index, 1);
  EXPECT_EQ(sequencer_.get_status().newest_late_index, std::nullopt);
}

TEST_F(FrameSequencerTest, ReportsNoDecodedFrameUntilKeyframeIsShown) {
  add_frame(0, 0, 250ms);
  add_frame(1, 1);
  EXPECT_EQ(sequencer_.get_status().last_decoded_index, std::nullopt);

  add_frame(2, 0);
  EXPECT_EQ(sequencer_.get_status().last_decoded_index, 2);
}

TEST_F(FrameSequencerTest, CountsTimeBehindMissingFrameTowardsDeadline) {
  add_frame(1, 1, 200ms);
  now_ += 60ms;
  add_frame(0, 0, 276ms);

  EXPECT_THAT(outcomes_, ElementsAre("late", "late"));
}

TEST_F(FrameSequencerTest, LosesDependentsUntilFramePredictedFromDecodedOne) {
  add_frame(0, 0);
  sequencer_.add_notice({1, 1, LossReason::shed}, now_);
  add_frame(2, 1);
  add_frame(3, 3);

  EXPECT_THAT(outcomes_, ElementsAre("shown", "shed", "reference_lost", "shown"));
  EXPECT_EQ(sequencer_.get_status().last_undecodable_index, 2);
  EXPECT_EQ(sequencer_.get_status().last_decoded_index, 3);
}

TEST_F(FrameSequencerTest, WaitsForRepeatedNoticeBeforeShowingKeyframe) {
  add_frame(1, 0);
  EXPECT_THAT(outcomes_, IsEmpty());
  sequencer_.add_notice({0, 1, LossReason::superseded}, now_ + 40ms);

  EXPECT_THAT(outcomes_, ElementsAre("superseded", "shown"));
}

TEST_F(FrameSequencerTest, JudgesUnacknowledgedFramesByWhatArrived) {
  add_frame(1, 0);
  sequencer_.add_notice({0, 2, LossReason::late}, now_);

  EXPECT_THAT(outcomes_, ElementsAre("network_loss", "shown"));
  EXPECT_EQ(sequencer_.get_status().last_undecodable_index, 0);
}

TEST_F(FrameSequencerTest, BoundsFramesThatWaitForNotice) {
  for (FrameIndex index = 1; index < 200; ++index) add_frame(index, 0);

  EXPECT_EQ(outcomes_.size(), 200);
}

TEST_F(FrameSequencerTest, RefusesReferenceToIndexThatRestartedDesktopReused) {
  add_frame(0, 0);
  add_frame(1, 1);
  sequencer_.start_epoch(1);
  add_frame(1, 0);
  add_frame(2, 1);

  EXPECT_THAT(outcomes_, ElementsAre("shown", "shown", "reference_lost"));
}

TEST_F(FrameSequencerTest, ShowsDeltaAfterLongRunOfSkippedTicks) {
  constexpr std::uint32_t kSkippedCount = 10'000;
  add_frame(0, 0);
  sequencer_.add_notice({1, kSkippedCount, LossReason::encoder_skipped}, now_);
  add_frame(kSkippedCount + 1, kSkippedCount + 1);
  while (sequencer_.get_next_timeout() != kNever) sequencer_.handle_timeout(now_);

  EXPECT_EQ(std::ranges::count(outcomes_, "encoder_skipped"), kSkippedCount);
  EXPECT_EQ(outcomes_.back(), "shown");
}

}  // namespace
}  // namespace vuora
