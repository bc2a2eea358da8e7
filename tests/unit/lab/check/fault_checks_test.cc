// Promises 4 and 5.

#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

constexpr Traffic kDatagram{1, {1'000}};  // One send of the default stream, which makes 25 in 100 ms.
constexpr std::string_view kKill = "action = 'kill_gateway'\n";
constexpr std::string_view kKillAndWipe =
    "action = 'kill_gateway'\n[[events]]\nat_s = 5\ngateway = 0\naction = 'start_gateway'\nwipe = true";

/// Returns a scenario of one session in which `fault_keys` hit gateway 0 at 2 s.
std::string format_fault_scenario(std::string_view fault_keys, std::string_view group_keys = "",
                                  int gateway_count = 2) {
  return "cluster.gateway_count = " + std::to_string(gateway_count) + SyntheticRun::format_group("a", 1, group_keys) +
         "[[events]]\nat_s = 2\ngateway = 0\n" + std::string(fault_keys);
}

/// The first frame from gateway 1 is shown `resume_time` after the fault.
void add_failover(SyntheticRun& run, Duration resume_time) {
  run.add_stream({.end = 2s});
  run.add_stream({.gateway = 1, .begin = 2s + resume_time - SyntheticRun::kFrameLatency});
}

std::string judge_failover(const std::string& scenario, Duration resume_time) {
  SyntheticRun run(scenario);
  add_failover(run, resume_time);
  return run.find_broken_clauses();
}

std::string judge_missing_tail(std::string_view fault_keys, std::int64_t datagram_count, bool is_complete = false) {
  SyntheticRun run(format_fault_scenario(fault_keys));
  add_failover(run, 1s);
  for (const std::string_view state : {"sent", "delivered"}) {
    run.add_ledger_row(state, "", {}, {.is_complete = is_complete});
  }
  auto& rows = run.get_rows<LedgerRow>();
  const auto tail_end = std::ranges::find(rows, 1, &LedgerRow::gateway);
  rows.erase(tail_end - (2 * datagram_count), tail_end);
  // The client cannot settle what the relay dropped.
  const auto drop_count = static_cast<std::uint32_t>(datagram_count);
  run.add_row(RelayDropRow{.time = 2s, .datagram_count = drop_count, .wire_bytes = drop_count * 1'000});
  return run.find_broken_clauses();
}

class LedgerChecksTest : public testing::Test {
 protected:
  LedgerChecksTest() { run_.add_stream({}); }

  /// Moves one datagram from `delivered` to another state.
  void reclassify_datagram(std::string_view state, std::string_view cause) {
    run_.get_rows<LedgerRow>().erase(std::ranges::find(run_.get_rows<LedgerRow>(), "delivered", &LedgerRow::get_state));
    run_.add_ledger_row(state, cause, kDatagram);
  }

  SyntheticRun run_{SyntheticRun::format_group("a", 1)};
};

TEST_F(LedgerChecksTest, FailsStatesThatDoNotAddUp) {
  run_.add_ledger_row("dropped", "unknown", {0, {1}});
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_balance");
}

TEST_F(LedgerChecksTest, FailsDatagramInFlightAfterClose) {
  reclassify_datagram("in_flight", "");
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_balance");
}

TEST_F(LedgerChecksTest, FailsDropWithoutCause) {
  reclassify_datagram("dropped", "");
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_balance");
}

TEST_F(LedgerChecksTest, FailsOneUnrecordedByteWithoutKill) {
  ++run_.get_rows<WireRow>().back().wire_bytes;
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_sent");
}

TEST_F(LedgerChecksTest, RequiresLossToMatchTheRelaysDrops) {
  run_.add_row(RelayDropRow{.time = 1s, .datagram_count = 1, .wire_bytes = 1'000});
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_delivery");
  reclassify_datagram("recovered", "network_loss");
  EXPECT_EQ(run_.find_broken_clauses(), "");
  reclassify_datagram("dropped", "network_loss");
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_delivery");
}

TEST_F(LedgerChecksTest, AllowsUnknownFateOnlyForTheTail) {
  for (int count = 0; count < 4; ++count) reclassify_datagram("dropped", "unknown");
  EXPECT_EQ(run_.find_broken_clauses(), "");
  reclassify_datagram("dropped", "unknown");
  EXPECT_EQ(run_.find_broken_clauses(), "ledger_delivery");
}

TEST(LedgerDoubtTest, BoundsDoubtAfterCrashAndRequiresItToBeDeclared) {
  EXPECT_EQ(judge_missing_tail(kKill, 64), "");
  EXPECT_EQ(judge_missing_tail(kKill, 65), "ledger_sent");
  EXPECT_EQ(judge_missing_tail(kKill, 1, true), "ledger_sent");
  EXPECT_EQ(judge_missing_tail("action = 'drain_gateway'", 1), "ledger_sent");
}

TEST(LedgerDoubtTest, DatagramsThatAFullDeviceMayHaveRefusedMakeTheRunInvalid) {
  const auto judge_excess = [](std::int64_t refused_count, std::int64_t device_drop_count,
                               ProcessRole counter = ProcessRole::tap) {
    SyntheticRun run(SyntheticRun::format_group("a", 1));
    run.add_stream({});
    run.add_row(ProcessRow{.role = counter});
    run.add_row(WireRow{0, 0, 2002ms, 2, 200});
    run.add_ledger_row("discarded", "send_buffer_full", {refused_count, {100 * refused_count}});
    run.add_row(HostTimeRow{.start_time = 2s, .end_time = 3s, .idle_s = 1, .dropped_packets = device_drop_count});
    const ClauseResult result = run.analyze_rows().clauses[Clause::ledger_sent];
    return std::pair(result.violation_count > 0, result.unobserved_count > 0);
  };
  EXPECT_EQ(judge_excess(2, 1), std::pair(false, true));
  EXPECT_EQ(judge_excess(1, 1), std::pair(true, false));
  EXPECT_EQ(judge_excess(2, 0), std::pair(true, false));
  EXPECT_EQ(judge_excess(2, 1, ProcessRole::relay), std::pair(true, false));
}

TEST(LedgerDoubtTest, BoundsDoubtToTheLast100MillisecondsAfterHostLoss) {
  EXPECT_EQ(judge_missing_tail(kKillAndWipe, 25), "");
  EXPECT_EQ(judge_missing_tail(kKillAndWipe, 26), "ledger_sent");
}

TEST(LedgerDoubtTest, BoundsDoubtToTheLast100MillisecondsOfTrafficOfAnIsolatedHost) {
  // The flow's last datagram leaves before 2 s.
  const auto format_faults = [](const std::string& side) {
    return "action = 'pause_gateway'\nduration_s = 0.001\n"
           "[[events]]\nat_s = 1.8\ngateway = 0\naction = 'partition'\nduration_s = 2\nside = '" +
           side + "'\n[[events]]\nat_s = 2.5\ngateway = 0\n" + std::string(kKillAndWipe);
  };
  EXPECT_EQ(judge_missing_tail(format_faults("all"), 25), "");
  EXPECT_EQ(judge_missing_tail(format_faults("all"), 27), "ledger_sent");
  EXPECT_EQ(judge_missing_tail(format_faults("all"), 25, true), "ledger_sent");
  EXPECT_EQ(judge_missing_tail(format_faults("desktops"), 1), "ledger_sent");
  EXPECT_EQ(judge_missing_tail(format_faults("clients"), 27), "ledger_sent");
}

TEST(LedgerDoubtTest, RequiresDiscardsThatPrecedeTheLast100MillisecondsOfALostHost) {
  const auto count_violations = [](Duration discard_time) {
    SyntheticRun run(format_fault_scenario(kKillAndWipe));
    add_failover(run, 1s);
    run.add_row(SendRow{.enqueue_time = discard_time, .dequeue_time = discard_time, .is_discarded = true});
    return run.analyze_rows().clauses[Clause::ledger_discards].violation_count;
  };
  EXPECT_EQ(count_violations(1950ms), 0);
  EXPECT_EQ(count_violations(1850ms), 1);
}

TEST(LedgerDoubtTest, RequiresTheClientsRecordUnlessItWasKilledBeforeTheHandover) {
  for (const std::string kill_time : {"2.5", "5.9"}) {
    SyntheticRun run(format_fault_scenario(kKill) +
                     "[[events]]\naction = 'restart_clients'\ngroup = 'a'\nduration_s = 0.4\nat_s = " + kill_time);
    add_failover(run, 1s);
    auto& rows = run.get_rows<LedgerRow>();
    for (int count = 0; count < 10; ++count) rows.erase(std::ranges::find(rows, "delivered", &LedgerRow::get_state));
    run.add_ledger_row("dropped", "unknown", {10, {10'000}});
    EXPECT_EQ(run.find_broken_clauses(), kill_time == "2.5" ? "" : "ledger_delivery");
  }
}

TEST(ResumeChecksTest, RequiresResumeWithinTwoSecondsOfEachKindOfFault) {
  for (const std::string_view fault :
       {"action = 'kill_gateway'\nsilent = true", "action = 'pause_gateway'\nduration_s = 5",
        "action = 'partition'\nside = 'desktops'\nduration_s = 5"}) {
    EXPECT_EQ(judge_failover(format_fault_scenario(fault), 2s), "") << fault;
    EXPECT_EQ(judge_failover(format_fault_scenario(fault), 2s + 1ns), "resume_time") << fault;
    EXPECT_EQ(judge_failover(format_fault_scenario(fault), 1h), "resume_time") << fault;
  }
}

TEST(ResumeChecksTest, CountsDrainFromLastFrameOfTheDrainingGateway) {
  const std::string scenario = format_fault_scenario("action = 'drain_gateway'");
  EXPECT_EQ(judge_failover(scenario, 3s), "resume_time picture_age");
  SyntheticRun run(scenario);
  run.add_stream({.end = 4900ms});
  run.add_stream({.gateway = 1, .begin = 5s});
  EXPECT_EQ(run.find_broken_clauses(), "");
}

TEST(ResumeChecksTest, RequiresMoveFromOneWayCutOnlyIfItLasts) {
  for (const std::string duration : {"1", "5"}) {
    SyntheticRun run(
        format_fault_scenario("action = 'partition'\nside = 'clients'\ndirection = 'in'\nduration_s = " + duration));
    run.add_stream({});
    EXPECT_EQ(run.find_broken_clauses(), duration == "1" ? "" : "resume_time");
  }
}

TEST(ResumeChecksTest, ExemptsOnlyLinksWorseThanThePromiseCovers) {
  EXPECT_EQ(judge_failover(format_fault_scenario(kKill, "link.loss_percent = 2"), 3s), "resume_time");
  EXPECT_EQ(judge_failover(format_fault_scenario(kKill, "link.loss_percent = 2.1"), 3s), "");
}

TEST(ResumeChecksTest, CountsFromRestartIfNoGatewaySurvives) {
  for (const Duration begin : {4900ms, 5000ms}) {
    SyntheticRun run(format_fault_scenario(kKill, "", 1) +
                     "[[events]]\nat_s = 3\ngateway = 0\naction = 'start_gateway'");
    run.add_stream({.end = 2s});
    run.add_stream({.begin = begin});
    EXPECT_EQ(run.find_broken_clauses(), begin == 4900ms ? "" : "resume_time");
  }
}

TEST(ResumeChecksTest, DoesNotEndKillWithEarlierStartThatWaitedForDrain) {
  SyntheticRun run(format_fault_scenario("action = 'drain_gateway'\n", "", 1) +
                   "[[events]]\nat_s = 2.1\ngateway = 0\naction = 'start_gateway'\n"
                   "[[events]]\nat_s = 2.2\ngateway = 0\n" +
                   std::string(kKill));
  run.get_rows<EventRow>()[1].time = 2210ms;
  run.add_stream({.end = 2200ms});
  EXPECT_EQ(run.find_broken_clauses(), "");
}

TEST(ResumeChecksTest, GivesFourMoreRoundTripsOnlyBeyond150Milliseconds) {
  EXPECT_EQ(judge_failover(format_fault_scenario(kKill, "link.delay_ms = 150"), 2001ms), "resume_time");
  EXPECT_EQ(judge_failover(format_fault_scenario(kKill, "link.delay_ms = 160"), 3280ms), "");
  EXPECT_EQ(judge_failover(format_fault_scenario(kKill, "link.delay_ms = 160"), 3281ms), "resume_time");
}

constexpr std::string_view kRepeatedStall =
    "action = 'pause_gateway'\nduration_s = 0.15\nrepeat_every_s = 0.5\nrepeat_count = 8\n";

TEST(ResumeChecksTest, RequiresResumeWithinThreeSecondsOfEachKindOfGrayFailure) {
  for (const std::string_view fault :
       {kRepeatedStall,
        {"action = 'pause_gateway'\nduration_s = 0.4\nrepeat_every_s = 0.5\nrepeat_count = 8"},
        {"action = 'partition'\nduration_s = 0.1\nrepeat_every_s = 0.2\nrepeat_count = 20"},
        {"action = 'set_uplink'\nloss_percent = 10"},
        {"action = 'set_ingest'\nloss_percent = 10"}}) {
    EXPECT_EQ(judge_failover(format_fault_scenario(fault), 3s), "") << fault;
    EXPECT_EQ(judge_failover(format_fault_scenario(fault), 3s + 1ns), "resume_time") << fault;
  }
}

TEST(ResumeChecksTest, RequiresMoveOnlyAtGrayThresholdAndOnlyToHealthyGateway) {
  const auto judge_staying = [](const std::string& scenario) {
    SyntheticRun run(scenario);
    run.add_stream({});
    return run.find_broken_clauses();
  };
  const std::string gray = format_fault_scenario(kRepeatedStall);
  const std::string both_gray = gray + "[[events]]\nat_s = 2\ngateway = 1\n" + std::string(kRepeatedStall);
  EXPECT_EQ(judge_staying(gray), "resume_time");
  EXPECT_EQ(judge_staying(format_fault_scenario("action = 'set_uplink'\nloss_percent = 9")), "");
  EXPECT_EQ(judge_staying(both_gray), "");
  EXPECT_EQ(judge_failover(both_gray, 1500ms), "failover_cause");
}

TEST(ResumeChecksTest, DoesNotRestartTheTimeAtSecondFaultOfTheSameGateway) {
  const std::string scenario = format_fault_scenario("action = 'partition'\nduration_s = 4\n") +
                               "[[events]]\nat_s = 3\ngateway = 0\n" + std::string(kKill);
  EXPECT_EQ(judge_failover(scenario, 2500ms), "resume_time");
}

/// A session of `wire_mbps` changes between two gateways of 10 Mbps at each of `move_times`.
std::string judge_moves(double wire_mbps, std::vector<Duration> move_times) {
  SyntheticRun run("cluster = { gateway_count = 2, uplink_mbps = 10 }" + SyntheticRun::format_group("a", 1));
  move_times.emplace_back(6s);
  Duration begin{};
  for (GatewayId index = 0; const Duration end : move_times) {
    run.add_stream({.gateway = index++ % 2, .begin = std::exchange(begin, end), .end = end, .wire_mbps = wire_mbps});
  }
  return run.find_broken_clauses();
}

TEST(MoveChecksTest, AcceptsDelayedMoveOnlyAfterFaultOrOver300MillisecondsOfStalls) {
  const auto judge_delayed_move = [](const std::string& fault_keys, Duration move_time = 5s) {
    SyntheticRun run(format_fault_scenario(fault_keys));
    run.add_stream({.end = move_time});
    run.add_stream({.gateway = 1, .begin = move_time});
    return run.find_broken_clauses();
  };
  const std::string two_stalls = "action = 'pause_gateway'\nrepeat_every_s = 0.5\nrepeat_count = 2\nduration_s = ";
  EXPECT_EQ(judge_delayed_move(two_stalls + "0.15"), "failover_cause");
  EXPECT_EQ(judge_delayed_move(two_stalls + "0.16"), "");
  EXPECT_EQ(judge_delayed_move("action = 'partition'\nduration_s = 0.19"), "failover_cause");
  EXPECT_EQ(judge_delayed_move("action = 'partition'\nduration_s = 0.2"), "");
  EXPECT_EQ(judge_delayed_move("action = 'partition'\nduration_s = 0.2", 5300ms), "failover_cause");
  EXPECT_EQ(judge_delayed_move("action = 'set_uplink'\nloss_percent = 2"), "failover_cause");
  EXPECT_EQ(judge_delayed_move("action = 'set_uplink'\nloss_percent = 5"), "");
}

TEST(MoveChecksTest, AcceptsRebalancingOnlyFromSaturatedGatewayAndNeverBack) {
  EXPECT_EQ(judge_moves(8, {2s}), "");
  EXPECT_EQ(judge_moves(6, {2s}), "failover_cause");
  EXPECT_EQ(judge_moves(8, {2s, 4s}), "failover_cause");
}

TEST(MoveChecksTest, AcceptsMoveByCountOnlyAfterALastingExcessAndWithoutAFailover) {
  const auto count_false_moves = [](Duration move_time, GatewayId other_gateway, bool is_failover) {
    SyntheticRun run("cluster.gateway_count = 2" + SyntheticRun::format_group("a", 2), "0,1000,1\n", 64);
    run.add_stream({.end = move_time});
    if (is_failover) {
      OutcomeRow& outcome = run.get_rows<OutcomeRow>().back();
      outcome.is_shown = outcome.is_decoded = false;
      outcome.reason = LossReason::connection_lost;
    }
    run.add_stream({.gateway = 1, .begin = move_time, .end = 64s});
    run.add_stream({.session_id = 1, .gateway = other_gateway, .end = 64s});
    return run.count_violations(Clause::failover_cause);
  };
  EXPECT_EQ(count_false_moves(62s, 0, false), 0);
  EXPECT_EQ(count_false_moves(58s, 0, false), 1);
  EXPECT_EQ(count_false_moves(62s, 1, false), 1);
  EXPECT_EQ(count_false_moves(62s, 0, true), 1);
}

TEST(MoveChecksTest, FailsMoveBetweenGatewaysThatAreLoadedAlike) {
  for (const double target_mbps : {7.0, 7.5}) {
    SyntheticRun run("cluster = { gateway_count = 2, uplink_mbps = 10 }" + SyntheticRun::format_group("a", 2));
    run.add_stream({.end = 4s, .wire_mbps = 8});
    run.add_stream({.gateway = 1, .begin = 4s});
    run.add_stream({.session_id = 1, .gateway = 1, .wire_mbps = target_mbps});
    EXPECT_EQ(run.find_broken_clauses(), target_mbps == 7 ? "" : "failover_cause");
  }
}

TEST(ResumeChecksTest, RequiresPictureWhenEveryGatewayHasGrayFailure) {
  SyntheticRun run(SyntheticRun::format_group("a", 1) +
                   "[[events]]\nat_s = 0\ngateway = 0\naction = 'set_uplink'\nloss_percent = 10");
  run.add_stream({});
  run.make_frames_late({3500ms, 6s});
  EXPECT_EQ(run.count_violations(Clause::picture_age), 1);
}

TEST(ResumeChecksTest, JudgesHangThatNoEventInjected) {
  for (const Duration resume_delay : {1900ms, 2100ms}) {
    SyntheticRun run("cluster.gateway_count = 2" + SyntheticRun::format_group("a", 1));
    add_failover(run, resume_delay);
    run.add_row(UplinkRow{.time = 2s, .status = {.offered_rate = WireRate::from_mbps(1)}});
    run.add_row(UplinkRow{.time = 5s});
    run.add_delivery({.time = 5s, .datagram_count = 1, .wire_bytes = 100});
    run.get_rows<SendRow>()[99].dequeue_time = 5s;
    EXPECT_EQ(run.count_violations(Clause::resume_time), resume_delay > 2s ? 1 : 0);
    EXPECT_EQ(run.count_violations(Clause::queue_time), 1);
  }
}

TEST(ResumeChecksTest, FailsResumeAtDeltaFrame) {
  SyntheticRun run(format_fault_scenario(kKill));
  add_failover(run, 1s);
  run.get_rows<CapturedRow>()[100].is_keyframe = false;
  run.get_rows<CapturedRow>()[100].reference_index = 99;
  EXPECT_EQ(run.find_broken_clauses(), "resume_time resume_keyframe");
}

TEST(ResumeChecksTest, FailsFailoverAfterStall) {
  EXPECT_EQ(judge_failover(format_fault_scenario("action = 'pause_gateway'\nduration_s = 0.3"), 1s), "failover_cause");
}

TEST(ResumeChecksTest, CountsOverlappingPausesAsOneFault) {
  const std::string pause = "action = 'pause_gateway'\nduration_s = 0.3\n";
  EXPECT_EQ(judge_failover(format_fault_scenario(pause) + "[[events]]\nat_s = 2.2\ngateway = 0\n" + pause, 1s), "");
}

TEST(ResumeChecksTest, AcceptsLateKeyframeOnlyFromPausedClient) {
  for (const std::string pause :
       {"", "[[events]]\nat_s = 2.9\naction = 'pause_clients'\ngroup = 'a'\nduration_s = 0.3"}) {
    SyntheticRun run(format_fault_scenario(kKill) + pause);
    add_failover(run, 1s);
    run.get_rows<OutcomeRow>()[100].is_shown = false;
    EXPECT_EQ(run.analyze_rows().clauses[Clause::resume_time].violation_count, pause.empty() ? 1 : 0);
  }
}

/// Loses the last frame as keyframe_too_large. Returns the broken clauses.
std::string judge_oversized_keyframe(std::uint32_t size_bytes, const std::string& group_keys) {
  SyntheticRun run(SyntheticRun::format_group("a", 1, group_keys));
  run.add_stream({.offered_mbps = 0.1, .wire_mbps = 0.2, .pacing_mbps = 0.5});
  run.get_rows<CapturedRow>().back().is_keyframe = true;
  run.get_rows<CapturedRow>().back().size_bytes = size_bytes;
  run.get_rows<SendRow>().back().is_discarded = true;
  run.get_rows<SendRow>().back().reason = LossReason::keyframe_too_large;
  run.get_rows<OutcomeRow>().back() = {.frame_index = 299, .time = 7s, .reason = LossReason::keyframe_too_large};
  return run.find_broken_clauses();
}

std::string format_capacity_change(double time_s, double capacity_mbps) {
  return "[[events]]\naction = 'set_link'\ngroup = 'a'\nat_s = " + std::to_string(time_s) +
         "\ncapacity_mbps = " + std::to_string(capacity_mbps) + "\n";
}

TEST(ResumeChecksTest, FailsSessionWhoseKeyframeIsTooLarge) {
  EXPECT_EQ(judge_oversized_keyframe(300'000, "link.capacity_mbps = 4"), "keyframe_size");
  EXPECT_EQ(judge_oversized_keyframe(40'000, "link.capacity_mbps = 1"), "keyframe_size");
  EXPECT_EQ(judge_oversized_keyframe(300'000, format_capacity_change(5.9, 2)), "keyframe_size");
}

TEST(ResumeChecksTest, FailsKeyframeTooLargeAsReasonIfTheLinkHadTheCapacity) {
  EXPECT_EQ(judge_oversized_keyframe(300'000, ""), "true_reason keyframe_size");
  EXPECT_EQ(judge_oversized_keyframe(20'000, "link.capacity_mbps = 2"), "true_reason keyframe_size");
  EXPECT_EQ(judge_oversized_keyframe(60'000, "link.sessions_per_link = 30"), "true_reason keyframe_size");
  EXPECT_EQ(judge_oversized_keyframe(20'000, format_capacity_change(5.4, 0.5) + format_capacity_change(5.7, 100)),
            "true_reason keyframe_size");
}

TEST(LossReasonsTest, AcceptsEarlyLateVerdictOnlyForFrameCapturedInPause) {
  for (const std::string pause_s : {"0.9", "1.1"}) {
    SyntheticRun run(SyntheticRun::format_group("a", 1, "link.delay_ms = 40") +
                     "[[events]]\nat_s = 5.1\naction = 'set_link'\ngroup = 'a'\ndelay_ms = 5\n"
                     "[[events]]\nat_s = 5\naction = 'pause_clients'\ngroup = 'a'\nduration_s = " +
                     pause_s);
    run.add_stream({});
    run.get_rows<OutcomeRow>().back() = {.frame_index = 299, .time = 6180ms, .reason = LossReason::late};
    EXPECT_EQ(run.find_broken_clauses(), pause_s == "0.9" ? "true_reason" : "");
  }
}

TEST(LossReasonsTest, AcceptsRestartOnlyUntilTheNextShownFrame) {
  for (const std::size_t first_index : {50, 70}) {
    SyntheticRun run(SyntheticRun::format_group("a", 1) +
                     "[[events]]\nat_s = 1\naction = 'restart_clients'\ngroup = 'a'\nduration_s = 0.1");
    run.add_stream({});
    for (OutcomeRow& outcome : std::span(run.get_rows<OutcomeRow>()).subspan(first_index)) {
      outcome.is_shown = outcome.is_decoded = false;
      outcome.reason = LossReason::client_restarted;
    }
    EXPECT_EQ(run.analyze_rows().clauses[Clause::true_reason].violation_count, first_index == 50 ? 0 : 230);
  }
}

/// Loses frame `index` of a session that leaves gateway 0 at frame 100 as gateway_failed.
bool is_gateway_failure_accepted(std::string_view fault_keys, std::size_t index, bool has_reached_gateway) {
  SyntheticRun run(format_fault_scenario(fault_keys));
  add_failover(run, 500ms);
  OutcomeRow& outcome = run.get_rows<OutcomeRow>()[index];
  outcome.is_shown = outcome.is_decoded = false;
  outcome.reason = LossReason::gateway_failed;
  std::erase_if(run.get_rows<SendRow>(),
                [&](const SendRow& send) { return !has_reached_gateway && send.frame_index == outcome.frame_index; });
  return run.analyze_rows().clauses[Clause::true_reason].violation_count == 0;
}

TEST(LossReasonsTest, AcceptsGatewayFailureOnlyForFramesOfTheFailedGateway) {
  for (const bool has_reached_gateway : {false, true}) {
    EXPECT_TRUE(is_gateway_failure_accepted(kKill, 99, has_reached_gateway));
    EXPECT_FALSE(is_gateway_failure_accepted(kKill, 50, has_reached_gateway));
    EXPECT_FALSE(is_gateway_failure_accepted(kKill, 105, has_reached_gateway));
    EXPECT_FALSE(is_gateway_failure_accepted("action = 'pause_gateway'\nduration_s = 0.3", 99, has_reached_gateway));
  }
}

TEST(ResumeChecksTest, FailsSessionThatNeverStartsUnlessTheFleetIsFull) {
  for (const std::string max_sessions : {"1", "2"}) {
    SyntheticRun run("cluster.max_sessions = " + max_sessions + SyntheticRun::format_group("a", 3));
    run.add_stream({});
    EXPECT_EQ(run.find_broken_clauses(), max_sessions == "1" ? "" : "session_start picture_age");
  }
}

}  // namespace
}  // namespace vuora
