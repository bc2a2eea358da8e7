#include "lab/runner/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "core/session/endpoint/gateway_ranking.h"
#include "support/inline_scenario.h"

namespace vuora {
namespace {

constexpr std::string_view kScenarioText = R"(
duration_s = 10
cluster.gateway_count = 6
groups = [
  {name = "pinned", session_count = 10, trace = "traces/idle.csv", gateway = 4},
  {name = "offices", session_count = 900, trace = "traces/video.csv", link.sessions_per_link = 20},
])";

TEST(HostPlacementTest, KeepsEachSessionWithItsGroupLinkAndGateway) {
  const Scenario scenario = parse_scenario(kScenarioText);
  const HostPlacement placement = compute_placement(scenario, 3, 8, NetworkMode::direct);

  std::vector<int> process_counts(scenario.sessions.size());
  std::map<std::size_t, std::uint32_t> link_hosts;
  for (const EndpointProcessPlan& process : placement.endpoint_processes) {
    for (const SessionId session_id : process.session_ids) {
      const SessionPlan& session = scenario.sessions[session_id];
      ++process_counts[session_id];
      EXPECT_EQ(session.group_index, process.group_index.value_or(session.group_index));
      EXPECT_TRUE(session.group_index != 0 || process.host_index == placement.gateway_hosts[4]);
      EXPECT_EQ(link_hosts.emplace(session.link_index, process.host_index).first->second, process.host_index);
    }
  }
  EXPECT_THAT(process_counts, testing::Each(1));
}

TEST(HostPlacementTest, MovesPinnedSessionsToSpareHostsOnlyIfThoseAreHalfOfAll) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
cluster.gateway_count = 3
groups = [
  {name = "pinned", session_count = 3, trace = "traces/idle.csv", gateway = 0},
  {name = "unpinned", session_count = 3, trace = "traces/idle.csv"},
])");
  EXPECT_THAT(compute_placement(scenario, 5, 8, NetworkMode::direct).session_hosts,
              testing::ElementsAre(0, 0, 0, 3, 4, 3));
  EXPECT_THAT(compute_placement(scenario, 6, 8, NetworkMode::direct).session_hosts,
              testing::ElementsAre(3, 4, 5, 3, 4, 5));
}

TEST(HostPlacementTest, SpreadsSessionsOfEachGatewayOverOnePodOfSpareHosts) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
cluster.gateway_count = 30
groups = [{name = "a", session_count = 7600, trace = "traces/idle.csv"}])");
  const std::vector<std::uint32_t> hosts = compute_placement(scenario, 68, 4, NetworkMode::direct).session_hosts;
  std::map<GatewayId, std::set<std::uint32_t>> hosts_by_gateway;
  std::map<std::uint32_t, int> session_counts;
  for (SessionId session_id = 0; session_id < hosts.size(); ++session_id) {
    GatewayId primary = 0;
    for (GatewayId gateway = 1; gateway < 30; ++gateway) {
      if (compute_rendezvous_score(session_id, gateway) > compute_rendezvous_score(session_id, primary))
        primary = gateway;
    }
    hosts_by_gateway[primary].insert(hosts[session_id]);
    ++session_counts[hosts[session_id]];
  }
  using testing::AllOf, testing::Each, testing::Ge, testing::Le, testing::Pair;
  EXPECT_THAT(hosts_by_gateway, Each(Pair(testing::_, testing::SizeIs(AllOf(Ge(12), Le(13))))));
  EXPECT_THAT(session_counts, AllOf(testing::SizeIs(38), Each(Pair(AllOf(Ge(30), Le(67)), AllOf(Ge(180), Le(220))))));
}

TEST(HostPlacementTest, KeepsSharedLinkInOneProcessWithoutRelay) {
  const Scenario scenario = parse_scenario(kScenarioText);
  const HostPlacement placement = compute_placement(scenario, 1, 32, NetworkMode::direct);
  EXPECT_GT(placement.endpoint_processes.size(), 3);
  std::map<std::size_t, const EndpointProcessPlan*> link_processes;
  for (const EndpointProcessPlan& process : placement.endpoint_processes) {
    for (const SessionId session_id : process.session_ids) {
      EXPECT_EQ(link_processes.emplace(scenario.sessions[session_id].link_index, &process).first->second, &process);
    }
  }
}

TEST(HostPlacementTest, BoundsSessionsOfOneProcess) {
  const Scenario scenario =
      parse_scenario("duration_s = 10\ngroups = [{name = 'a', session_count = 30000, trace = 'traces/idle.csv'}]");
  const auto processes = compute_placement(scenario, 1, 2, NetworkMode::direct).endpoint_processes;
  EXPECT_THAT(processes, testing::SizeIs(15));
  EXPECT_THAT(processes, testing::Each(testing::Field(&EndpointProcessPlan::session_ids, testing::SizeIs(2'000))));
}

TEST(HostPlacementTest, GivesPausedGroupItsOwnProcessOnFullHost) {
  const Scenario scenario = parse_scenario(std::string(kScenarioText) + R"(
events = [{at_s = 1, action = "pause_clients", group = "pinned", duration_s = 1}])");
  const auto processes = compute_placement(scenario, 1, 2, NetworkMode::relay).endpoint_processes;
  ASSERT_EQ(processes.size(), 2);
  EXPECT_EQ(processes.back().group_index, 0);
  EXPECT_EQ(processes.back().session_ids.size(), 10);
}

TEST(HostPlacementTest, LeavesOnlyHeavySessionsBesideKilledGateway) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
cluster.gateway_count = 2
events = [{at_s = 1, action = "kill_gateway", gateway = 0}]
groups = [
  {name = "light", session_count = 20, trace = "traces/idle.csv"},
  {name = "heavy", session_count = 20, trace = "traces/video.csv"},
])");
  const std::vector<std::uint32_t> hosts = compute_placement(scenario, 2, 8, NetworkMode::direct).session_hosts;
  EXPECT_THAT(std::set(hosts.begin(), hosts.begin() + 20), testing::ElementsAre(1));
  EXPECT_THAT(std::set(hosts.begin() + 20, hosts.end()), testing::ElementsAre(0, 1));
}

TEST(HostPlacementTest, DeliversWholeBurstsOnlyOnHostThatIsFullOfHeavySessions) {
  const Scenario heavy = parse_scenario(kScenarioText);
  const Scenario light =
      parse_scenario("duration_s = 10\ngroups = [{name = 'a', session_count = 1000, trace = 'traces/idle.csv'}]");
  EXPECT_TRUE(compute_placement(heavy, 1, 8, NetworkMode::relay).delivers_whole_bursts);
  EXPECT_FALSE(compute_placement(heavy, 1, 32, NetworkMode::relay).delivers_whole_bursts);
  EXPECT_FALSE(compute_placement(light, 1, 2, NetworkMode::relay).delivers_whole_bursts);
}

TEST(HostPlacementTest, BoundsRelaySocketsOfLargeFleet) {
  Scenario scenario = parse_scenario(kScenarioText);
  scenario.cluster.gateway_count = 1'000;
  EXPECT_EQ(compute_placement(scenario, 1, 32, NetworkMode::relay).relay_thread_count, 4);
}

TEST(HostPlacementTest, SplitsOnlyBusyGroupsAndOnlyWithSpareCores) {
  const Scenario scenario = parse_scenario(kScenarioText);
  const HostPlacement small = compute_placement(scenario, 1, 2, NetworkMode::relay);
  EXPECT_EQ(small.relay_thread_count, 1);
  EXPECT_EQ(small.endpoint_processes.size(), 1);

  const HostPlacement large = compute_placement(scenario, 1, 32, NetworkMode::relay);
  EXPECT_LT(large.wake_interval, small.wake_interval);
  EXPECT_GT(large.relay_thread_count, 3);
  EXPECT_EQ(std::ranges::count(large.endpoint_processes, 0, &EndpointProcessPlan::group_index), 1);
  EXPECT_GT(std::ranges::count(large.endpoint_processes, 1, &EndpointProcessPlan::group_index), 3);
}

TEST(HostPlacementTest, GivesLightSessionsMoreThreadsAndWakeUpsThanHeavyOnes) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
groups = [
  {name = "light", session_count = 800, trace = "traces/idle.csv"},
  {name = "heavy", session_count = 700, trace = "traces/video.csv"},
])");
  const auto processes = compute_placement(scenario, 1, 32, NetworkMode::relay).endpoint_processes;
  EXPECT_GT(std::ranges::count(processes, 0, &EndpointProcessPlan::group_index),
            std::ranges::count(processes, 1, &EndpointProcessPlan::group_index));
  EXPECT_LT(processes.front().wake_interval, processes.back().wake_interval);
}

}  // namespace
}  // namespace vuora
