// Promises 1 and 2. Each test damages the records of a correct run.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

class FrameChecksTest : public testing::Test {
 protected:
  FrameChecksTest() { run_.add_stream({}); }

  static void lose_frame(OutcomeRow& outcome, LossReason reason) {
    outcome.is_shown = false;
    outcome.is_decoded = false;
    outcome.reason = reason;
  }

  void add_input(MessageStage stage, std::initializer_list<std::int64_t> indexes) {
    for (const std::int64_t index : indexes) run_.add_row(MessageRow{0, MessageChannel::input, stage, 0, index, 1s});
  }

  SyntheticRun run_{SyntheticRun::format_group("a", 1)};
  std::vector<CapturedRow>& frames_ = run_.get_rows<CapturedRow>();
  std::vector<OutcomeRow>& outcomes_ = run_.get_rows<OutcomeRow>();
  std::vector<SendRow>& sends_ = run_.get_rows<SendRow>();
};

TEST_F(FrameChecksTest, FailsMissingOutcome) {
  EXPECT_EQ(run_.find_broken_clauses(), "");
  outcomes_.pop_back();
  EXPECT_EQ(run_.find_broken_clauses(), "one_outcome");
}

TEST_F(FrameChecksTest, FailsRepeatedOutcome) {
  outcomes_.push_back(outcomes_.back());
  EXPECT_EQ(run_.find_broken_clauses(), "one_outcome frame_order");
}

TEST_F(FrameChecksTest, FailsOutcomeOfFrameNeverCaptured) {
  outcomes_.push_back({.frame_index = 9'999, .time = 7s});
  EXPECT_EQ(run_.find_broken_clauses(), "one_outcome");
}

TEST_F(FrameChecksTest, FailsOlderFrameAfterNewer) {
  frames_[11].is_keyframe = true;
  std::swap(outcomes_[10], outcomes_[11]);
  EXPECT_EQ(run_.find_broken_clauses(), "frame_order");
}

TEST_F(FrameChecksTest, FailsWrongBytes) {
  ++outcomes_[10].checksum;
  EXPECT_EQ(run_.find_broken_clauses(), "checksum");
}

TEST_F(FrameChecksTest, AcceptsLateReferenceOnlyIfItWasDecoded) {
  lose_frame(outcomes_[298], LossReason::late);
  outcomes_[298].time = outcomes_[299].time = frames_[298].capture_time + 255ms;
  EXPECT_EQ(run_.find_broken_clauses(), "reference_chain");
  outcomes_[298].is_decoded = true;
  EXPECT_EQ(run_.find_broken_clauses(), "");
}

TEST_F(FrameChecksTest, FailsEveryReasonWithoutEvidence) {
  outcomes_.back().time = 5999ms;  // The session is still open.
  for (const LossReason reason : kEnumValues<LossReason>) {
    lose_frame(outcomes_.back(), reason);
    EXPECT_EQ(run_.analyze_rows().clauses[Clause::true_reason].violation_count, 1) << get_enum_name(reason);
  }
}

TEST_F(FrameChecksTest, RequiresTheGatewaysReasonForFrameThatNeverLeft) {
  lose_frame(outcomes_.back(), LossReason::network_loss);
  run_.add_row(RelayDropRow{.time = frames_.back().capture_time + 1ms});
  EXPECT_EQ(run_.find_broken_clauses(), "");

  sends_.back() = {.frame_index = sends_.back().frame_index, .is_discarded = true, .reason = LossReason::shed};
  EXPECT_EQ(run_.find_broken_clauses(), "true_reason ledger_discards");
  outcomes_.back().reason = LossReason::shed;
  run_.add_ledger_row("discarded", "shed", {2, {2'700}});
  EXPECT_EQ(run_.find_broken_clauses(), "");
}

TEST_F(FrameChecksTest, FailsFrameThatVanishesWhileTheSessionHasAGateway) {
  frames_[11].is_keyframe = true;
  sends_.erase(sends_.begin() + 10);
  lose_frame(outcomes_[10], LossReason::no_gateway);
  EXPECT_EQ(run_.find_broken_clauses(), "true_reason");
}

TEST_F(FrameChecksTest, FailsInputThatIsLostUnreportedOrAppliedTwice) {
  add_input(MessageStage::sent, {0, 1});
  add_input(MessageStage::received, {0});
  EXPECT_EQ(run_.find_broken_clauses(), "input_order");
  add_input(MessageStage::unconfirmed, {1});
  EXPECT_EQ(run_.find_broken_clauses(), "");
  add_input(MessageStage::received, {0});
  EXPECT_EQ(run_.find_broken_clauses(), "input_order");
}

TEST_F(FrameChecksTest, FailsReorderedInput) {
  add_input(MessageStage::sent, {0, 1});
  add_input(MessageStage::received, {1, 0});
  EXPECT_EQ(run_.find_broken_clauses(), "input_order");
}

TEST_F(FrameChecksTest, FailsEachDeadlineByOneNanosecond) {
  const Duration deadline = frames_.back().capture_time + 250ms;
  sends_.back().last_send_time = sends_.back().dequeue_time = deadline;
  outcomes_.back().time = deadline + 10ms;  // The one-way delay is no queue.
  EXPECT_EQ(run_.find_broken_clauses(), "");
  sends_.back().last_send_time += 1ns;
  EXPECT_EQ(run_.find_broken_clauses(), "send_deadline");
  sends_.back().dequeue_time += 1ns;
  outcomes_.back().time += 1ns;
  EXPECT_EQ(run_.find_broken_clauses(), "send_deadline queue_time show_deadline");
}

TEST_F(FrameChecksTest, FailsChannelBytesThatAreWrongRepeatedOrInvented) {
  std::vector<ChannelRow>& rows = run_.get_rows<ChannelRow>();
  const ChannelRow read{.stage = ChannelStage::read, .time = 2s, .byte_count = 600};
  rows = {{.time = 1s, .byte_count = 1'000}, read, read};
  rows.back().byte_count = 1'000;
  EXPECT_EQ(run_.find_broken_clauses(), "");
  for (const ChannelRow& last : {ChannelRow{.stage = ChannelStage::read, .time = 3s, .byte_count = 599},
                                 {.stage = ChannelStage::read, .time = 3s, .byte_count = 1'001},
                                 {.stage = ChannelStage::read, .is_corrupt = true, .time = 3s, .byte_count = 1'000},
                                 {.stage = ChannelStage::reset, .time = 3s}}) {
    rows.back() = last;
    EXPECT_EQ(run_.find_broken_clauses(), "channel_order") << last.byte_count;
  }
}

TEST_F(FrameChecksTest, FailsAcknowledgedChannelBytesThatNeverArrive) {
  std::vector<ChannelRow>& rows = run_.get_rows<ChannelRow>();
  rows = {{.time = 1s, .byte_count = 1'000},
          {.stage = ChannelStage::acknowledged, .time = 2s, .byte_count = 600},
          {.stage = ChannelStage::read, .time = 2s, .byte_count = 600}};
  EXPECT_EQ(run_.find_broken_clauses(), "");
  rows.back().byte_count = 599;
  EXPECT_EQ(run_.find_broken_clauses(), "channel_order");
  rows.pop_back();
  EXPECT_EQ(run_.find_broken_clauses(), "channel_order");
}

TEST(LateFrameTest, CountsLongerRouteOnlyUntilItsLastDatagramHasArrived) {
  for (const Duration age : {370ms, 371ms}) {
    SyntheticRun run(SyntheticRun::format_group("a", 1, "link.delay_ms = 300") +
                     "[[events]]\nat_s = 5.8\naction = 'set_link'\ngroup = 'a'\ndelay_ms = 5");
    run.add_stream({});
    run.get_rows<OutcomeRow>().back().time = 5980ms + age;
    EXPECT_EQ(run.find_broken_clauses(), age == 370ms ? "" : "show_deadline");
  }
}

TEST(LateFrameTest, FailsLateVerdictThatCountsPropagationDelay) {
  // The later stream is too short for the client to have measured its route.
  for (const auto& [begin, min_age] : {std::pair{1s, 415ms}, {0s, 505ms}}) {
    for (const Duration age : {min_age - 1ms, min_age}) {
      SyntheticRun run(SyntheticRun::format_group("a", 1, "link.delay_ms = 300"));
      run.add_stream({.begin = begin});
      run.make_frames_late({5980ms, 6s});
      run.get_rows<OutcomeRow>().back().time = 5980ms + age;
      EXPECT_EQ(run.find_broken_clauses(), age < min_age ? "true_reason" : "");
    }
  }
}

TEST(LateFrameTest, CountsShortestRoundTripOfNetworkBetweenHosts) {
  for (const auto& [host_index, min_age] : {std::pair{0U, 230ms}, {1U, 226ms}}) {
    for (const Duration age : {min_age - 1ms, min_age}) {
      SyntheticRun run(SyntheticRun::format_group("a", 1));
      run.add_row(SessionHostRow{.host_index = host_index});
      run.add_stream({});
      run.make_frames_late({5980ms, 6s});
      for (OutcomeRow& outcome : run.get_rows<OutcomeRow>()) outcome.time += outcome.frame_index == 100 ? 4ms : 15ms;
      run.get_rows<OutcomeRow>().back().time = 5980ms + age;
      EXPECT_EQ(run.find_broken_clauses(), age < min_age ? "true_reason" : "");
    }
  }
}

TEST_F(FrameChecksTest, FailsWithoutSendRecords) {
  sends_.clear();
  EXPECT_EQ(run_.find_broken_clauses(), "send_deadline");
}

}  // namespace
}  // namespace vuora
