#include "lab/runner/placement.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "core/session/endpoint/common/gateway_ranking.h"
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

/// Returns the two gateways that each session ranks highest, by the host of the session.
std::map<std::uint32_t, std::multiset<GatewayId>> list_gateways_by_host(GatewayId gateway_count,
                                                                        std::uint32_t host_count) {
  const Scenario scenario =
      parse_scenario("duration_s = 10\ncluster.gateway_count = " + std::to_string(gateway_count) +
                     "\ngroups = [{name = 'a', session_count = 24000, trace = 'traces/idle.csv'}]");
  const auto hosts = compute_placement(scenario, host_count, 4, NetworkMode::direct).session_hosts;
  std::vector<GatewayId> gateways(gateway_count);
  std::iota(gateways.begin(), gateways.end(), 0);
  std::map<std::uint32_t, std::multiset<GatewayId>> gateways_by_host;
  for (SessionId session_id = 0; session_id < hosts.size(); ++session_id) {
    std::ranges::partial_sort(gateways, gateways.begin() + 2, std::greater{},
                              [&](GatewayId gateway) { return compute_rendezvous_score(session_id, gateway); });
    gateways_by_host[hosts[session_id]].insert({gateways[0], gateways[1]});
  }
  return gateways_by_host;
}

TEST(HostPlacementTest, ConnectsEachSpareHostToFewPrimariesAndStandbys) {
  const auto gateways_by_host = list_gateways_by_host(48, 97);
  EXPECT_EQ(gateways_by_host.size(), 48);
  for (const auto& [host_index, gateways] : gateways_by_host)
    EXPECT_LE(std::set(gateways.begin(), gateways.end()).size(), 12 + 4) << host_index;
}

TEST(HostPlacementTest, LoadsSpareHostsEvenlyAndLeavesLastOneToServices) {
  for (const auto& [gateway_count, host_count] : {std::pair(48U, 97U), {30U, 69U}, {2U, 43U}, {4U, 20U}}) {
    const auto gateways_by_host = list_gateways_by_host(gateway_count, host_count);
    EXPECT_EQ(gateways_by_host.begin()->first, gateway_count);
    EXPECT_EQ(gateways_by_host.rbegin()->first, host_count - 2);
    const double mean_count = 2.0 * 24'000 / (host_count - gateway_count - 1);
    for (const auto& [host_index, gateways] : gateways_by_host)
      EXPECT_LT(static_cast<double>(gateways.size()), 1.2 * mean_count) << gateway_count << ", " << host_index;
  }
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

TEST(HostPlacementTest, LeavesLastOfManyHostsToTheServices) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 10
cluster.gateway_count = 48
groups = [{name = "heavy", session_count = 500, trace = "traces/video.csv"}])");
  const HostPlacement placement = compute_placement(scenario, 25, 8, NetworkMode::direct);
  EXPECT_EQ(std::ranges::max(placement.gateway_hosts), 23);
  EXPECT_EQ(std::ranges::max(placement.session_hosts), 23);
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
