#include "core/scheduler/frame_queue.h"

#include <gmock/gmock.h>

#include <map>

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// The flow drains 1,000 bytes per millisecond.
class FrameQueueTest : public testing::Test, protected FrameQueue::Observer {
 protected:
  void handle_frame_discarded(const Frame& frame, LossReason reason, Timestamp /*now*/) override {
    EXPECT_TRUE(discards_.emplace(frame.descriptor.index, reason).second);
  }
  void abandon_started_frame(FrameIndex index, LossReason reason, Timestamp /*now*/) override {
    abandoned_.emplace(index, reason);
  }

  void push_frame(std::int64_t size, std::uint32_t reference_distance, bool is_granted = false) {
    Frame frame{.descriptor = {next_index_++, reference_distance, forecast_.now},
                .enqueue_time = forecast_.now,
                .send_deadline = forecast_.now + kFrameDeadline};
    queue_.push_frame(std::move(frame), WireBytes{size}, is_granted, forecast_);
  }

  std::vector<FrameIndex> pop_frames() {
    std::vector<FrameIndex> indexes;
    while (const auto frame = queue_.pop_frame(forecast_.now)) indexes.push_back(frame->descriptor.index);
    return indexes;
  }

  ServiceForecast forecast_{.now = Timestamp{1s}, .rate = {1e6}};
  FrameIndex next_index_ = 0;
  FrameQueue queue_{0, *this};
  std::map<FrameIndex, LossReason> discards_;
  std::map<FrameIndex, LossReason> abandoned_;
};

TEST_F(FrameQueueTest, ShedsAtTailAndKeepsDraining) {
  push_frame(100'000, 0);
  push_frame(100'000, 1);
  push_frame(100'000, 1);
  push_frame(1'000, 1);
  EXPECT_THAT(discards_, ElementsAre(Pair(2, LossReason::shed), Pair(3, LossReason::reference_lost)));
  EXPECT_TRUE(queue_.needs_recovery());
  EXPECT_THAT(pop_frames(), ElementsAre(0, 1));
}

TEST_F(FrameQueueTest, PlannedKeyframeReplacesUsefulFramesOnlyIfItCanFinish) {
  forecast_.plan = {.rate = forecast_.rate};
  push_frame(20'000, 0);
  push_frame(20'000, 1);
  push_frame(280'000, 0);
  EXPECT_THAT(discards_, IsEmpty());
  EXPECT_EQ(queue_.find_useful_backlog(forecast_).size, WireBytes{40'000});
  push_frame(280'000, 0);
  EXPECT_THAT(discards_, ElementsAre(Pair(2, LossReason::superseded)));
  forecast_.plan->credit = {50'000};
  push_frame(280'000, 0);
  EXPECT_THAT(pop_frames(), ElementsAre(4));
}

TEST_F(FrameQueueTest, OfferedKeyframeReplacesRejectedFrameOnlyIfItHasAChance) {
  push_frame(600'000, 0, true);
  EXPECT_THAT(pop_frames(), ElementsAre(0));
  forecast_.now += 80ms;
  forecast_.started_size = WireBytes{520'000};
  forecast_.plan = {.rate = forecast_.rate, .is_started_frame_rejected = true};
  const auto offer_keyframe = [&](std::int64_t size) {
    queue_.push_frame({.descriptor = {next_index_++, 0, forecast_.now},
                       .enqueue_time = forecast_.now,
                       .send_deadline = forecast_.now + kFrameDeadline,
                       .offered_size = static_cast<std::size_t>(size)},
                      WireBytes{size}, false, forecast_);
  };
  offer_keyframe(600'000);
  EXPECT_THAT(abandoned_, IsEmpty());
  offer_keyframe(250'000);
  EXPECT_THAT(abandoned_, ElementsAre(Pair(0, LossReason::superseded)));
}

TEST_F(FrameQueueTest, KeyframeSupersedesLongQueue) {
  push_frame(90'000, 0);
  push_frame(90'000, 1);
  push_frame(50'000, 0);
  EXPECT_THAT(discards_, ElementsAre(Pair(0, LossReason::superseded), Pair(1, LossReason::superseded)));
  EXPECT_FALSE(queue_.needs_recovery());
  EXPECT_THAT(pop_frames(), ElementsAre(2));
}

TEST_F(FrameQueueTest, KeyframeKeepsShortQueue) {
  push_frame(10'000, 0);
  push_frame(50'000, 0);
  EXPECT_THAT(pop_frames(), ElementsAre(0, 1));
  EXPECT_THAT(discards_, IsEmpty());
}

TEST_F(FrameQueueTest, PrefersGrantedKeyframeAgainstForecast) {
  push_frame(300'000, 0);
  push_frame(300'000, 0, true);
  EXPECT_THAT(discards_, ElementsAre(Pair(0, LossReason::superseded)));
  EXPECT_THAT(pop_frames(), ElementsAre(1));
}

TEST_F(FrameQueueTest, KeepsOversizedKeyframesUntilTheAnswerArrives) {
  push_frame(300'000, 0);
  EXPECT_TRUE(queue_.needs_recovery());
  push_frame(300'000, 0);
  push_frame(50'000, 0, true);
  EXPECT_THAT(discards_, ElementsAre(Pair(0, LossReason::superseded), Pair(1, LossReason::superseded)));
}

TEST_F(FrameQueueTest, KeyframeReplacesStartedFrameThatNeedsMuchHigherRate) {
  push_frame(260'000, 0, true);
  EXPECT_THAT(pop_frames(), ElementsAre(0));
  forecast_.now += 100ms;
  forecast_.started_size = WireBytes{160'000};
  push_frame(260'000, 0);
  EXPECT_THAT(abandoned_, IsEmpty());
  forecast_.now += 50ms;
  push_frame(260'000, 0);
  EXPECT_THAT(abandoned_, ElementsAre(Pair(0, LossReason::superseded)));
}

TEST_F(FrameQueueTest, OverloadedFlowRequestsRecoveryBeforeItSheds) {
  forecast_.is_overloaded = true;
  forecast_.queue_delay_limit = 50ms;
  for (const std::uint32_t distance : {0, 1, 1, 1}) push_frame(20'000, distance);
  EXPECT_TRUE(queue_.needs_recovery());
  EXPECT_THAT(discards_, IsEmpty());
  push_frame(20'000, 0, true);
  EXPECT_THAT(discards_, ElementsAre(Pair(2, LossReason::superseded), Pair(3, LossReason::superseded)));
  EXPECT_FALSE(queue_.needs_recovery());
}

TEST_F(FrameQueueTest, OverloadedFlowKeepsOversizedDeltaOnlyToCoverTheAnswerDelay) {
  forecast_.is_overloaded = true;
  forecast_.answer_time = forecast_.now + 70ms;
  push_frame(10'000, 0);
  push_frame(300'000, 1);
  push_frame(300'000, 1);
  EXPECT_THAT(discards_, ElementsAre(Pair(2, LossReason::shed)));
}

TEST_F(FrameQueueTest, KeyframeSupersedesStartedFrameOnlyIfThatWouldExpire) {
  push_frame(200'000, 0);
  pop_frames();
  forecast_.now += 100ms;
  forecast_.started_size = WireBytes{140'000};
  push_frame(100'000, 0);
  EXPECT_THAT(abandoned_, IsEmpty());
  forecast_.now += 20ms;
  push_frame(200'000, 0);
  EXPECT_THAT(abandoned_, ElementsAre(Pair(0, LossReason::superseded)));
  EXPECT_THAT(pop_frames(), ElementsAre(2));
}

TEST_F(FrameQueueTest, ExpiredFrameDiscardsItsDependents) {
  push_frame(1'000, 0);
  forecast_.now += 100ms;
  push_frame(1'000, 1);
  push_frame(1'000, 0);
  forecast_.now += 150ms;
  EXPECT_THAT(pop_frames(), ElementsAre(2));
  EXPECT_THAT(discards_, ElementsAre(Pair(0, LossReason::deadline_expired), Pair(1, LossReason::reference_lost)));
}

TEST_F(FrameQueueTest, RecoversFromFrameBeforeLoss) {
  for (const std::uint32_t distance : {0, 1, 1}) push_frame(1'000, distance);
  pop_frames();
  queue_.invalidate_frame(1, forecast_.now);
  EXPECT_THAT(abandoned_, ElementsAre(Pair(2, LossReason::reference_lost)));
  EXPECT_TRUE(queue_.needs_recovery());
  push_frame(5'000, 3, true);
  EXPECT_FALSE(queue_.needs_recovery());
}

TEST_F(FrameQueueTest, KeepsReferenceAcrossLongRunOfSkippedTicks) {
  push_frame(1'000, 0);
  next_index_ = 100'000;
  push_frame(1'000, 100'000);
  push_frame(1'000, 5);
  EXPECT_THAT(pop_frames(), ElementsAre(0, 100'000));
}

TEST_F(FrameQueueTest, KeepsEveryMonitorsAnswerToOneGrant) {
  for (int monitor = 0; monitor < 4; ++monitor) push_frame(55'000, 0, monitor == 0);
  push_frame(1'000, 4);
  EXPECT_FALSE(queue_.needs_recovery());
  EXPECT_TRUE(queue_.has_unfinished_answer(false));
  EXPECT_THAT(pop_frames(), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_FALSE(queue_.has_unfinished_answer(false));
}

TEST_F(FrameQueueTest, NextTicksKeyframeSupersedesTheAnswerOfOneMonitor) {
  push_frame(100'000, 0, true);
  forecast_.now += 16ms;
  push_frame(100'000, 0);
  EXPECT_THAT(pop_frames(), ElementsAre(1));
}

TEST_F(FrameQueueTest, KeyframeKeepsTheFramesOfOtherMonitorsIfItIsOnTime) {
  for (const std::uint32_t distance : {0, 0, 2, 2}) push_frame(40'000, distance);
  forecast_.now += 16ms;
  push_frame(50'000, 0);
  EXPECT_THAT(discards_, IsEmpty());
}

TEST_F(FrameQueueTest, StormOnOneMonitorKeepsTheOtherMonitorsFrames) {
  forecast_.is_overloaded = true;
  for (const std::uint32_t distance : {0, 1}) push_frame(1'000, distance);
  std::ignore = pop_frames();
  for (int tick = 0; tick < 3; ++tick) {
    forecast_.now += 16ms;
    push_frame(150'000, 0);
    push_frame(1'000, 2);
  }
  EXPECT_THAT(pop_frames(), ElementsAre(3, 5, 6, 7));

  EXPECT_FALSE(queue_.has_broken_chain());
  queue_.invalidate_frame(7, forecast_.now);
  push_frame(1'000, 1);
  EXPECT_TRUE(queue_.has_broken_chain());
}

TEST_F(FrameQueueTest, KeepsRepeatedAnswerOfStaticMonitorsThatAreCapturedInTurn) {
  std::vector<FrameIndex> indexes;
  for (int answer = 0; answer < 2; ++answer) {
    forecast_.now += 300ms;
    for (int monitor = 0; monitor < 3; ++monitor) {
      push_frame(70'000, 0, monitor == 0);
      forecast_.now += 8ms;
    }
    indexes = pop_frames();
  }
  EXPECT_THAT(indexes, ElementsAre(3, 4, 5));
  EXPECT_TRUE(queue_.has_unfinished_answer(true));
}

TEST_F(FrameQueueTest, AnswerOfOverloadedMonitorsWaitsForNoDelta) {
  for (const std::uint32_t distance : {0, 0, 2, 2}) push_frame(20'000, distance);
  forecast_.is_overloaded = true;
  forecast_.now += 60ms;
  push_frame(60'000, 0, true);
  push_frame(60'000, 0);
  EXPECT_THAT(pop_frames(), ElementsAre(4, 5));
}

}  // namespace
}  // namespace vuora
