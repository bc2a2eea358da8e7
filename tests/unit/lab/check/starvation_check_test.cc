#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

class StarvationCheckTest : public testing::Test {
 protected:
  StarvationCheckTest() { run_.add_stream({}); }

  SyntheticRun run_{SyntheticRun::format_group("a", 1)};
};

TEST_F(StarvationCheckTest, FailsChannelThatDeliversNothingForOverFiveSeconds) {
  std::vector<ChannelRow>& rows = run_.get_rows<ChannelRow>();
  rows = {{.time = 500ms, .byte_count = 1'000}, {.stage = ChannelStage::read, .time = 5500ms, .byte_count = 1'000}};
  EXPECT_EQ(run_.find_broken_clauses(), "");
  rows.back().time += 1ms;
  EXPECT_EQ(run_.find_broken_clauses(), "no_starvation");
  rows.back() = {.stage = ChannelStage::read, .time = 600ms, .byte_count = 999};
  EXPECT_EQ(run_.find_broken_clauses(), "no_starvation");
}

TEST_F(StarvationCheckTest, PassesChannelThatWaitsWhileNoFrameIsShown) {
  run_.get_rows<ChannelRow>() = {{.time = 500ms, .byte_count = 1'000}};
  EXPECT_EQ(run_.count_violations(Clause::no_starvation), 1);
  run_.make_frames_late({3s, 3600ms});
  EXPECT_EQ(run_.count_violations(Clause::no_starvation), 0);
}

TEST_F(StarvationCheckTest, FailsAudioOfWhichNothingArrivesForOverFiveSeconds) {
  const auto add_message = [&](std::int64_t index, Duration time) {
    run_.add_row(MessageRow{.channel = MessageChannel::audio_down, .message_index = index, .time = time});
  };
  add_message(0, 500ms);
  add_message(1, 5500ms);
  EXPECT_EQ(run_.find_broken_clauses(), "");
  add_message(2, 5501ms);
  EXPECT_EQ(run_.find_broken_clauses(), "no_starvation");
}

}  // namespace
}  // namespace vuora
