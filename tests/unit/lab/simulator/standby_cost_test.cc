// What the standbys of a gateway with many sessions cost, at rest and after a fault.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "lab/records/connection_rows.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

/// Every session starts on gateway 0.
std::string create_standby_scenario(int duration_s, int gateway_count, int session_count, std::string_view events) {
  return fmt::format(R"(
    duration_s = {}
    cluster.gateway_count = {}
    events = [{}]
    [[groups]]
    name = "a"
    session_count = {}
    gateway = 0
    trace = "traces/static.csv"
    keyframe_bytes = 3000
    ramp_s = 1
    link.capacity_mbps = 4)",
                     duration_s, gateway_count, events, session_count);
}

std::string format_stall_events(int gateway, int start_s, int duration_s) {
  return fmt::format(
      R"({{ at_s = {}, gateway = {}, action = "pause_gateway", duration_s = 0.04, repeat_every_s = 0.1, repeat_count = {} }},)",
      start_s, gateway, 10 * duration_s);
}

std::int64_t count_handshakes(const SimulatedRun& run, Duration start_time, Duration end_time) {
  return std::ranges::count_if(run.read_rows<ConnectionRow>(), [&](const ConnectionRow& row) {
    return row.result == DialOutcome::opened && row.time >= start_time && row.time < end_time;
  });
}

TEST(StandbyCostTest, RarerHeartbeatsStillResumeInTime) {
  constexpr int kSessionCount = 400;
  bool is_measuring = false;
  int datagram_count = 0;
  SimulationOptions options;
  options.report_progress = [&](Duration time, Duration /*duration*/) { is_measuring = time >= 4s && time < 8s; };
  options.report_delivery = [&](const PacketHeader& header, std::size_t /*size*/) {
    if (is_measuring && header.gateway == 1 && header.kind == PacketKind::datagrams) ++datagram_count;
  };
  const SimulatedRun run(
      create_standby_scenario(11, 2, kSessionCount,
                              R"({ at_s = 8, gateway = 0, action = "kill_gateway", silent = true })"),
      options);

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  // A heartbeat is four datagrams, and comes every 2 s.
  EXPECT_NEAR(datagram_count / 4.0 / kSessionCount, 2, 0.3);
}

TEST(StandbyCostTest, CrowdedSessionsResumeInTimeWhenBothGatewaysLoseTheirClients) {
  const SimulatedRun run(create_standby_scenario(9, 5, 520, R"(
    { at_s = 6, gateway = 0, action = "partition", side = "clients", duration_s = 3 },
    { at_s = 6, gateway = 1, action = "partition", side = "clients", duration_s = 3 },)"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
}

constexpr int kStandbySessionCount = 240;

TEST(StandbyCostTest, BriefDegradationOfAStandbyCostsNoHandshake) {
  const SimulatedRun run(create_standby_scenario(22, 3, kStandbySessionCount, format_stall_events(1, 4, 2)));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_EQ(count_handshakes(run, 4s, 22s), 0);
}

TEST(StandbyCostTest, LastingDegradationReplacesTheStandbysGradually) {
  const SimulatedRun run(create_standby_scenario(35, 3, kStandbySessionCount, format_stall_events(1, 4, 30)));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  // Half of the sessions have this standby, and about half of those two-ended replacements fall in the run.
  EXPECT_GE(count_handshakes(run, 4s, 35s), kStandbySessionCount / 3);
  for (Duration time = 4s; time < 35s; time += 1s) EXPECT_LE(count_handshakes(run, time, time + 1s), 24);
}

TEST(StandbyCostTest, SessionsLeaveADegradedPrimaryInTimeAlthoughTheyKeptADegradedStandby) {
  const SimulatedRun run(create_standby_scenario(14, 5, 2 * kStandbySessionCount,
                                                 format_stall_events(1, 4, 9) + format_stall_events(0, 9, 4)));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_EQ(count_handshakes(run, 4s, 9s), 0);
}

TEST(StandbyCostTest, SessionThatLosesBothGatewaysResumesWithOneHandshakeOfEachEnd) {
  constexpr int kSessionCount = 60;
  const SimulatedRun run(create_standby_scenario(7, 8, kSessionCount, R"(
    { at_s = 4, gateway = 0, action = "kill_gateway", silent = true },
    { at_s = 4, gateway = 1, action = "kill_gateway", silent = true },)"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  std::vector<int> counts(kSessionCount);
  for (const ConnectionRow& row : run.read_rows<ConnectionRow>())
    counts[row.session_id] += row.result == DialOutcome::opened && row.cause == DialPurpose::resume ? 1 : 0;
  EXPECT_EQ(std::ranges::max(counts), 2);
}

}  // namespace
}  // namespace vuora
