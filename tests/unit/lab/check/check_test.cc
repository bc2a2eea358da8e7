// Exit codes, measurements and exported tables.

#include "lab/check/check.h"

#include <nlohmann/json.hpp>

#include "lab/check/exemptions.h"
#include "lab/check/export.h"
#include "lab/check/synthetic_run.h"
#include "support/input_error.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class CheckTest : public testing::Test {
 protected:
  CheckTest() { run_.add_stream({}); }

  int check_rows() {
    run_.write_run();
    return check_run(run_.get_path(), output_).exit_code;
  }

  nlohmann::json read_summary() {
    check_rows();
    return nlohmann::json::parse(read_text_file(run_.get_path() / "summary.json"));
  }

  std::string export_rows(std::string_view table_name) {
    run_.write_run();
    std::ostringstream output;
    export_table(run_.get_path(), table_name, output);
    return output.str();
  }

  SyntheticRun run_{SyntheticRun::format_group("=a", 1) +
                    "[[events]]\nat_s = 2\naction = 'pause_clients'\ngroup = '=a'\nduration_s = 1\n"
                    "[[events]]\nat_s = 4\naction = 'pause_gateway'\ngateway = 0\nduration_s = 0.04\n"};
  std::ostringstream output_;
};

TEST_F(CheckTest, ReportsBrokenPromiseWithExample) {
  EXPECT_EQ(check_rows(), 0);
  run_.get_rows<OutcomeRow>()[7].checksum = 5;
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  EXPECT_THAT(output_.str(),
              HasSubstr("promise 1, checksum: broken in 1 of 300 cases; first: session 0 (=a): frame 7"));
  EXPECT_EQ(read_summary()["promises"][0]["verdict"], "broken");
}

TEST_F(CheckTest, ToleratesOccasionalLatenessAndDeliberatePause) {
  for (Duration time = 0s; time < 6s; time += 50ms) run_.add_row(RigDelayRow{.time = time, .lateness = 8ms});
  run_.add_row(RigDelayRow{.time = 5s, .lateness = 200ms});
  run_.add_row(RigDelayRow{.role = ProcessRole::client, .time = 3s, .lateness = 1s});
  EXPECT_EQ(check_rows(), 0);
}

TEST_F(CheckTest, MarksOverloadedRigInvalidButNeverHidesWrongFrame) {
  run_.add_row(RigDelayRow{.time = 3s, .lateness = 1s});
  EXPECT_EQ(check_rows(), kExitRunInvalid);
  run_.get_rows<OutcomeRow>()[7].checksum = 5;
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
}

TEST_F(CheckTest, LeavesOutFailureOnlyWhileItsOwnRigWasLate) {
  run_.get_rows<OutcomeRow>().back().time = 6260ms;
  run_.add_row(RigDelayRow{.role = ProcessRole::client, .time = 5s, .lateness = 290ms});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<RigDelayRow>().back().time = 6260ms;
  const nlohmann::json summary = read_summary();
  EXPECT_EQ(summary["exit_code"], 0);
  EXPECT_EQ(summary["clauses"][static_cast<std::size_t>(Clause::show_deadline)]["inconclusive"], 1);
  EXPECT_DOUBLE_EQ(summary["figures"]["left_out_seconds"], 0.03);
  EXPECT_EQ(summary["left_out"][0]["frames"], 2);
  EXPECT_EQ(summary["left_out"][0]["p99_ms"], 270);
  EXPECT_EQ(summary["frame_delay"][0]["p999_ms"], 270);
  EXPECT_EQ(summary["without_late_rig"][0]["frames"], summary["frame_delay"][0]["frames"].get<int>() - 2);
}

TEST_F(CheckTest, ReportsFreezeDuringLateRigInItsFirstFigures) {
  run_.make_frames_late({2s, 5s});
  run_.add_row(RigDelayRow{.role = ProcessRole::client, .time = 7s, .lateness = 7s});
  const nlohmann::json figures = read_summary()["figures"];
  EXPECT_EQ(figures["light_p99_ms"], "inf");
  EXPECT_EQ(figures["smooth_percent"], 20);
  EXPECT_GT(figures["oldest_picture_ms"], 3'000);
  EXPECT_GT(figures["worst_freeze_ms"], 3'000);
  EXPECT_TRUE(figures["light_p99_without_late_rig_ms"].is_null());
  EXPECT_TRUE(figures["smooth_without_late_rig_percent"].is_null());
}

TEST_F(CheckTest, DividesFrameDelayIntoPhasesAndNamesLongestFreeze) {
  run_.make_frames_late({2s, 2500ms});
  run_.add_row(
      HostTimeRow{.start_time = 2s, .end_time = 3s, .user_s = 1, .kernel_s = 0.5, .steal_s = 2, .idle_s = 0.5});
  const nlohmann::json summary = read_summary();
  std::vector<double> medians;
  for (const nlohmann::json& row : summary["phases"]) {
    if (row["of"] == "light frame" && row["phase"] != "limit") medians.push_back(row["p50_ms"]);
  }
  EXPECT_THAT(medians, testing::ElementsAre(0, 0, 16, 0, 16));
  const nlohmann::json& freeze = summary["longest_waits"].back();
  EXPECT_EQ(freeze["length_ms"], 520);
  EXPECT_THAT(freeze["evidence"].get<std::string>(), HasSubstr("host 0 lost 50%"));
  EXPECT_EQ(summary["hosts"][0]["computing_percent"], 25);
  EXPECT_EQ(summary["hosts"][0]["stolen_percent"], 50);
}

TEST_F(CheckTest, MarksRunInvalidOnlyIfTunnelledBytesExplainBurst) {
  run_.add_row(TunnelUseRow{.time = 3950ms});
  EXPECT_EQ(check_rows(), 0);
  run_.add_delivery({.time = 4001ms, .datagram_count = 100, .wire_bytes = 150'000});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.add_row(TunnelUseRow{.time = 4001ms, .read_wire_bytes = 1'500});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<TunnelUseRow>().back() = {.time = 4000ms, .read_wire_bytes = 150'000};
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<TunnelUseRow>().back().time = 4001ms;
  EXPECT_EQ(check_rows(), kExitRunInvalid);
}

TEST_F(CheckTest, BlamesLedgerForMoreUncountedTrafficThanTunnelCanHold) {
  const auto add_uncounted_traffic = [&](Traffic traffic) {
    run_.add_ledger_row("sent", "", traffic);
    run_.add_ledger_row("dropped", "unknown", traffic);
  };
  add_uncounted_traffic({3, {327}});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.add_row(TunnelUseRow{.time = 1s});
  EXPECT_EQ(check_rows(), kExitRunInvalid);
  add_uncounted_traffic({1, {109}});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);

  // The client reads a challenge and answers it, so the tunnel may carry the flow.
  run_.add_row(TunnelUseRow{.time = 1100ms, .read_wire_bytes = 109});
  run_.add_row(TunnelUseRow{.time = 1200ms});
  add_uncounted_traffic({100, {150'000}});
  EXPECT_EQ(check_rows(), kExitRunInvalid);
  add_uncounted_traffic({100, {150'000}});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
}

TEST_F(CheckTest, AttributesFailureOnlyToRelayThreadOfItsSession) {
  run_.get_rows<OutcomeRow>().back().time = 6260ms;
  run_.add_row(RigDelayRow{.time = 6260ms, .lateness = 1s, .shard_index = 1, .shard_count = 2});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<RigDelayRow>().back().shard_index = 0;
  EXPECT_EQ(check_rows(), kExitRunInvalid);
}

TEST_F(CheckTest, AttributesFailureOnlyToRelaysOfItsSessionAndGateway) {
  run_.get_rows<OutcomeRow>().back().time = 6260ms;
  run_.add_row(SessionHostRow{.host_index = 1});
  run_.add_row(GatewayHostRow{.host_index = 2});
  for (const std::uint32_t host_index : {0, 1, 2}) {
    run_.get_rows<RigDelayRow>() = {{.index = host_index, .time = 6260ms, .lateness = 1s}};
    EXPECT_EQ(check_rows(), host_index == 0 ? kExitPromiseBroken : kExitRunInvalid) << host_index;
  }
}

/// Of two sessions, only session 0 has a late client. It streams from gateway 0, and fails over if `has_fault`.
std::vector<std::string> list_validity_failures(Duration lateness, bool has_fault) {
  SyntheticRun run("cluster.gateway_count = 2" + SyntheticRun::format_group("a", 2) +
                   (has_fault ? "[[events]]\nat_s = 3\naction = 'kill_gateway'\ngateway = 0" : ""));
  run.add_stream({.end = has_fault ? 3s : 6s});
  if (has_fault) run.add_stream({.gateway = 1, .begin = 3100ms});
  run.add_stream({.session_id = 1, .gateway = 1});
  run.add_row(SessionHostRow{.session_id = 1, .process_index = 1});
  run.add_row(RigDelayRow{.role = ProcessRole::client, .time = 4s, .lateness = lateness});
  return run.analyze_rows().failures;
}

TEST(ValidityTest, MarksRunInvalidOverFivePercentOfAnyGatewayGroupOrFault) {
  using testing::ElementsAre;
  EXPECT_THAT(list_validity_failures(290ms, false), ElementsAre());
  EXPECT_THAT(list_validity_failures(310ms, false), ElementsAre(HasSubstr("5.2% of the session-seconds of gateway 0")));
  EXPECT_THAT(list_validity_failures(610ms, false), ElementsAre(HasSubstr("group a"), HasSubstr("gateway 0")));
  EXPECT_THAT(list_validity_failures(90ms, true), ElementsAre());
  EXPECT_THAT(list_validity_failures(110ms, true), ElementsAre(HasSubstr("kill_gateway 0 at 3.000 s")));
}

TEST(ValidityTest, DoesNotExcuseFailureAfterMoveThatLateRigCaused) {
  SyntheticRun run("cluster.gateway_count = 2" + SyntheticRun::format_group("a", 3));
  run.add_stream({.end = 5s});
  run.add_stream({.gateway = 1, .begin = 5s});
  run.make_frames_late({5500ms, 5520ms});
  for (const std::uint32_t session_id : {1, 2}) {
    run.add_stream({.session_id = session_id, .gateway = session_id - 1});
    run.add_row(SessionHostRow{.session_id = session_id, .process_index = 1});
  }
  run.add_row(RigDelayRow{.role = ProcessRole::client, .time = 5s, .lateness = 310ms});
  EXPECT_THAT(run.analyze_rows().failures, testing::ElementsAre(HasSubstr("true_reason: broken")));
}

TEST(GatewayTableTest, ReportsLightP99OfTheFramesCapturedOnEachGateway) {
  SyntheticRun run("cluster.gateway_count = 3" + SyntheticRun::format_group("a", 1));
  run.add_stream({.end = 3s});
  run.add_stream({.gateway = 1, .begin = 3s});
  run.make_frames_late({2500ms, 3s});
  run.write_run();
  std::ostringstream output;
  std::ignore = check_run(run.get_path(), output);
  const auto gateways = nlohmann::json::parse(read_text_file(run.get_path() / kSummaryFileName))["gateways"];
  EXPECT_EQ(gateways[0]["light_p99_ms"], "inf");
  EXPECT_EQ(gateways[1]["light_p99_ms"], 16);
  EXPECT_EQ(gateways[2]["light_p99_ms"], nullptr);
}

TEST_F(CheckTest, ReportsPromiseWithoutJudgedCaseAsNotExercised) {
  const nlohmann::json summary = read_summary();
  EXPECT_EQ(summary["promises"][0]["verdict"], "holds");
  EXPECT_EQ(summary["promises"][4]["verdict"], "not exercised");
  EXPECT_THAT(output_.str(), testing::EndsWith("No promise is broken, but promise 5 was not exercised.\n"));
}

TEST_F(CheckTest, ExportsExemptionsWithTheirIntervalsAndReasons) {
  const std::string text = export_rows("exemptions");
  EXPECT_THAT(text, StartsWith("session_id,gateway,clause,begin_ns,end_ns,reason\n"));
  EXPECT_THAT(text, HasSubstr("\n0,,picture_age,2000000000,3000000000,endpoint_fault\n"));
  EXPECT_THAT(text, HasSubstr("\n0,0,queue_time,4000000000,4040000000,gateway_stalled\n"));
  EXPECT_THAT(text, HasSubstr("\n0,0,ledger_delivery,5980000001,,not_known_read\n"));
}

TEST_F(CheckTest, DoesNotAttributeFailureToOverloadedProcessOfOtherSessions) {
  run_.get_rows<OutcomeRow>().back().time = 6260ms;
  run_.add_row(RigDelayRow{.role = ProcessRole::desktop, .index = 1, .time = 6260ms, .lateness = 1s});
  EXPECT_EQ(run_.find_broken_clauses(), "show_deadline");
  run_.add_row(SessionHostRow{.process_index = 1});
  EXPECT_EQ(check_rows(), kExitRunInvalid);
}

TEST_F(CheckTest, DoesNotExcuseGatewayThatLacksCpuTime) {
  run_.get_rows<SendRow>().back().dequeue_time = 6300ms;
  run_.add_row(HostLoadRow{.start_time = 0s, .end_time = 7s, .idle_percent = 0, .steal_percent = 30});
  run_.add_row(RigDelayRow{.role = ProcessRole::gateway, .time = 6300ms, .lateness = 1s});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
}

TEST_F(CheckTest, AttributesMissingButNotRepeatedOutcomeToOverloadedRig) {
  run_.get_rows<OutcomeRow>().pop_back();
  run_.add_row(RigDelayRow{.time = 3s, .lateness = 1s});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<RigDelayRow>().back().time = 6s;
  EXPECT_EQ(check_rows(), kExitRunInvalid);
  OutcomeRow repeated = run_.get_rows<OutcomeRow>().back();
  repeated.is_shown = repeated.is_decoded = false;
  run_.add_row(repeated);
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
}

TEST_F(CheckTest, AttributesFalseLossReasonOnlyToRecentLatenessInInvalidRun) {
  OutcomeRow& outcome = run_.get_rows<OutcomeRow>().back();
  outcome.is_shown = outcome.is_decoded = false;
  outcome.reason = LossReason::no_gateway;
  run_.add_row(RigDelayRow{.time = 5250ms, .lateness = 250ms});
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<RigDelayRow>().back() = {.time = 3s, .lateness = 2s};
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<RigDelayRow>().back() = {.index = 1, .time = 5s, .lateness = 2s};
  EXPECT_EQ(check_rows(), kExitPromiseBroken);
  run_.get_rows<RigDelayRow>().back().index = 0;
  EXPECT_EQ(check_rows(), kExitRunInvalid);
}

TEST_F(CheckTest, MarksRelayOverflowInvalid) {
  run_.get_rows<WireRow>().pop_back();
  run_.add_row(RigDelayRow{.overflow_count = 1});
  EXPECT_EQ(check_rows(), kExitRunInvalid);
}

TEST_F(CheckTest, MarksUnfinishedRunInvalid) {
  create_run_directory(run_.get_path() / "s.toml", run_.get_path(), RunKind::real);
  EXPECT_EQ(check_run(run_.get_path(), output_).exit_code, kExitRunInvalid);
}

TEST_F(CheckTest, FailsExportOfUnfinishedRun) {
  create_run_directory(run_.get_path() / "s.toml", run_.get_path(), RunKind::real);
  EXPECT_THAT([&] { export_table(run_.get_path(), "wire", output_); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("did not finish")));
}

TEST_F(CheckTest, PrintsVerdictIfSummaryCannotBeWritten) {
  run_.write_run();
  std::filesystem::create_symlink("missing/summary.json", run_.get_path() / kSummaryFileName);
  EXPECT_THAT([&] { return check_run(run_.get_path(), output_); }, throws_input_error("summary.json"));
  EXPECT_THAT(output_.str(), HasSubstr("Promises"));
}

TEST_F(CheckTest, CountsOnlyTheSentPartOfAbandonedFrames) {
  for (SendRow& send : run_.get_rows<SendRow>()) send.unsent_fraction = 0.5;
  EXPECT_EQ(read_summary()["traffic"][0]["wire_per_payload"], 4);
}

nlohmann::json measure_settling_ms(const SyntheticRun& run) {
  run.write_run();
  std::ostringstream output;
  std::ignore = check_run(run.get_path(), output);
  return nlohmann::json::parse(
      read_text_file(run.get_path() / kSummaryFileName))["link_changes"][0]["worst_settling_ms"];
}

TEST(SettlingTimeTest, IgnoresEmptyTicksAndCountsFramesWithoutOutcome) {
  SyntheticRun run("events = [{ at_s = 2, action = 'set_link', group = 'a', capacity_mbps = 90 }]" +
                       SyntheticRun::format_group("a", 1),
                   "0,1000,1\n20000,0,0\n");
  run.add_stream({});
  for (std::size_t index = 1; index < run.get_rows<CapturedRow>().size(); index += 2) {
    run.get_rows<CapturedRow>()[index].size_bytes = 0;
    run.get_rows<OutcomeRow>()[index].is_shown = false;
  }
  EXPECT_EQ(measure_settling_ms(run), 0);
  std::erase_if(run.get_rows<OutcomeRow>(),
                [](const OutcomeRow& row) { return row.time > 2s && row.time < 3s + 26ms; });
  EXPECT_EQ(measure_settling_ms(run), 1'000);
  std::erase_if(run.get_rows<OutcomeRow>(), [](const OutcomeRow& row) { return row.time > 2s; });
  EXPECT_EQ(measure_settling_ms(run), "inf");
}

TEST(SharedLinkExemptionTest, CountsOnlyTheSessionsThatUseTheLink) {
  // Sessions 0 to 2 join the first link at 0, 1 and 2 s. Session 3 is alone on the second.
  SyntheticRun run(
      SyntheticRun::format_group("a", 4, "ramp_s = 4\nlink = { capacity_mbps = 10, sessions_per_link = 3 }"));
  run.write_run();
  const ExemptionTable table = compute_exemptions(RunRecords(run.get_path()));
  const auto is_exempt = [&](std::size_t session_id, Duration time) {
    return table.sessions[session_id]
        .find_intervals(Clause::resume_time, {}, {ExemptionReason::link_below_promise})
        .contains(time);
  };
  EXPECT_FALSE(is_exempt(0, 1'900ms));
  EXPECT_TRUE(is_exempt(0, 2'100ms));
  EXPECT_FALSE(is_exempt(3, 5s));
}

TEST_F(CheckTest, RejectsRowOfUnknownSession) {
  run_.add_row(WireRow{.session_id = 1});
  EXPECT_THAT([&] { check_rows(); }, throws_input_error("table wire is damaged: session_id must be less than 1"));
}

TEST_F(CheckTest, MeasuresFreezeAndCountsUnshownFramesAsInfinite) {
  // Frames 194 to 203 are lost, so the picture ages from 3.89 s, with the one-way delay, until 4.106 s.
  for (OutcomeRow& outcome : std::span(run_.get_rows<OutcomeRow>()).subspan(194, 10)) outcome.is_shown = false;
  run_.add_row(ProcessRow{.cpu_s = 0.012, .max_rss_bytes = 5'000'000});
  const nlohmann::json summary = read_summary();
  EXPECT_EQ(summary["frame_delay"][0]["frames"], 250);
  EXPECT_EQ(summary["frame_delay"][0]["p90_ms"], 16);
  EXPECT_EQ(summary["figures"]["light_p99_ms"], "inf");
  EXPECT_EQ(summary["picture"][0]["shown_fps"], 48);
  EXPECT_EQ(summary["picture"][0]["freezes"], 1);
  EXPECT_EQ(summary["picture"][0]["oldest_picture_ms"], 216);
  EXPECT_EQ(summary["picture"][0]["worst_freeze_ms"], 220);
  EXPECT_EQ(summary["traffic"][0]["wire_per_payload"], 2);
  EXPECT_EQ(summary["figures"]["smooth_percent"], 80);
  EXPECT_EQ(summary["traffic"][0]["overhead_percent"], 50);
  EXPECT_DOUBLE_EQ(summary["figures"]["gbps_per_core"], 1);  // 12 megabits in 12 ms of CPU time.
  EXPECT_EQ(summary["gateways"][0]["rss_mb"], 5);
}

TEST_F(CheckTest, MeasuresDebtRepayment) {
  run_.add_row(UplinkRow{.time = 4050ms, .status = {.debt = {48'000'000}}});
  run_.add_row(UplinkRow{.time = 5040ms});
  const nlohmann::json stall = read_summary()["stalls"][0];
  EXPECT_EQ(stall["debt_mb"], 48);
  EXPECT_EQ(stall["repayment_ms"], 1'000);
}

TEST_F(CheckTest, ExportsEveryTable) {
  run_.get_rows<SendRow>()[0].first_send_time = kNoTime;
  run_.add_row(RelayDropRow{.datagram_count = 1, .wire_bytes = 70});
  run_.add_row(RelayDropRow{.datagram_count = 2, .wire_bytes = 200});
  run_.add_row(ProcessRow{.cpu_s = 0.5, .max_rss_bytes = 9});
  for (const auto& [table_name, first_row] :
       std::map<std::string, std::string>{{"sessions", "0,'=a,1,"},
                                          {"captured", "0,0,0,2500,1,-1,1000,"},
                                          {"outcomes", "0,0,26000000,shown,,0,1000,"},
                                          {"wire", "0,0,0,1,1000\n"},
                                          {"relay_drops", "0,0,uplink_queue,3,270\n"},
                                          {"sends", "0,0,0,0,,16000000,16000000,100,"},
                                          {"ledger", "0,0,0,sent,,1,1000,"},
                                          {"events", "2000000000,pause_clients,,'=a,"},
                                          {"processes", "gateway,0,0.5,9\n"}}) {
    const std::string text = export_rows(table_name);
    EXPECT_THAT(text.substr(text.find('\n') + 1, 100), StartsWith(first_row)) << table_name;
  }
  EXPECT_THAT([&] { export_rows("frames"); }, throws_input_error("TABLE must be one of sessions, captured"));
}

TEST_F(CheckTest, ExportsReplacedCursorUpdateWithArrivalOfNewerOne) {
  for (std::int64_t index = 0; index < 3; ++index) {
    run_.add_row(MessageRow{.message_index = index, .time = index * 1ns});
  }
  run_.add_row(MessageRow{.stage = MessageStage::received, .message_index = 1, .time = 9ns});
  EXPECT_EQ(export_rows("messages"),
            "session_id,channel,message_index,sent_ns,received_ns,received_count,unconfirmed\n"
            "0,cursor,0,0,9,0,0\n0,cursor,1,1,9,1,0\n0,cursor,2,2,,0,0\n");
}

}  // namespace
}  // namespace vuora
