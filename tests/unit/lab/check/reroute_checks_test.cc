// Promise 5's rules for a change of gateway that keeps the decoder's references.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

constexpr std::string_view kNoFault = "action = 'set_ingest'\nloss_percent = 0";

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

  [[nodiscard]] static std::string format_event(double time_s, std::string_view keys) {
    return "\n[[events]]\nat_s = " + std::to_string(time_s) + "\n" + std::string(keys);
  }

  /// Returns whether `true_reason` accepts that the frame captured at `time` was lost as session_moved.
  [[nodiscard]] bool is_move_reason_accepted(Duration time) {
    OutcomeRow& outcome = get_outcome(time);
    outcome.is_shown = outcome.is_decoded = false;
    outcome.reason = LossReason::session_moved;
    return run_->count_violations(Clause::true_reason) == 0;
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

TEST_F(RerouteChecksTest, AcceptsKeyframeOfTheFirstGatewayOnlyAfterRestartOfAnEndpoint) {
  const std::string restart = format_event(2.5, "action = 'restart_desktops'\ngroup = 'a'\nduration_s = 0.1");
  for (const bool has_restart : {false, true}) {
    for (const bool has_keyframe : {false, true}) {
      start_run(format_pause(0.4) + (has_restart ? restart : ""), {{1, 2100ms}, {0, 3s}});
      set_keyframe(3s, has_keyframe);
      EXPECT_EQ(run_->count_violations(Clause::resume_keyframe) == 0, has_restart && has_keyframe);
    }
  }
}

TEST_F(RerouteChecksTest, RequiresNoKeyframeForFaultThatBeganAfterTheSessionHadLeft) {
  for (const auto& [time_s, violation_count] : {std::pair(2.99, 1), {3.01, 0}}) {
    start_run(std::string(kNoFault) + format_event(time_s, "gateway = 0\n" + format_pause(1)), {{1, 3s}});
    EXPECT_EQ(run_->count_violations(Clause::resume_keyframe), violation_count);
  }
}

TEST_F(RerouteChecksTest, GivesCutOfGrayFailureThreeSecondsUnlessRerouteFollowedIt) {
  const std::string cuts =
      "action = 'partition'\nside = 'clients'\nduration_s = 0.35\nrepeat_every_s = 0.5\nrepeat_count = 12";
  for (const auto& [change_time, violation_count] : {std::pair(2100ms, 1), {4100ms, 0}}) {
    start_run(cuts, {{1, change_time}});
    // No frame arrives from the first cut until the change.
    for (Duration time = 2s; time < change_time; time += SyntheticRun::kFrameInterval)
      get_outcome(time).is_shown = get_outcome(time).is_decoded = false;
    set_keyframe(4200ms, true);
    EXPECT_EQ(run_->count_violations(Clause::resume_keyframe), violation_count);
  }
}

TEST_F(RerouteChecksTest, AcceptsRerouteAtKeyframeOnlyIfNoFrameFellIntoTheStall) {
  for (const bool has_frames : {false, true}) {
    start_run(format_pause(0.25), {{1, 2400ms}, {0, 3s}});
    set_keyframe(2400ms, true);
    const auto is_removed = [&](const auto& row) {
      return !has_frames && row.frame_index >= 99 && row.frame_index < 120;
    };
    std::erase_if(run_->get_rows<CapturedRow>(), is_removed);
    std::erase_if(run_->get_rows<SendRow>(), is_removed);
    std::erase_if(run_->get_rows<OutcomeRow>(), is_removed);
    EXPECT_EQ(run_->count_violations(Clause::failover_cause) > 0, has_frames);
  }
}

TEST_F(RerouteChecksTest, AcceptsLossInFailedRerouteOnlyWithStallAndFailedStandby) {
  for (const bool has_stall : {false, true}) {
    for (const bool has_failed_standby : {false, true}) {
      start_run(format_pause(has_stall ? 0.2 : 0.04) +
                    format_event(has_failed_standby ? 2.05 : 8, "action = 'kill_gateway'\ngateway = 1"),
                {});
      run_->add_delivery({0, 1, 1900ms, 1, 100});
      std::ranges::stable_sort(run_->get_rows<WireRow>(), {}, &WireRow::time);
      EXPECT_EQ(is_move_reason_accepted(2100ms), has_stall && has_failed_standby);
    }
  }
}

TEST_F(RerouteChecksTest, AcceptsReturnOfResentFramesAloneOnlyToTheFirstGateway) {
  for (const GatewayId gateway : {0, 2}) {
    start_run(std::string(kNoFault) + format_event(6, "gateway = 0\n" + format_pause(0.2)), {{1, 6100ms}});
    SendRow send = run_->get_rows<SendRow>().back();
    send.gateway = gateway;
    send.is_resent = true;
    run_->add_row(send);
    EXPECT_EQ(run_->count_violations(Clause::failover_cause), gateway == 0 ? 0 : 1);
  }
}

TEST_F(RerouteChecksTest, AcceptsLossInRerouteOnlyNearItsResentFrames) {
  for (const auto& [time, is_accepted] : {std::pair(2100ms, true), {2500ms, false}}) {
    start_run(format_pause(0.2), {});
    SendRow send = run_->get_rows<SendRow>()[100];
    send.gateway = 1;
    send.enqueue_time = 2090ms;
    send.is_resent = true;
    run_->add_row(send);
    EXPECT_EQ(is_move_reason_accepted(time), is_accepted);
  }
}

}  // namespace
}  // namespace vuora
