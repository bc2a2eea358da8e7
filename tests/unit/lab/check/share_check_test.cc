// Promise 3. The uplink is 100 Mbps, so the flows share 96 Mbps.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

struct Load {
  double offered_mbps = 0;
  double wire_mbps = 0;
};

std::string format_scenario(std::string_view first_group_keys, int first_session_count = 1) {
  return "cluster.uplink_mbps = 100" + SyntheticRun::format_group("a", first_session_count, first_group_keys) +
         SyntheticRun::format_group("b", 1);
}

/// The last of `loads` is in a group with the default keys.
std::string judge_loads(std::string_view first_group_keys, const std::vector<Load>& loads) {
  SyntheticRun run(format_scenario(first_group_keys, static_cast<int>(loads.size()) - 1));
  for (std::uint32_t index = 0; index < loads.size(); ++index) {
    run.add_stream({.session_id = index,
                    .offered_mbps = loads[index].offered_mbps,
                    .wire_mbps = loads[index].wire_mbps,
                    .pacing_mbps = static_cast<float>(loads[index].wire_mbps)});
  }
  return run.find_broken_clauses();
}

/// Two backlogged flows send nothing for `silence` from 3 s on.
std::string judge_silence(Duration silence, const std::string& events, const std::vector<UplinkRow>& samples = {}) {
  SyntheticRun run(format_scenario("") + events);
  for (const UplinkRow& sample : samples) run.add_row(sample);
  for (const std::uint32_t session_id : {0, 1}) {
    run.add_stream({.session_id = session_id, .end = 3s, .offered_mbps = 70, .wire_mbps = 48});
    run.add_stream({.session_id = session_id, .begin = 3s, .end = 3s + silence, .offered_mbps = 70, .wire_mbps = 0});
    run.add_stream({.session_id = session_id, .begin = 3s + silence, .offered_mbps = 70, .wire_mbps = 48});
  }
  return run.find_broken_clauses();
}

TEST(ShareCheckTest, AllowsTenPercentAroundWeightedShare) {
  EXPECT_EQ(judge_loads("weight = 3", {{90, 72}, {90, 24}}), "");
  EXPECT_EQ(judge_loads("weight = 3", {{90, 69.7}, {90, 26.3}}), "");
  EXPECT_EQ(judge_loads("weight = 3", {{90, 69.5}, {90, 26.5}}), "fair_share");
  EXPECT_EQ(judge_loads("weight = 3", {{90, 74.3}, {90, 21.7}}), "");
  EXPECT_EQ(judge_loads("weight = 3", {{90, 74.5}, {90, 21.5}}), "fair_share");
}

TEST(ShareCheckTest, JudgesSessionsByTheirAccountsShare) {
  const std::string keys = "[[accounts]]\nname = 'a'\nweight = 3";
  EXPECT_EQ(judge_loads(keys, {{90, 36}, {90, 36}, {90, 24}}), "");
  EXPECT_EQ(judge_loads(keys, {{90, 32}, {90, 32}, {90, 32}}), "fair_share");
  EXPECT_EQ(judge_loads(keys, {{90, 40}, {90, 32}, {90, 24}}), "fair_share");
  EXPECT_EQ(judge_loads(keys, {{5, 6}, {90, 66}, {90, 24}}), "");
}

TEST(ShareCheckTest, HoldsAccountWithinTenPercentOfItsCap) {
  const std::string keys = "[[accounts]]\nname = 'a'\nmax_mbps = 20";
  EXPECT_EQ(judge_loads(keys, {{30, 10}, {30, 10}, {5, 6}}), "");
  EXPECT_EQ(judge_loads(keys, {{30, 8.8}, {30, 8.8}, {5, 6}}), "fair_share");
  // No session is backlogged, so only the account's total shows the excess.
  EXPECT_EQ(judge_loads(keys, {{5, 10.8}, {5, 10.8}, {5, 6}}), "");
  EXPECT_EQ(judge_loads(keys, {{5, 11.2}, {5, 11.2}, {5, 6}}), "fair_share");
}

TEST(ShareCheckTest, FailsEqualSharesThatLeaveTheUplinkIdle) {
  EXPECT_EQ(judge_loads("", {{90, 42}, {90, 42}}), "fair_share gateway_rate");
}

TEST(ShareCheckTest, GivesWhatLightFlowLeavesToBackloggedFlow) {
  EXPECT_EQ(judge_loads("", {{5, 6}, {95, 90}}), "");
  EXPECT_EQ(judge_loads("", {{5, 6}, {95, 48}}), "fair_share gateway_rate");
}

TEST(ShareCheckTest, FailsFlowThatTakesTheShareOfStarvedLightFlow) {
  EXPECT_EQ(judge_loads("", {{30, 6}, {95, 90}}), "fair_share");
}

TEST(ShareCheckTest, FailsFlowThatTakesTheHeadroomAboveThePacingRate) {
  EXPECT_EQ(judge_loads("weight = 10", {{70, 80}, {95, 17.4}}), "");
  EXPECT_EQ(judge_loads("weight = 10", {{70, 80}, {95, 17.9}}), "fair_share");
}

/// Session 0 is always backlogged. From 2 to 2.8 s it gets `wire_mbps`, session 1 has a burst and gets the rest of 64
/// Mbps, and session 2 is sent 32 Mbps while its client restarts.
std::int64_t count_violations_beside_resuming_flow(double wire_mbps) {
  SyntheticRun run(format_scenario("", 2) +
                   "[[events]]\nat_s = 2\naction = 'restart_clients'\ngroup = 'b'\nduration_s = 0.8");
  run.add_stream({.session_id = 2, .begin = 2s, .end = 2800ms, .wire_mbps = 32});
  run.add_stream({.session_id = 2, .begin = 2800ms});
  run.add_stream({.session_id = 1, .begin = 2s, .end = 2800ms, .offered_mbps = 44, .wire_mbps = 64 - wire_mbps});
  run.add_stream({.end = 2s, .offered_mbps = 120, .wire_mbps = 96});
  run.add_stream({.begin = 2s, .end = 2800ms, .offered_mbps = 120, .wire_mbps = wire_mbps});
  run.add_stream({.begin = 2800ms, .offered_mbps = 120, .wire_mbps = 94});
  return run.analyze_rows().clauses[Clause::fair_share].violation_count;
}

TEST(ShareCheckTest, CountsTheTrafficOfResumingFlowAsDemand) {
  EXPECT_EQ(count_violations_beside_resuming_flow(32), 0);
  EXPECT_GT(count_violations_beside_resuming_flow(42), 0);
}

TEST(ShareCheckTest, AllowsTheIdealServiceAboveTheLevelOfTheWindow) {
  // Session 1 is sent more than its share for 400 ms while it resumes, which lowers the level of the window's totals.
  SyntheticRun run(format_scenario("weight = 9") +
                   "[[events]]\nat_s = 2\naction = 'restart_clients'\ngroup = 'b'\nduration_s = 1");
  run.add_stream({.offered_mbps = 120, .wire_mbps = 92});
  run.add_stream({.session_id = 1, .begin = 2s, .end = 2400ms, .wire_mbps = 60});
  EXPECT_EQ(run.analyze_rows().clauses[Clause::fair_share].violation_count, 0);
}

TEST(ShareCheckTest, CapsShareAtTrueLinkCapacity) {
  EXPECT_EQ(judge_loads("link.capacity_mbps = 10", {{20, 9.2}, {95, 86.8}}), "");
  EXPECT_EQ(judge_loads("link.capacity_mbps = 10", {{20, 8.8}, {95, 87.2}}), "fair_share");
  EXPECT_EQ(judge_loads("link.capacity_mbps = 10", {{20, 11.2}, {95, 84.8}}), "fair_share");
}

struct SendPhase {
  Duration end{};
  double wire_mbps = 0;
};

/// Judges a backlogged flow whose link falls from 20 Mbps to `final_mbps` at 3 s. After `phases`, it sends at that
/// rate.
ClauseResult judge_link(int queue_ms, int final_mbps, std::vector<SendPhase> phases) {
  SyntheticRun run(
      format_scenario("link = { capacity_mbps = 20, queue_ms = " + std::to_string(queue_ms) + " }") +
      "[[events]]\nat_s = 3\naction = 'set_link'\ngroup = 'a'\ncapacity_mbps = " + std::to_string(final_mbps));
  phases.push_back({6s, static_cast<double>(final_mbps)});
  Duration begin{};
  for (const SendPhase& phase : phases) {
    run.add_stream({.begin = begin, .end = phase.end, .offered_mbps = 30, .wire_mbps = phase.wire_mbps});
    begin = phase.end;
  }
  run.add_stream({.session_id = 1});
  return run.analyze_rows().clauses[Clause::fair_share];
}

TEST(ShareCheckTest, ExemptsPauseThatDrainsUnavoidableQueueBeyondTheDeadline) {
  const ClauseResult result = judge_link(500, 4, {{3100ms, 20}, {3500ms, 0}});
  EXPECT_EQ(result.violation_count, 0);
  EXPECT_GT(result.exempt_count, 0);
  EXPECT_GT(judge_link(500, 4, {{3100ms, 20}, {3620ms, 0}}).violation_count, 0);
}

TEST(ShareCheckTest, FailsPauseThatDrainsQueueWithinTheDeadline) {
  EXPECT_GT(judge_link(500, 8, {{3100ms, 20}, {3240ms, 0}}).violation_count, 0);
}

TEST(ShareCheckTest, FailsPauseThatDrainsAvoidableQueue) {
  EXPECT_GT(judge_link(500, 20, {{4s, 21.6}, {4300ms, 0}}).violation_count, 0);
  EXPECT_GT(judge_link(500, 4, {{3300ms, 20}, {4500ms, 0}}).violation_count, 0);
  EXPECT_GT(judge_link(1000, 4, {{3240ms, 20}, {4100ms, 0}}).violation_count, 0);
}

TEST(ShareCheckTest, CountsNoBytesThatOverflowTheLinkQueue) {
  std::vector<SendPhase> phases;
  for (Duration time{}; time < 5s; time += 80ms) phases.insert(phases.end(), {{time + 40ms, 40}, {time + 80ms, 0}});
  EXPECT_EQ(judge_link(100, 20, phases).violation_count, 0);
  EXPECT_GT(judge_link(10, 20, phases).violation_count, 0);
}

TEST(ShareCheckTest, JudgesSumOfSharedLink) {
  const std::string link = "link = { capacity_mbps = 20, sessions_per_link = 2 }";
  EXPECT_EQ(judge_loads(link, {{20, 12}, {20, 8}, {1, 2}}), "");
  EXPECT_EQ(judge_loads(link, {{20, 8}, {20, 8}, {1, 2}}), "fair_share");
}

TEST(ShareCheckTest, ExemptsCrossTrafficOnlyWhereTheLinkIsTheLimit) {
  EXPECT_EQ(judge_loads("link = { capacity_mbps = 20, cross_traffic_flows = 1 }", {{20, 6}, {95, 90}}), "");
  EXPECT_EQ(judge_loads("link = { capacity_mbps = 500, cross_traffic_flows = 1 }", {{90, 40}, {90, 48}}), "fair_share");
}

TEST(ShareCheckTest, CountsSlidingWindowsOfBackloggedFlowsOnly) {
  SyntheticRun run(format_scenario("link.capacity_mbps = 10"));
  run.add_stream({.offered_mbps = 20, .wire_mbps = 10, .pacing_mbps = 10});
  run.add_stream({.session_id = 1});
  run.get_rows<CapturedRow>()[400].size_bytes = 4'000'000;  // One large frame is no backlog.
  EXPECT_NEAR(run.analyze_rows().clauses[Clause::fair_share].judged_count, 490, 10);
}

TEST(ShareCheckTest, TakesOnlyStallTimeBeyond40MillisecondsOutOfWindow) {
  const std::string pause = "[[events]]\nat_s = 3\naction = 'pause_gateway'\ngateway = 0\nduration_s = ";
  EXPECT_EQ(judge_silence(40ms, pause + "0.04"), "");
  EXPECT_EQ(judge_silence(120ms, pause + "0.04"), "fair_share gateway_rate");
  EXPECT_EQ(judge_silence(300ms, pause + "0.3"), "");
  EXPECT_EQ(judge_silence(340ms, pause + "0.3"), "fair_share gateway_rate");
  EXPECT_EQ(judge_silence(300ms, ""), "fair_share gateway_rate");
}

TEST(ShareCheckTest, JudgesSharesDuringGrayFailureByStalls) {
  SyntheticRun run(format_scenario("") +
                   "[[events]]\nat_s = 0.1\naction = 'pause_gateway'\ngateway = 0\nduration_s = 0.15\n"
                   "repeat_every_s = 0.5\nrepeat_count = 12");
  run.add_stream({.offered_mbps = 90, .wire_mbps = 60});
  run.add_stream({.session_id = 1, .offered_mbps = 90, .wire_mbps = 10});
  EXPECT_GT(run.count_violations(Clause::fair_share), 0);
}

TEST(ShareCheckTest, TakesOutTheShareOfTheStallItself) {
  // The floor is 0 from the start of the stall until 500 ms after the hold, so the stall excuses no deficit after it.
  const auto judge_pause = [](Duration pause) {
    SyntheticRun run(format_scenario("link = { capacity_mbps = 20, hold_ms = 200, hold_interval_ms = 3000 }") +
                     "[[events]]\nat_s = 3\naction = 'pause_gateway'\ngateway = 0\nduration_s = 0.2");
    run.add_stream({.end = 3s, .offered_mbps = 30, .wire_mbps = 20});
    run.add_stream({.begin = 3s, .end = 3s + pause, .offered_mbps = 30, .wire_mbps = 0});
    run.add_stream({.begin = 3s + pause, .offered_mbps = 30, .wire_mbps = 20});
    run.add_stream({.session_id = 1});
    return run.find_broken_clauses();
  };
  EXPECT_EQ(judge_pause(720ms), "");
  EXPECT_EQ(judge_pause(760ms), "fair_share");
}

TEST(ShareCheckTest, TakesGapInSamplesForStallOnlyIfGatewayHadTraffic) {
  for (const double offered_mbps : {0, 140}) {
    const UplinkRow last_sample{.time = 3s, .status = {.offered_rate = WireRate::from_mbps(offered_mbps)}};
    EXPECT_EQ(judge_silence(200ms, "", {last_sample, {.time = 3200ms}}),
              offered_mbps == 0 ? "fair_share gateway_rate" : "");
  }
}

TEST(ShareCheckTest, RequiresRiseOfCapacityToBeUsedOnlyAfter500Milliseconds) {
  EXPECT_EQ(judge_link(100, 28, {{3760ms, 20}}).violation_count, 0);
  EXPECT_GT(judge_link(100, 28, {{3800ms, 20}}).violation_count, 0);
}

TEST(ShareCheckTest, CapsShareAtPolicerRate) {
  EXPECT_EQ(judge_loads("link.policer_mbps = 10", {{20, 9.2}, {95, 86.8}}), "");
  EXPECT_EQ(judge_loads("link.policer_mbps = 10", {{20, 8.8}, {95, 87.2}}), "fair_share");
}

/// Judges two flows that offer 90 Mbps each.
std::string judge_limited_gateway(const std::string& scenario, double first_mbps, double second_mbps,
                                  Duration lowered_rate_end = 0s) {
  SyntheticRun run(scenario);
  for (Duration time{}; time < 6s; time += 10ms) {
    const double pacing_mbps = time < lowered_rate_end ? first_mbps + second_mbps : 96;
    run.add_row(UplinkRow{.time = time, .status = {.pacing_rate = WireRate::from_mbps(pacing_mbps)}});
  }
  run.add_stream({.offered_mbps = 90, .wire_mbps = first_mbps});
  run.add_stream({.session_id = 1, .offered_mbps = 90, .wire_mbps = second_mbps});
  return run.find_broken_clauses();
}

TEST(ShareCheckTest, DividesWhatCpuLimitedGatewayCarries) {
  const std::string scenario = "cluster.gateway_core_count = 1\n" + format_scenario("");
  EXPECT_EQ(judge_limited_gateway(scenario, 21, 19, 6s), "");
  EXPECT_EQ(judge_limited_gateway(scenario, 21, 19, 3s), "gateway_rate");
  EXPECT_EQ(judge_limited_gateway(scenario, 23, 17, 6s), "fair_share");
}

TEST(ShareCheckTest, DividesAndRequiresWhatSlowerRealUplinkCarries) {
  const std::string scenario =
      format_scenario("") + "[[events]]\nat_s = 0\naction = 'set_uplink'\ngateway = 0\ncapacity_mbps = 50";
  EXPECT_EQ(judge_limited_gateway(scenario, 23, 23), "");
  EXPECT_EQ(judge_limited_gateway(scenario, 27, 21), "fair_share");
  EXPECT_EQ(judge_limited_gateway(scenario, 22, 22), "gateway_rate");
}

TEST(ShareCheckTest, FailsGatewayThatHoldsAdaptiveEncodersAtLoweredRate) {
  for (const double pacing_mbps : {40, 80}) {
    SyntheticRun run(format_scenario(""));
    for (const std::uint32_t session_id : {0, 1})
      run.add_stream({.session_id = session_id, .offered_mbps = 17, .wire_mbps = 19});
    for (Duration time{}; time < 6s; time += 10ms) {
      run.add_row(UplinkRow{.time = time, .status = {.pacing_rate = WireRate::from_mbps(pacing_mbps)}});
    }
    EXPECT_EQ(run.find_broken_clauses(), pacing_mbps == 40 ? "gateway_rate" : "");
  }
}

/// Two sessions share a link. Together they are sent `first_mbps` until `change_time`, and then `second_mbps`.
std::int64_t count_link_rate_violations(const std::string& link_keys, double first_mbps, Duration change_time,
                                        double second_mbps) {
  SyntheticRun run(SyntheticRun::format_group("a", 2, "link = { sessions_per_link = 2, " + link_keys + " }"));
  for (const std::uint32_t session_id : {0, 1}) {
    run.add_stream({.session_id = session_id, .end = change_time, .wire_mbps = first_mbps / 2});
    run.add_stream({.session_id = session_id, .begin = change_time, .wire_mbps = second_mbps / 2});
  }
  return run.count_violations(Clause::link_rate);
}

TEST(LinkRateTest, BoundsSumOfSessionsAfterThreeSecondsOverTheSustainedRate) {
  EXPECT_EQ(count_link_rate_violations("capacity_mbps = 10", 30, 3s, 12.4), 0);
  EXPECT_GT(count_link_rate_violations("capacity_mbps = 10", 30, 3s, 12.6), 0);
  EXPECT_GT(count_link_rate_violations("capacity_mbps = 10", 30, 3200ms, 10), 0);
  EXPECT_EQ(count_link_rate_violations("capacity_mbps = 10", 9, 4s, 30), 0);
}

TEST(LinkRateTest, AddsBucketOfPolicerAndExemptsOutages) {
  EXPECT_EQ(count_link_rate_violations("policer_mbps = 10", 30, 3s, 12.9), 0);
  EXPECT_GT(count_link_rate_violations("policer_mbps = 10", 30, 3s, 13.1), 0);
  EXPECT_EQ(count_link_rate_violations("capacity_mbps = 10, hold_ms = 100, hold_interval_ms = 900", 30, 3s, 30), 0);
}

TEST(BurstChecksTest, FailsFlowBurstByOneByte) {
  // 5 ms at 8 Mbps, and one datagram, is 6,538 bytes. The stream's own send at 2 s has 1,000 of them.
  for (const std::uint32_t wire_bytes : {5'538, 5'539}) {
    SyntheticRun run(SyntheticRun::format_group("a", 1));
    run.add_stream({.pacing_mbps = 8});
    run.add_delivery({.time = 2s, .datagram_count = 4, .wire_bytes = wire_bytes});
    EXPECT_EQ(run.find_broken_clauses(), wire_bytes == 5'538 ? "" : "flow_burst");
  }
}

TEST(BurstChecksTest, FailsSmallSendsThatExceedThePacingRateOverTime) {
  SyntheticRun run(SyntheticRun::format_group("a", 1));
  run.add_stream({.wire_mbps = 2.02, .pacing_mbps = 2});
  EXPECT_EQ(run.find_broken_clauses(), "flow_burst");
}

TEST(BurstChecksTest, FailsGatewayBurstOfFlowsThatAreEachWithinTheirCeiling) {
  SyntheticRun run(format_scenario(""));
  for (const std::uint32_t session_id : {0, 1}) {
    run.add_stream({.session_id = session_id});
    run.add_delivery({.session_id = session_id, .time = 2s, .datagram_count = 21, .wire_bytes = 31'000});
  }
  EXPECT_EQ(run.find_broken_clauses(), "gateway_burst");
}

TEST(BurstChecksTest, LimitsBurstOnTheWireByLinkCapacityWhateverRateIsRecorded) {
  // 5 ms at 1.25 times 6.4 Mbps, and one datagram, is 6,538 bytes. The stream's own send has 1,000 of them.
  const auto judge_burst = [](const std::string& keys, Duration time, std::uint32_t wire_bytes) {
    SyntheticRun run(SyntheticRun::format_group("a", 1, "link.capacity_mbps = 6.4\n" + keys));
    run.add_stream({});
    run.add_delivery({.time = time, .datagram_count = 4, .wire_bytes = wire_bytes});
    return run.find_broken_clauses();
  };
  const std::string change = "[[events]]\nat_s = 2\naction = 'set_link'\ngroup = 'a'\ndelay_ms = 11";
  EXPECT_EQ(judge_burst("", 4s, 5'538), "");
  EXPECT_EQ(judge_burst("", 4s, 5'539), "pacing_rate");
  EXPECT_EQ(judge_burst("", 2900ms, 5'539), "");
  EXPECT_EQ(judge_burst(change, 4900ms, 5'539), "");
  EXPECT_EQ(judge_burst(change, 5100ms, 5'539), "pacing_rate");
  EXPECT_EQ(judge_burst("link.hold_ms = 10\nlink.hold_interval_ms = 900", 4s, 5'539), "pacing_rate");
}

}  // namespace
}  // namespace vuora
