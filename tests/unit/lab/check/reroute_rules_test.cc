// Promise 5's rules for changes of gateway that keep the decoder's references.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

struct GatewayPeriod {
  GatewayId gateway = 0;
  Duration begin{};
  bool has_keyframe = false;
};

std::string format_event(double time_s, std::string_view keys) {
  return "[[events]]\nat_s = " + std::to_string(time_s) + "\ngateway = 0\n" + std::string(keys) + "\n";
}

std::string format_pause(double time_s, double duration_s) {
  return format_event(time_s, "action = 'pause_gateway'\nduration_s = " + std::to_string(duration_s));
}

/// Returns the broken clauses among resume_time, resume_keyframe and failover_cause, for a run of 12 s without loss.
std::string judge_changes(const std::string& events, const std::vector<GatewayPeriod>& periods,
                          const std::function<void(SyntheticRun&)>& edit_rows = {}) {
  SyntheticRun run("cluster.gateway_count = 2" + SyntheticRun::format_group("a", 1) + events, "0,1000,1\n", 12);
  run.add_stream({.end = periods.empty() ? 12s : periods.front().begin});
  for (std::size_t index = 0; index < periods.size(); ++index) {
    const GatewayPeriod& period = periods[index];
    const std::size_t first_index = run.get_rows<CapturedRow>().size();
    const Duration end = index + 1 < periods.size() ? periods[index + 1].begin : 12s;
    run.add_stream({.gateway = period.gateway, .begin = period.begin, .end = end});
    if (period.has_keyframe) continue;
    CapturedRow& frame = run.get_rows<CapturedRow>()[first_index];
    frame.is_keyframe = false;
    frame.reference_index = frame.frame_index - 1;
  }
  if (edit_rows) edit_rows(run);
  const RunAnalysis analysis = run.analyze_rows();
  std::string names;
  for (const Clause clause : {Clause::resume_time, Clause::resume_keyframe, Clause::failover_cause}) {
    if (analysis.clauses[clause].violation_count > 0) names += get_enum_name(clause);
  }
  return names;
}

TEST(RerouteRulesTest, AcceptsRerouteThatReturnsAfterShortStall) {
  EXPECT_EQ(judge_changes(format_pause(2, 0.2), {{1, 2s}, {0, 4s}}), "");
}

TEST(RerouteRulesTest, FailsRerouteWithoutStallOrReturnOrKeyframe) {
  EXPECT_NE(judge_changes("", {{1, 2s}, {0, 4s}}), "");
  EXPECT_NE(judge_changes(format_pause(2, 0.04), {{1, 2s}, {0, 4s}}), "");
  EXPECT_NE(judge_changes(format_pause(2, 0.2), {{1, 2s}}), "");
  EXPECT_NE(judge_changes(format_pause(2, 0.2), {{1, 2s}, {0, 7200ms}}), "");
  EXPECT_NE(judge_changes(format_pause(2, 0.7), {{1, 2s}}), "");
  EXPECT_NE(judge_changes(format_event(2, "action = 'kill_gateway'"), {{1, 2s}}), "");
}

TEST(RerouteRulesTest, RequiresKeyframeAfterLongPauseOfGrayFailure) {
  EXPECT_NE(judge_changes(format_pause(2, 0.7) + format_pause(3, 0.1), {{1, 2s}}), "");
}

TEST(RerouteRulesTest, RequiresKeyframeAfterGrayFailureThatEnds) {
  const std::string events = format_event(2, "action = 'set_ingest'\nloss_percent = 20") +
                             format_event(4.5, "action = 'set_ingest'\nloss_percent = 0");
  EXPECT_NE(judge_changes(events, {{1, 3s}}), "");
}

TEST(RerouteRulesTest, FailsRerouteForLossThatIsNoFault) {
  EXPECT_NE(judge_changes(format_event(1, "action = 'set_ingest'\nloss_percent = 3"), {{1, 2s}, {0, 4s}}), "");
}

TEST(RerouteRulesTest, FailsRerouteForOneLargeFrameThatReachedTheGatewayLate) {
  const auto delay_frame = [](SyntheticRun& run) {
    run.get_rows<CapturedRow>()[50].size_bytes = 300'000;
    run.get_rows<SendRow>()[50].enqueue_time += 41ms;
  };
  EXPECT_NE(judge_changes("", {{1, 2s}, {0, 4s}}, delay_frame), "");
}

TEST(RerouteRulesTest, FailsReturnWithoutCauseAfterLongFault) {
  EXPECT_NE(judge_changes(format_pause(2, 1.5), {{1, 2s, true}, {0, 5s}}), "");
}

TEST(RerouteRulesTest, FailsFailoverAtKeyframeAfterLoneStallEvenIfItReturns) {
  EXPECT_NE(judge_changes(format_pause(2, 0.2), {{1, 2500ms, true}, {0, 5s, true}}), "");
}

TEST(RerouteRulesTest, FailsSecondRerouteForOneStall) {
  EXPECT_NE(judge_changes(format_pause(2, 0.1), {{1, 2s}, {0, 2500ms}, {1, 3500ms}, {0, 6s}}), "");
}

TEST(RerouteRulesTest, FailsRerouteOfResentFramesAloneWithoutStall) {
  const auto resend_frame = [](SyntheticRun& run) {
    SendRow send = run.get_rows<SendRow>()[100];
    send.gateway = 1;
    send.is_resent = true;
    run.add_row(send);
    run.get_rows<OutcomeRow>()[100].gateway = 1;
  };
  EXPECT_NE(judge_changes("", {}, resend_frame), "");
}

}  // namespace
}  // namespace vuora
