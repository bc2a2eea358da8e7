#include <gmock/gmock.h>

#include <ranges>

#include "core/policy/simulated_policy_fleet.h"

namespace vuora {
namespace {

class PolicyTestFleet : public SimulatedPolicyFleet {
 public:
  explicit PolicyTestFleet(std::size_t host_count, bool starts = true) : SimulatedPolicyFleet(host_count, 1) {
    if (!starts) return;
    for (GatewayId id = 0; id < host_count; ++id) start_process(id);
    run_for(5s);
  }

  ChangeResult commit_change(GatewayId id, PolicyChange change) {
    std::optional<ChangeResult> result;
    hosts[id].get_node().submit_change(std::move(change), [&](ChangeResult value) { result = value; });
    while (!result) run_for(1ms);
    return *result;
  }

  ChangeResult revoke_session(GatewayId id, SessionId session_id) {
    const std::int64_t time_ns = get_wall_time(id).time_since_epoch().count();
    return commit_change(id, PolicyEntry{PolicyKind::session_revocation, session_id, time_ns});
  }

  std::optional<std::set<GatewayId>> force_term(GatewayId id, std::optional<GatewayId> retired_id = std::nullopt) {
    std::optional<std::set<GatewayId>> omitted_ids;
    hosts[id].get_node().force_term(retired_id, [&](const auto& ids) { omitted_ids = ids; });
    run_for(16s);
    return omitted_ids;
  }

  [[nodiscard]] bool has_revocation(GatewayId id, SessionId session_id) const {
    return hosts[id].get_table().find_entry(PolicyKind::session_revocation, session_id).has_value();
  }

  [[nodiscard]] std::size_t count_serving_hosts() const {
    std::size_t count = 0;
    for (GatewayId id = 0; id < hosts.size(); ++id) count += is_serving(id) ? 1 : 0;
    return count;
  }
};

TEST(PolicyNodeTest, EndWaitsForAGatewayThatHasStartedSinceItRefusedACall) {
  PolicyTestFleet fleet(3);
  fleet.kill_process(2);
  ASSERT_EQ(fleet.revoke_session(0, 1), ChangeResult::confirmed);
  fleet.run_for(20ms);
  fleet.start_process(2);
  fleet.run_for(100ms);
  ASSERT_TRUE(fleet.is_serving(2));
  ASSERT_EQ(fleet.commit_change(0, PolicyEntry{PolicyKind::session_end, 7}), ChangeResult::confirmed);
  EXPECT_TRUE(fleet.hosts[2].get_table().find_entry(PolicyKind::session_end, 7));
}

TEST(PolicyNodeTest, LargeImportReachesOnePeerAtATime) {
  PolicyTestFleet fleet(8);
  std::vector<PolicyEntry> entries;
  for (SessionId id = 0; id < 100'000; ++id)
    entries.push_back({PolicyKind::session_revocation, id, fleet.get_wall_time(0).time_since_epoch().count()});
  for (GatewayId id = 1; id < 8; ++id) fleet.hosts[id].reaches_database = false;
  fleet.hosts[0].get_node().import_entries(entries, false);
  const auto count_holders = [&] {
    return std::ranges::count_if(std::views::iota(0U, 8U), [&](GatewayId id) { return fleet.has_revocation(id, 0); });
  };
  while (count_holders() < 2) fleet.run_for(1ms);
  fleet.run_for(5ms);
  EXPECT_LE(count_holders(), 3);
  fleet.run_for(3s);
  EXPECT_EQ(count_holders(), 8);
}

TEST(PolicyNodeTest, EndAppliesToAFutureTokenThatWasSeenBeforeItAndNotToALaterOne) {
  PolicyTestFleet fleet(1);
  const auto see_token = [&](std::int64_t time_ns) {
    fleet.commit_change(0, PolicyImport{.entries = {{PolicyKind::offline_token_seen, 7, time_ns}}});
  };
  const auto find_offline_end = [&] { return fleet.hosts[0].get_table().find_entry(PolicyKind::offline_token_end, 7); };
  fleet.commit_change(0, PolicyEntry{PolicyKind::session_end, 7, 100});
  see_token(900);
  EXPECT_FALSE(find_offline_end());
  fleet.commit_change(0, PolicyEntry{PolicyKind::session_end, 7, 200});
  EXPECT_EQ(find_offline_end().value().time_ns, 900);
}

using PolicyCostTest = testing::TestWithParam<std::size_t>;

TEST_P(PolicyCostTest, IsBoundedAtRestAndServesThroughAnOutageOfTheDatabaseAndTheReaders) {
  PolicyTestFleet fleet(GetParam());
  fleet.run_for(10s);
  for (SimulatedHost& host : fleet.hosts) host.peer_call_count = host.database_call_count = 0;
  fleet.run_for(10s);
  ASSERT_EQ(fleet.count_serving_hosts(), GetParam());
  const std::size_t max_count = std::ranges::max(fleet.hosts, {}, &SimulatedHost::peer_call_count).peer_call_count;
  RecordProperty("max_peer_calls_per_second", std::to_string(max_count / 10));
  EXPECT_LT(max_count, 10 * 100);
  EXPECT_EQ(std::ranges::count_if(fleet.hosts, &SimulatedHost::database_call_count), PolicyPoller::kReaderCount);

  fleet.is_database_running = false;
  for (GatewayId id = 0; id < PolicyPoller::kReaderCount; ++id) fleet.kill_process(id);
  for (int step = 0; step < 100; ++step) {
    fleet.run_for(100ms);
    ASSERT_EQ(fleet.count_serving_hosts(), GetParam() - PolicyPoller::kReaderCount) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(FleetSizes, PolicyCostTest, testing::Values(40, 200));
// It takes about a minute.
INSTANTIATE_TEST_SUITE_P(DISABLED_FullSize, PolicyCostTest, testing::Values(1'000));

TEST(PolicyNodeTest, JoinsThatCannotFinishCostABoundedNumberOfCalls) {
  PolicyTestFleet fleet(100);
  for (GatewayId id = 0; id < 100; ++id) fleet.hosts[id].get_node().set_joining(false);
  for (GatewayId id = 2; id < 100; ++id)
    ASSERT_EQ(fleet.commit_change(0, MemberRetirement{id}), ChangeResult::confirmed);
  fleet.run_for(1s);
  fleet.kill_process(1);
  for (GatewayId id = 2; id < 100; ++id) fleet.hosts[id].get_node().set_joining(true);
  for (SimulatedHost& host : fleet.hosts) host.peer_call_count = 0;
  fleet.run_for(20s);
  // Each reader may call it four times a second.
  EXPECT_LT(fleet.hosts.back().peer_call_count, 20 * 50);
  EXPECT_LE(std::ranges::count_if(fleet.hosts, &SimulatedHost::keeps_connection), PolicyPoller::kReaderCount);
  fleet.start_process(1);
  fleet.run_for(5s);
  EXPECT_THAT(fleet.hosts[0].get_table().get_settings().members, testing::SizeIs(100));
}

TEST(PolicyNodeTest, NewFleetWaitsForEveryGatewayAndItsLegacyEntries) {
  PolicyTestFleet fleet(3, false);
  fleet.check_host = [&](GatewayId id) {
    EXPECT_TRUE(!fleet.is_serving(id) || (fleet.has_revocation(id, 1) && fleet.has_revocation(id, 2)));
  };
  for (const GatewayId id : {0, 1, 2}) {
    EXPECT_EQ(fleet.count_serving_hosts(), 0);
    fleet.start_process(id);
    if (id > 0) fleet.hosts[id].get_node().import_entries({{PolicyKind::session_revocation, id, 5}}, true);
    fleet.run_for(5s);
  }
  EXPECT_EQ(fleet.count_serving_hosts(), 3);
}

TEST(PolicyNodeTest, ChangeFailsQuicklyOnceTheDatabaseIsKnownToHang) {
  PolicyTestFleet fleet(2);
  for (SimulatedHost& host : fleet.hosts) host.reaches_database = false;
  fleet.run_for(4s);
  for (const GatewayId id : {0, 1}) {
    const Timestamp start_time = fleet.get_time();
    EXPECT_EQ(fleet.revoke_session(id, 7), ChangeResult::database_unavailable);
    EXPECT_LT(fleet.get_time() - start_time, 1s);
  }
}

TEST(PolicyNodeTest, RetirementLowersTheMajority) {
  PolicyTestFleet fleet(3);
  fleet.kill_process(2);
  ASSERT_EQ(fleet.commit_change(1, MemberRetirement{2}), ChangeResult::confirmed);
  fleet.kill_process(0);
  EXPECT_EQ(fleet.revoke_session(1, 7), ChangeResult::majority_unavailable);
  EXPECT_TRUE(fleet.has_revocation(1, 7));
  EXPECT_EQ(fleet.commit_change(1, MemberRetirement{0}), ChangeResult::majority_unavailable);
  EXPECT_EQ(fleet.force_term(1, 0), std::set<GatewayId>{0});
  EXPECT_EQ(fleet.revoke_session(1, 8), ChangeResult::confirmed);
}

TEST(PolicyNodeTest, ChangesThatAForcedTermLacksReturnWithTheirGateways) {
  PolicyTestFleet fleet(3);
  const SimulatedDatabase backup = fleet.database;
  fleet.kill_process(0);
  ASSERT_EQ(fleet.revoke_session(1, 7), ChangeResult::confirmed);
  ASSERT_EQ(fleet.commit_change(1, AccountSettings{"acme", 3}), ChangeResult::confirmed);
  for (const GatewayId id : {1, 2}) fleet.kill_process(id);
  fleet.restore_database(backup);
  fleet.start_process(0);
  fleet.run_for(10s);
  ASSERT_FALSE(fleet.is_serving(0));
  EXPECT_EQ(fleet.hosts[0].get_node().list_awaited_ids(), (std::set<GatewayId>{1, 2}));

  EXPECT_EQ(fleet.force_term(0), (std::set<GatewayId>{1, 2}));
  EXPECT_EQ(fleet.revoke_session(0, 8), ChangeResult::confirmed);
  for (const GatewayId id : {1, 2}) fleet.start_process(id);
  fleet.run_for(5s);
  for (const GatewayId id : {0, 1, 2}) {
    EXPECT_TRUE(fleet.is_serving(id) && fleet.has_revocation(id, 7) && fleet.has_revocation(id, 8)) << id;
    EXPECT_EQ(fleet.hosts[id].get_table().find_account("acme"), (AccountSettings{"acme", 3}));
    EXPECT_THAT(fleet.hosts[id].get_table().get_settings().members, testing::SizeIs(3));
  }
}

TEST(PolicyNodeTest, GatewaysThatHaveReadAnotherDatabaseIdConfirmNoBlockOfThePreviousOne) {
  PolicyTestFleet fleet(3);
  const SimulatedDatabase backup = fleet.database;
  fleet.hosts[0].unreachable_ids = {1, 2};
  for (const GatewayId id : {1, 2}) fleet.hosts[id].reaches_database = false;
  std::optional<ChangeResult> result;
  fleet.hosts[0].get_node().submit_change(PolicyEntry{PolicyKind::session_revocation, 7},
                                          [&](ChangeResult value) { result = value; });
  while (!fleet.has_revocation(0, 7)) fleet.run_for(1ms);
  fleet.restore_database(backup);
  fleet.hosts[0].reaches_database = false;
  // Each reads the new id, and loses the database before it can start a term.
  fleet.check_host = [&](GatewayId id) {
    const std::uint64_t database_id = fleet.hosts[id].get_node().get_replica().get_database_state().database_id;
    fleet.hosts[id].reaches_database = id > 0 && database_id == backup.state.database_id;
  };
  fleet.run_for(4s);
  ASSERT_FALSE(fleet.hosts[1].reaches_database || fleet.hosts[2].reaches_database);
  fleet.hosts[0].unreachable_ids.clear();
  fleet.run_for(3s);
  EXPECT_TRUE(fleet.has_revocation(1, 7));
  EXPECT_EQ(result, ChangeResult::majority_unavailable);
}

TEST(PolicyNodeTest, ChangeOfTheMembersNeedsThePreviousMajorityToo) {
  PolicyTestFleet fleet(2);
  fleet.check_host = [&](GatewayId id) {
    if (id == 0 && fleet.hosts[0].get_table().get_settings().members.size() == 1) fleet.kill_process(1);
  };
  EXPECT_EQ(fleet.commit_change(0, MemberRetirement{1}), ChangeResult::majority_unavailable);
  EXPECT_FALSE(fleet.hosts[1].is_running());
}

TEST(PolicyNodeTest, StartsNoTermUntilAMajorityHasStoredItsNumber) {
  PolicyTestFleet fleet(3);
  for (const GatewayId id : {1, 2}) fleet.hosts[id].disk_delay = 1'000h;
  fleet.database.is_original = false;
  fleet.run_for(10s);
  EXPECT_FALSE(fleet.database.state.is_claimed());
  EXPECT_EQ(fleet.count_serving_hosts(), 3);
}

TEST(PolicyNodeTest, RepairsADatabaseThatWasRestoredWithItsMemory) {
  PolicyTestFleet fleet(3);
  const SimulatedDatabase backup = fleet.database;
  ASSERT_EQ(fleet.revoke_session(1, 7), ChangeResult::confirmed);
  fleet.database = backup;
  fleet.run_for(2s);
  EXPECT_TRUE(fleet.database.state.is_claimed());
  EXPECT_EQ(fleet.database.state.head, fleet.hosts[1].get_node().get_replica().get_position());
  EXPECT_TRUE(fleet.has_revocation(1, 7));
}

TEST(PolicyNodeTest, LogsClockFollowsRealTimeAcrossRestartsWhateverTheWallClock) {
  PolicyTestFleet fleet(2);
  const Timestamp start_time = fleet.get_time();
  for (int count = 0; count < 8; ++count) {
    fleet.hosts[0].wall_offset += 100h;
    fleet.start_process(count % 2);
    fleet.run_for(15min);
  }
  const Duration log_time = fleet.hosts[1].get_table().get_settings().log_time;
  EXPECT_LE(log_time, fleet.get_time() - start_time + 5s);
  EXPECT_GE(log_time, 90min);
}

}  // namespace
}  // namespace vuora
