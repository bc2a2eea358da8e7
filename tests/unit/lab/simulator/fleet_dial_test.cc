// The dials that logins and fleet-wide faults cost.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "lab/records/connection_rows.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

TEST(FleetDialTest, RecordsEachDialAndState) {
  const SimulatedRun run(R"(
    duration_s = 3
    cluster.gateway_count = 2
    groups = [{ name = "a", session_count = 1, trace = "traces/static.csv", gateway = 1 }]
    events = [{ at_s = 0, action = "kill_gateway", gateway = 0 }])");

  for (const Role role : kEnumValues<Role>) {
    std::vector<ConnectionRow> dials = run.read_rows<ConnectionRow>();
    std::erase_if(dials, [role](const ConnectionRow& row) { return row.role != role; });
    ASSERT_FALSE(dials.empty());
    EXPECT_THAT(dials[0], testing::FieldsAre(0, 1, 0s, role, DialPurpose::login, DialOutcome::opened));
    if (role == Role::client) continue;
    EXPECT_THAT(dials.at(1),
                testing::FieldsAre(0, 0, testing::Gt(0s), role, DialPurpose::standby, DialOutcome::failed));
  }
  const std::vector<StateRow> states = run.read_rows<StateRow>();
  EXPECT_TRUE(std::ranges::any_of(states, [](const StateRow& row) {
    return row.state == SessionState::active && row.gateway == 1 && row.get_cause() == "session_start";
  }));
}

constexpr int kFleetSessionCount = 36;

/// 12 gateways in three zones. The sessions have logged in after 2 s. A long run has static screens.
std::string create_zoned_scenario(int duration_s, int max_sessions, std::string_view events) {
  return fmt::format(R"(
    duration_s = {}
    cluster = {{ gateway_count = 12, zone_count = 3, max_sessions = {}, seed_gateway = 0, services = "external" }}
    groups = [{{ name = "a", session_count = {}, trace = "traces/{}.csv", keyframe_bytes = 9000, ramp_s = 1 }}]
    events = [{}])",
                     duration_s, max_sessions, kFleetSessionCount, duration_s < 60 ? "idle" : "static", events);
}

std::string format_fleet_events(std::string_view keys) {
  return fmt::format("{{ zone = 0, {0} }}, {{ zone = 1, {0} }}, {{ zone = 2, {0} }},", keys);
}

/// Returns the most dials that a session began from `start_time` on.
int count_max_dials(const SimulatedRun& run, Duration start_time) {
  std::vector<int> counts(kFleetSessionCount);
  for (const ConnectionRow& row : run.read_rows<ConnectionRow>())
    counts[row.session_id] += row.time >= start_time ? 1 : 0;
  return std::ranges::max(counts);
}

TEST(FleetDialTest, LoginFromASeedCostsSixDialsAndFindsAStandbyInAnotherZone) {
  const SimulatedRun run(create_zoned_scenario(4, 100, ""));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_EQ(count_max_dials(run, 0s), 6);
  std::vector<std::set<GatewayId>> zones(kFleetSessionCount);
  for (const ConnectionRow& row : run.read_rows<ConnectionRow>()) {
    if (row.result == DialOutcome::opened) zones[row.session_id].insert(row.gateway % 3);
  }
  EXPECT_THAT(zones, testing::Each(testing::SizeIs(2)));
}

TEST(FleetDialTest, RestartOfTheFleetCostsEightDials) {
  const SimulatedRun run(create_zoned_scenario(9, 100,
                                               format_fleet_events(R"(at_s = 3, action = "kill_gateway")") +
                                                   format_fleet_events(R"(at_s = 5, action = "start_gateway")")));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_EQ(count_max_dials(run, 3s), 8);
}

TEST(FleetDialTest, PauseOfTheFleetCostsABoundedNumberOfDials) {
  const SimulatedRun run(
      create_zoned_scenario(12, 100, format_fleet_events(R"(at_s = 3, action = "pause_gateway", duration_s = 6)")));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  // Three for each end, and new standbys while the list of members, whose leases have expired, is incomplete.
  EXPECT_LE(count_max_dials(run, 3s), 14);
}

TEST(FleetDialTest, SessionsLeaveAFourthStallingGatewayForTheHealthyOnes) {
  std::string events;
  for (const int gateway : {0, 1, 2, 3}) {
    events += fmt::format(
        R"({{ at_s = {}, gateway = {}, action = "pause_gateway", duration_s = 0.04, repeat_every_s = 0.1, repeat_count = {} }},)",
        gateway < 3 ? 3 : 8, gateway, gateway < 3 ? 99 : 49);
  }
  EXPECT_THAT(SimulatedRun(create_zoned_scenario(13, 100, events)).get_failures(), testing::IsEmpty());
}

TEST(FleetDialTest, LastingLossAtEveryGatewayOfASmallFleetCostsFewDials) {
  const SimulatedRun run(R"(
    duration_s = 40
    cluster.gateway_count = 3
    groups = [{ name = "a", session_count = 4, trace = "traces/idle.csv" }]
    events = [{ at_s = 2, action = "set_ingest", zone = 0, loss_percent = 30 }])");

  // The total budget permits each end 21. The rest are replaced standbys, and dials while no gateway has answered for 3
  // s.
  EXPECT_LE(count_max_dials(run, 2s), 60);
}

TEST(FleetDialTest, FullFleetAtRestIsNotDialled) {
  const SimulatedRun run(create_zoned_scenario(20, 3, ""));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_EQ(count_max_dials(run, 8s), 0);
}

TEST(FleetDialTest, BothEndsOfEachSessionWithoutASlotReportAFullFleet) {
  const SimulatedRun run(create_zoned_scenario(13, 4, R"(
    { at_s = 4, action = "kill_gateway", zone = 1, silent = true }, { at_s = 10, action = "start_gateway", zone = 1 })"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  std::map<std::pair<std::uint32_t, Role>, StateRow> states;
  for (const StateRow& row : run.read_rows<StateRow>()) {
    if (row.time < 9s) states[{row.session_id, row.role}] = row;
  }
  const auto is_full = [](const auto& entry) { return entry.second.get_cause() == kFleetFullCause; };
  EXPECT_EQ(std::ranges::count_if(states, is_full), 2 * (kFleetSessionCount - (8 * 4)));
}

TEST(FleetDialTest, SessionsReturnToARestartedZoneWithoutLosingAFrame) {
  const SimulatedRun run(create_zoned_scenario(150, 100, R"(
    { at_s = 3, action = "kill_gateway", zone = 1 }, { at_s = 5, action = "start_gateway", zone = 1 })"));

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  std::vector<GatewayId> gateways(kFleetSessionCount);
  for (const StateRow& row : run.read_rows<StateRow>()) {
    if (row.role == Role::client && row.state == SessionState::active) gateways[row.session_id] = row.gateway;
  }
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    ASSERT_TRUE(row.time < 10s || row.is_shown || row.reason == LossReason::encoder_skipped)
        << get_enum_name(row.reason);
  }
  for (GatewayId gateway = 0; gateway < 12; ++gateway) EXPECT_EQ(std::ranges::count(gateways, gateway), 3) << gateway;
}

}  // namespace
}  // namespace vuora
