// Promise 5's rules for a change of gateway that keeps the decoder's references.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

class RerouteChecksTest : public testing::Test {
 protected:
  struct Leg {
    GatewayId gateway = 0;
    Duration begin{};
  };

  /// `event_keys` hit gateway 0 at 2 s. The session starts there, and begins each of `legs` at a delta frame.
  void start_run(std::string_view event_keys, std::initializer_list<Leg> legs) {
    const std::string event = event_keys.empty() ? "" : "[[events]]\nat_s = 2\ngateway = 0\n" + std::string(event_keys);
    run_.emplace("cluster.gateway_count = 3" + SyntheticRun::format_group("a", 1) + event, "0,1000,1\n", 10);
    Leg previous;
    for (const Leg& leg : legs) {
      run_->add_stream({.gateway = previous.gateway, .begin = previous.begin, .end = leg.begin});
      previous = leg;
    }
    run_->add_stream({.gateway = previous.gateway, .begin = previous.begin, .end = 10s});
    for (const Leg& leg : legs) set_keyframe(leg.begin, false);
  }

  void set_keyframe(Duration time, bool is_keyframe) {
    CapturedRow& frame = run_->get_rows<CapturedRow>().at(time / SyntheticRun::kFrameInterval);
    frame.is_keyframe = is_keyframe;
    frame.reference_index = is_keyframe ? -1 : frame.frame_index - 1;
  }

  [[nodiscard]] OutcomeRow& get_outcome(Duration time) {
    return run_->get_rows<OutcomeRow>().at(time / SyntheticRun::kFrameInterval);
  }

  /// Returns the broken clauses of promise 5.
  [[nodiscard]] std::string judge_run() {
    std::string names;
    for (const Clause clause : {Clause::resume_time, Clause::resume_keyframe, Clause::failover_cause}) {
      if (run_->count_violations(clause) > 0) names += (names.empty() ? "" : " ") + std::string(get_enum_name(clause));
    }
    return names;
  }

  [[nodiscard]] static std::string format_pause(double duration_s) {
    return "action = 'pause_gateway'\nduration_s = " + std::to_string(duration_s);
  }

  std::optional<SyntheticRun> run_;
};

TEST_F(RerouteChecksTest, PassesRerouteThatReturnsAfterStall) {
  start_run(format_pause(0.3), {{1, 2100ms}, {0, 7s}});
  EXPECT_EQ(judge_run(), "");
}

TEST_F(RerouteChecksTest, FailsRerouteWithoutStall) {
  start_run("", {{1, 2100ms}, {0, 3s}});
  EXPECT_EQ(judge_run(), "failover_cause");
}

TEST_F(RerouteChecksTest, FailsRerouteAfterStallOf40Milliseconds) {
  start_run(format_pause(0.04), {{1, 2100ms}, {0, 3s}});
  EXPECT_EQ(judge_run(), "failover_cause");
}

TEST_F(RerouteChecksTest, FailsRerouteThatReturnsLate) {
  start_run(format_pause(0.3), {{1, 2100ms}, {0, 7200ms}});
  EXPECT_EQ(judge_run(), "failover_cause");
}

TEST_F(RerouteChecksTest, FailsRerouteThatNeverReturns) {
  start_run(format_pause(0.3), {{1, 2100ms}});
  EXPECT_EQ(judge_run(), "failover_cause");
}

TEST_F(RerouteChecksTest, FailsRerouteThatEndsOnThirdGateway) {
  start_run(format_pause(0.3), {{1, 2100ms}, {2, 3s}});
  EXPECT_EQ(judge_run(), "failover_cause");
}

TEST_F(RerouteChecksTest, FailsSecondRerouteLongAfterTheStall) {
  start_run(format_pause(0.3), {{1, 2100ms}, {0, 3s}, {1, 6s}, {0, 7s}});
  EXPECT_EQ(judge_run(), "failover_cause");
}

TEST_F(RerouteChecksTest, RequiresKeyframeWithinTwoSecondsOfDeath) {
  for (const auto& [keyframe_time, expected] : {std::pair(3960ms, ""), {3980ms, "resume_time resume_keyframe"}}) {
    start_run("action = 'kill_gateway'", {{1, 2020ms}});
    set_keyframe(keyframe_time, true);
    EXPECT_EQ(judge_run(), expected);
  }
}

TEST_F(RerouteChecksTest, RequiresOtherGatewaysKeyframeAfterLongerStallEvenIfSessionReturns) {
  for (const auto& [keyframe_time, expected] : {std::pair(2800ms, ""), {3200ms, "resume_keyframe"}}) {
    start_run(format_pause(0.32), {{1, 2100ms}, {0, 3s}});
    set_keyframe(keyframe_time, true);
    EXPECT_EQ(judge_run(), expected);
  }
}

TEST_F(RerouteChecksTest, RequiresKeyframeAfterGrayFailure) {
  start_run("action = 'set_uplink'\nloss_percent = 20", {{1, 3s}});
  EXPECT_EQ(judge_run(), "resume_time resume_keyframe");
}

TEST_F(RerouteChecksTest, PassesDrainWithoutKeyframeOnlyIfItLosesNoFrame) {
  start_run("action = 'drain_gateway'", {{1, 3s}});
  EXPECT_EQ(judge_run(), "");

  get_outcome(2980ms).is_shown = false;
  get_outcome(2980ms).reason = LossReason::late;
  EXPECT_EQ(judge_run(), "resume_keyframe");

  set_keyframe(4s, true);
  EXPECT_EQ(judge_run(), "");
}

}  // namespace
}  // namespace vuora
