#include "lab/runner/placement.h"

#include <gmock/gmock.h>

#include <set>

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
  const HostPlacement placement = compute_placement(scenario, 3, 8);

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

TEST(HostPlacementTest, SpreadsOnlyUnpinnedSessionsOverSpareHosts) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
groups = [
  {name = "pinned", session_count = 4, trace = "traces/idle.csv", gateway = 0},
  {name = "unpinned", session_count = 4, trace = "traces/idle.csv"},
])");
  EXPECT_THAT(compute_placement(scenario, 3, 8).session_hosts, testing::ElementsAre(0, 0, 0, 0, 1, 2, 1, 2));
}

TEST(HostPlacementTest, ConnectsEachSpareHostToFewGateways) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
cluster.gateway_count = 16
groups = [{name = "light", session_count = 2000, trace = "traces/idle.csv"}])");
  const std::vector<std::uint32_t> primaries = compute_placement(scenario, 16, 8).session_hosts;
  const std::vector<std::uint32_t> hosts = compute_placement(scenario, 32, 8).session_hosts;
  std::map<std::uint32_t, std::set<GatewayId>> primaries_by_host;
  for (std::size_t index = 0; index < hosts.size(); ++index) primaries_by_host[hosts[index]].insert(primaries[index]);
  EXPECT_EQ(primaries_by_host.size(), 16);
  EXPECT_THAT(primaries_by_host, testing::Each(testing::Pair(testing::Ge(16), testing::SizeIs(4))));
}

TEST(HostPlacementTest, GivesPausedGroupItsOwnProcessOnFullHost) {
  const Scenario scenario = parse_scenario(std::string(kScenarioText) + R"(
events = [{at_s = 1, action = "pause_clients", group = "pinned", duration_s = 1}])");
  const auto processes = compute_placement(scenario, 1, 2).endpoint_processes;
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
  const std::vector<std::uint32_t> hosts = compute_placement(scenario, 2, 8).session_hosts;
  EXPECT_THAT(std::set(hosts.begin(), hosts.begin() + 20), testing::ElementsAre(1));
  EXPECT_THAT(std::set(hosts.begin() + 20, hosts.end()), testing::ElementsAre(0, 1));
}

TEST(HostPlacementTest, DeliversWholeBurstsOnlyOnHostThatIsFullOfHeavySessions) {
  const Scenario heavy = parse_scenario(kScenarioText);
  const Scenario light =
      parse_scenario("duration_s = 10\ngroups = [{name = 'a', session_count = 1000, trace = 'traces/idle.csv'}]");
  EXPECT_TRUE(compute_placement(heavy, 1, 8).delivers_whole_bursts);
  EXPECT_FALSE(compute_placement(heavy, 1, 32).delivers_whole_bursts);
  EXPECT_FALSE(compute_placement(light, 1, 2).delivers_whole_bursts);
}

TEST(HostPlacementTest, BoundsRelaySocketsOfLargeFleet) {
  Scenario scenario = parse_scenario(kScenarioText);
  scenario.cluster.gateway_count = 1'000;
  EXPECT_EQ(compute_placement(scenario, 1, 32).relay_thread_count, 4);
}

TEST(HostPlacementTest, SplitsOnlyBusyGroupsAndOnlyWithSpareCores) {
  const Scenario scenario = parse_scenario(kScenarioText);
  const HostPlacement small = compute_placement(scenario, 1, 2);
  EXPECT_EQ(small.relay_thread_count, 1);
  EXPECT_EQ(small.endpoint_processes.size(), 1);

  const HostPlacement large = compute_placement(scenario, 1, 32);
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
  const auto processes = compute_placement(scenario, 1, 32).endpoint_processes;
  EXPECT_GT(std::ranges::count(processes, 0, &EndpointProcessPlan::group_index),
            std::ranges::count(processes, 1, &EndpointProcessPlan::group_index));
  EXPECT_LT(processes.front().wake_interval, processes.back().wake_interval);
}

}  // namespace
}  // namespace vuora
