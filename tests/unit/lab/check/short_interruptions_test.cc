#include <gtest/gtest.h>

#include "lab/check/synthetic_run.h"

namespace vuora {
namespace {

/// Two sessions on gateway 0, whose frames wait for `wait` in every 20 ms from 1 s on.
struct InterruptedRun {
  Duration wait{};
  Duration move_time = 6s;
  bool has_two_hosts = false;
  bool is_process_stalled = false;  // It then sends nothing and takes no sample meanwhile.
  Duration destination_wait = 0ms;  // Gateway 1's process stalls for this long.
  Duration network_delay = 0ms;

  /// Returns the broken clauses among those that judge a gray failure.
  [[nodiscard]] std::string judge_run() const {
    SyntheticRun run("cluster.gateway_count = 2" + SyntheticRun::format_group("a", 2));
    for (const std::uint32_t session_id : {0, 1}) {
      run.add_row(SessionHostRow{.session_id = session_id, .host_index = has_two_hosts ? session_id : 0});
      run.add_stream({.session_id = session_id, .end = move_time});
      run.add_stream({.session_id = session_id, .gateway = 1, .begin = move_time});
    }
    const std::array stalls{is_process_stalled ? wait : 0ms, destination_wait};
    const auto delay_time = [](Duration time, Duration duration) {
      return time < 1s ? time : std::max(time, time - (time % SyntheticRun::kFrameInterval) + duration);
    };
    for (SendRow& row : run.get_rows<SendRow>())
      row.enqueue_time = delay_time(row.enqueue_time, row.gateway == 0 ? wait : destination_wait) + network_delay;
    for (WireRow& row : run.get_rows<WireRow>()) row.time = delay_time(row.time, stalls.at(row.gateway));
    const UplinkSample sample{.pacing_rate = WireRate::from_mbps(9600), .offered_rate = WireRate::from_mbps(1)};
    for (const GatewayId gateway : {0, 1}) {
      for (Duration time{}; time < 6s; time += 10ms) {
        run.add_row(UplinkRow{gateway, delay_time(time, stalls.at(gateway)), sample});
      }
    }
    const RunAnalysis analysis = run.analyze_rows();
    std::string names;
    for (const Clause clause : {Clause::resume_time, Clause::failover_cause}) {
      if (analysis.clauses[clause].violation_count > 0) names += get_enum_name(clause);
    }
    return names;
  }
};

TEST(ShortInterruptionsTest, RequiresMoveWithinThreeSecondsWhenTheyFillThirtyPercent) {
  for (const bool is_cut : {false, true}) {
    const auto judge_run = [&](Duration wait, Duration move_time) {
      return InterruptedRun{wait, move_time, is_cut, !is_cut}.judge_run();
    };
    EXPECT_EQ(judge_run(6100us, 6s), "resume_time");
    EXPECT_EQ(judge_run(6100us, 4100ms), "resume_time");
    EXPECT_EQ(judge_run(6100us, 3900ms), "");
    EXPECT_EQ(judge_run(5900us, 6s), "");
  }
}

TEST(ShortInterruptionsTest, PermitsMoveOnlyAfterOver300MillisecondsOfThem) {
  for (const bool is_cut : {false, true}) {
    const auto judge_run = [&](Duration wait, Duration move_time) {
      return InterruptedRun{wait, move_time, is_cut, !is_cut}.judge_run();
    };
    EXPECT_EQ(judge_run(5ms, 2300ms), "");
    EXPECT_EQ(judge_run(5ms, 2100ms), "failover_cause");
    EXPECT_EQ(judge_run(4ms, 4s), "failover_cause");
  }
}

TEST(ShortInterruptionsTest, BlamesNoGatewayForLateDesktopsOfOneHostOrForDistance) {
  EXPECT_EQ((InterruptedRun{.wait = 9ms}.judge_run()), "");
  EXPECT_EQ((InterruptedRun{.wait = 9ms, .move_time = 3s}.judge_run()), "failover_cause");
  EXPECT_EQ((InterruptedRun{.move_time = 3s, .has_two_hosts = true, .network_delay = 9ms}.judge_run()),
            "failover_cause");
}

TEST(ShortInterruptionsTest, NeitherRequiresNorPermitsMoveToGatewayThatStallsAlike) {
  InterruptedRun run{.wait = 8ms, .is_process_stalled = true, .destination_wait = 8ms};
  EXPECT_EQ(run.judge_run(), "");
  run.move_time = 3s;
  EXPECT_EQ(run.judge_run(), "failover_cause");
}

TEST(ShortInterruptionsTest, StallsOfSurvivorDoNotExtendTheTimeToResumeFromKill) {
  SyntheticRun run("cluster.gateway_count = 3\nevents = [{at_s = 1, action = 'kill_gateway', gateway = 0}]" +
                   SyntheticRun::format_group("a", 1));
  run.add_stream({.end = 1s});
  run.add_delivery({0, 1, 500ms, 1, 100});
  run.add_stream({.gateway = 1, .begin = 3300ms});
  for (Duration time{}; time < 6s; time += time >= 1500ms && time < 3s ? 19ms : 10ms)
    run.add_row(UplinkRow{1, time, {.offered_rate = WireRate::from_mbps(1)}});
  run.write_run();
  ASSERT_EQ(RunRecords(run.get_path()).gateways[1].gray_failures.size(), 1);
  EXPECT_EQ(run.count_violations(Clause::resume_time), 1);
}

}  // namespace
}  // namespace vuora
