#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>

#include "lab/records/table_part.h"
#include "lab/simulator/domain_plan.h"
#include "lab/workload/hashing.h"
#include "platform/io/file.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

using testing::IsEmpty;

constexpr int kSessionCount = 3;

std::string build_scenario(std::string_view events, int seed = 1) {
  return fmt::format(R"(
    seed = {}
    duration_s = 5
    warmup_s = 1
    events = [{}]
    cluster = {{ gateway_count = 2, uplink_mbps = 200, max_sessions = 10, services = "external" }}
    [[groups]]
    name = "staff"
    session_count = {}
    trace = "traces/office.csv"
    gateway = 0
    reroutes_on_silence = false  # A reroute would hide the action's effect.
    cursor_hz = 30
    input_hz = 10
    audio_hz = 50
    clock_offset_s = -86400
    receive_buffer_kb = 16
    link = {{ capacity_mbps = 40, loss_percent = 1, jitter_ms = 1 }})",
                     seed, events, kSessionCount);
}

std::map<std::string, std::uint64_t> compute_table_checksums(const SimulatedRun& run) {
  std::map<std::string, std::uint64_t> checksums;
  const std::filesystem::path directory = run.get_run_directory() / kTablesDirectoryName;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    checksums[entry.path().lexically_relative(directory)] = compute_checksum(view_as_bytes(read_file(entry)));
  }
  return checksums;
}

TEST(SimulatorTest, RepeatsSeedBitForBit) {
  constexpr std::string_view kEvents = R"(
    { at_s = 1, action = "kill_gateway", gateway = 0, silent = true },
    { at_s = 3.5, action = "restart_clients", group = "staff", duration_s = 0.1 })";
  const auto checksums = compute_table_checksums(SimulatedRun(build_scenario(kEvents)));
  EXPECT_EQ(checksums, compute_table_checksums(SimulatedRun(build_scenario(kEvents))));
  EXPECT_NE(checksums, compute_table_checksums(SimulatedRun(build_scenario(kEvents, 2))));
}

TEST(SimulatorTest, ThreadCountChangesNoTableOfLargeScenario) {
  constexpr std::string_view kScenario = R"(
    duration_s = 3
    warmup_s = 1
    cluster = { gateway_count = 3, services = "external" }
    events = [{ at_s = 0.8, action = "kill_gateway", gateway = 0, silent = true },
              { at_s = 2.3, action = "restart_clients", group = "office", duration_s = 0.1 }]
    [[groups]]
    name = "office"
    session_count = 500
    trace = "traces/idle.csv"
    keyframe_bytes = 20000
    input_hz = 5
    link = { capacity_mbps = 200, sessions_per_link = 7, loss_percent = 0.5 }
    [[groups]]
    name = "tunnelled"
    session_count = 3
    gateway = 1
    trace = "traces/office.csv"
    link = { block_udp = true })";
  const Scenario scenario = parse_scenario(kScenario);
  const DomainPlan plan(scenario);
  ASSERT_EQ(plan.get_domain_count(), 3 + 5 + 1);
  EXPECT_EQ(plan.get_slices().front().sessions.size(), 15 * 7);

  const SimulatedRun run(kScenario, {.thread_count = 1});
  EXPECT_THAT(run.get_failures(), IsEmpty());
  EXPECT_EQ(compute_table_checksums(run), compute_table_checksums(SimulatedRun(kScenario, {.thread_count = 3})));
}

TEST(SimulatorTest, OverflowsSocketOfPausedClient) {
  const SimulatedRun run(build_scenario(R"(
    { at_s = 2, action = "pause_clients", group = "staff", duration_s = 0.3 },
    { at_s = 2, action = "force_keyframe", group = "staff", size_bytes = 100000 })"));
  EXPECT_THAT(run.get_failures(), IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(run.read_rows<LedgerRow>(), [](const LedgerRow& row) {
    return std::string_view(row.cause.data()) == "client_socket_overflow";
  }));
}

struct ActionCase {
  std::string_view name;
  std::string_view events;
  Duration min_freeze{};  // Limits of the longest time between two shown frames of a session.
  Duration max_freeze{};
  std::optional<GatewayId> final_gateway;
};

constexpr auto kActionCases = std::to_array<ActionCase>({
    {"none", "", 0ms, 100ms, 0},
    {"short_pause", R"({ at_s = 2, action = "pause_gateway", gateway = 0, duration_s = 0.3 })", 280ms, 600ms, 0},
    {"long_pause", R"({ at_s = 2, action = "pause_gateway", gateway = 0, duration_s = 60 })", 500ms, 2s, 1},
    {"kill", R"({ at_s = 2, action = "kill_gateway", gateway = 0 })", 30ms, 500ms, 1},
    {"silent_kill", R"({ at_s = 2, action = "kill_gateway", gateway = 0, silent = true })", 500ms, 2s, 1},
    {"partition", R"({ at_s = 2, action = "partition", gateway = 0, side = "desktops", duration_s = 2 })", 500ms, 2s,
     1},
    {"rolling_restart", R"(
      { at_s = 1, action = "drain_gateway", gateway = 0 },
      { at_s = 1.01, action = "start_gateway", gateway = 0, wipe = true },
      { at_s = 4, action = "drain_gateway", gateway = 1 })",
     20ms, 500ms, 0},
    {"service_outage", R"(
      { at_s = 1, action = "stop_service", service = "directory", duration_s = 3, wipe = true },
      { at_s = 1, action = "stop_service", service = "archive", duration_s = 3, wipe = true },
      { at_s = 2, action = "kill_gateway", gateway = 0 })",
     30ms, 500ms, 1},
    {"client_restart", R"({ at_s = 2, action = "restart_clients", group = "staff", duration_s = 0.5 })", 500ms, 2500ms},
    {"desktop_restart", R"({ at_s = 2, action = "restart_desktops", group = "staff", duration_s = 0.5 })", 500ms,
     2500ms},
});

class SimulatorActionTest : public testing::TestWithParam<ActionCase> {};

TEST_P(SimulatorActionTest, HasItsEffectAndKeepsPromises) {
  const ActionCase& expected = GetParam();
  const SimulatedRun run(build_scenario(expected.events));
  EXPECT_THAT(run.get_failures(), IsEmpty());

  std::map<SessionId, OutcomeRow> last_shown;
  Duration longest_freeze{};
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (!row.is_shown) continue;
    OutcomeRow& previous = last_shown.try_emplace(row.session_id, row).first->second;
    longest_freeze = std::max(longest_freeze, row.time - previous.time);
    previous = row;
  }
  EXPECT_GE(to_milliseconds(longest_freeze), to_milliseconds(expected.min_freeze));
  EXPECT_LE(to_milliseconds(longest_freeze), to_milliseconds(expected.max_freeze));
  EXPECT_EQ(last_shown.size(), kSessionCount);
  for (const auto& [session_id, row] : last_shown) {
    EXPECT_GT(to_seconds(row.time), 4.9);
    EXPECT_EQ(row.gateway, expected.final_gateway.value_or(row.gateway));
  }
}

INSTANTIATE_TEST_SUITE_P(Actions, SimulatorActionTest, testing::ValuesIn(kActionCases),
                         [](const auto& info) { return std::string(info.param.name); });

TEST(SimulatorTest, KilledGatewayLeavesSendRowOfEveryShownFrame) {
  const SimulatedRun run(build_scenario(R"({ at_s = 2, action = "kill_gateway", gateway = 0, silent = true })"));
  std::set<std::pair<SessionId, std::int64_t>> sent_frames;
  for (const SendRow& row : run.read_rows<SendRow>()) sent_frames.emplace(row.session_id, row.frame_index);
  ASSERT_GT(sent_frames.size(), 100);
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    EXPECT_TRUE(!row.is_shown || sent_frames.contains({row.session_id, row.frame_index})) << row.frame_index;
  }
}

TEST(SimulatorTest, KilledGatewayLeavesSendRowOfEachPartlySentFrame) {
  const SimulatedRun run(build_scenario(R"(
    { at_s = 2, action = "force_keyframe", group = "staff", size_bytes = 400000 },
    { at_s = 2.04, action = "kill_gateway", gateway = 0 })"));
  const auto is_partly_sent_keyframe = [](const SendRow& row) {
    return row.gateway == 0 && row.enqueue_time >= 2s && row.last_send_time >= 2035ms;
  };
  std::set<SessionId> session_ids;
  for (const SendRow& row : run.read_rows<SendRow>()) {
    if (is_partly_sent_keyframe(row)) session_ids.insert(row.session_id);
  }
  EXPECT_EQ(session_ids.size(), kSessionCount);
}

TEST(SimulatorTest, IsolatedGatewaySendsNothingAfter100Milliseconds) {
  const SimulatedRun run(build_scenario(
      R"({ at_s = 2, action = "partition", gateway = 0, side = "all", direction = "out", duration_s = 2 })"));
  std::map<SessionId, Duration> first_send_times;
  for (const WireRow& row : run.read_rows<WireRow>()) {
    if (row.gateway != 0 || row.time < 2s || row.time > 4s) continue;
    EXPECT_LE(row.time - first_send_times.try_emplace(row.session_id, row.time).first->second, 100ms);
  }
  EXPECT_EQ(first_send_times.size(), kSessionCount);
}

}  // namespace
}  // namespace vuora
