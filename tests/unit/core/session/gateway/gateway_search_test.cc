// The ends of a session find a gateway that both can use, however low it ranks.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>

#include "core/session/endpoint/common/gateway_ranking.h"
#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

std::vector<GatewayId> list_ranked_ids(GatewayId gateway_count) {
  std::vector<GatewayId> ranked_ids(gateway_count);
  std::iota(ranked_ids.begin(), ranked_ids.end(), GatewayId{0});
  std::ranges::sort(ranked_ids, std::greater{}, std::bind_front(compute_rendezvous_score, 1));
  return ranked_ids;
}

GatewayId find_lowest_ranked_gateway(GatewayId gateway_count) { return list_ranked_ids(gateway_count).back(); }

/// Returns the longest time that a session in a full fleet takes to use a slot of its lowest-ranked gateway.
Duration measure_free_slot_delay(GatewayId gateway_count) {
  Duration max_delay{};
  for (const Duration wait_duration : {3s, 8s}) {
    TestFleet fleet(gateway_count, 1);
    for (GatewayId gateway_id = 0; gateway_id < gateway_count; ++gateway_id) {
      EXPECT_TRUE(fleet.get_gateway(gateway_id).get_core().acquire_session_slot());
    }
    fleet.start_desktop();
    const FleetClient& client = fleet.start_client();
    fleet.run_for(wait_duration);
    fleet.get_gateway(find_lowest_ranked_gateway(gateway_count)).get_core().release_session_slot();
    const Timestamp start_time = fleet.get_time();
    while (client.last_event.state != SessionState::active && fleet.get_time() < start_time + 15s) fleet.run_for(10ms);
    max_delay = std::max(max_delay, fleet.get_time() - start_time);
  }
  return max_delay;
}

TEST(GatewaySearchTest, WaitingSessionUsesAFreeSlotAtOnce) {
  for (const GatewayId gateway_count : {4, 8, 20})
    EXPECT_LT(measure_free_slot_delay(gateway_count), 2s) << gateway_count;
}

/// Returns whether a session in a full fleet has taken a slot of its lowest-ranked gateway 2 s after its release.
/// `fail_primary` is called 4 s before the release.
bool is_free_slot_used(const std::function<void(TestFleet&, GatewayId)>& fail_primary) {
  constexpr GatewayId kGatewayCount = 6;
  TestFleet fleet(kGatewayCount, 1);
  fleet.start_desktop();
  fleet.start_client();
  fleet.run_for(3s);
  for (GatewayId gateway_id = 0; gateway_id < kGatewayCount; ++gateway_id) {
    // Only the primary has no slot left.
    if (!fleet.get_gateway(gateway_id).get_core().acquire_session_slot()) fail_primary(fleet, gateway_id);
  }
  fleet.run_for(4s);
  GatewayCore& core = fleet.get_gateway(find_lowest_ranked_gateway(kGatewayCount)).get_core();
  core.release_session_slot();
  fleet.run_for(2s);
  return !core.acquire_session_slot();
}

TEST(GatewaySearchTest, SessionOnASilentGatewayUsesAFreeSlotAtOnce) {
  EXPECT_TRUE(
      is_free_slot_used([](TestFleet& fleet, GatewayId primary_id) { fleet.set_gateway_cut(primary_id, true); }));
}

TEST(GatewaySearchTest, SessionWhoseClientLosesItsGatewayUsesAFreeSlotAtOnce) {
  EXPECT_TRUE(is_free_slot_used([](TestFleet& fleet, GatewayId primary_id) {
    fleet.get_gateway(primary_id).filter_packet = [](const TestPacket& packet) { return !packet.is_datagram; };
  }));
}

/// Returns the time from a client's start to its activation, if only its lowest-ranked gateway of eight passes its
/// datagrams. The desktop starts `client_delay` earlier.
Duration measure_meeting_delay(Duration client_delay) {
  constexpr GatewayId kGatewayCount = 8;
  TestFleet fleet(kGatewayCount);
  for (GatewayId gateway_id = 0; gateway_id < kGatewayCount; ++gateway_id) {
    if (gateway_id == find_lowest_ranked_gateway(kGatewayCount)) continue;
    fleet.get_gateway(gateway_id).filter_packet = [](const TestPacket& packet) { return !packet.is_datagram; };
  }
  const FleetDesktop& desktop = fleet.start_desktop();
  fleet.run_for(client_delay);
  EXPECT_LE(desktop.get_connection_count(), 4);
  const FleetClient& client = fleet.start_client();
  const Timestamp start_time = fleet.get_time();
  while (client.last_event.state != SessionState::active && fleet.get_time() < start_time + 1min) fleet.run_for(10ms);
  return fleet.get_time() - start_time;
}

TEST(GatewaySearchTest, EndsMeetIfTheClientReachesNoTopRankedGateway) { EXPECT_LT(measure_meeting_delay(20s), 31s); }

TEST(GatewaySearchTest, SearchingClientReturnsToTheTopRankedGateways) {
  constexpr GatewayId kGatewayCount = 20;
  TestFleet fleet(kGatewayCount);
  FleetClient& client = fleet.start_client();
  const std::vector<GatewayId> ranked_ids = list_ranked_ids(kGatewayCount);
  client.refusing_gateway_ids.insert(ranked_ids.begin(), ranked_ids.begin() + 4);
  fleet.run_for(10s);
  ASSERT_GE(client.get_connection_count(), 4);

  client.refusing_gateway_ids.clear();
  fleet.start_desktop();
  fleet.run_for(2s);

  EXPECT_EQ(client.last_event.state, SessionState::active);
  EXPECT_EQ(std::count(ranked_ids.begin(), ranked_ids.begin() + 4, client.last_event.gateway_id), 1);
}

TEST(GatewaySearchTest, ClientDialsACandidateThatItsMembershipLacks) {
  constexpr GatewayId kGatewayCount = 22;
  TestFleet fleet(kGatewayCount);
  const std::vector<GatewayId> ranked_ids = list_ranked_ids(kGatewayCount);
  for (const GatewayId gateway_id : std::span(ranked_ids).first(16)) {
    fleet.get_gateway(gateway_id).get_core().start_drain();
  }
  const FleetClient& client = fleet.start_client();
  fleet.run_for(10s);
  for (const GatewayId gateway_id : std::span(ranked_ids).subspan(16)) ASSERT_FALSE(client.has_connection(gateway_id));

  fleet.start_desktop();
  fleet.run_for(2s);

  EXPECT_EQ(client.last_event.state, SessionState::active);
}

TEST(GatewaySearchTest, ClientRedialsItsPrimaryIfTheOtherGatewayCannotTakeTheSession) {
  TestFleet fleet(2);
  fleet.start_desktop();
  FleetClient& client = fleet.start_client();
  fleet.run_for(2s);
  const GatewayId primary_id = client.last_event.gateway_id;
  fleet.get_gateway(1 - primary_id).get_core().start_drain();
  fleet.run_for(2s);
  std::set<StreamId> client_stream_ids;
  fleet.get_gateway(primary_id).filter_packet = [&](const TestPacket& packet) {
    if (packet.is_datagram) client_stream_ids.insert(packet.stream_id);
    return true;
  };
  fleet.run_for(100ms);

  // Only the client's current connection is dead.
  client.stall_streams(primary_id, 1h);
  fleet.get_gateway(primary_id).filter_packet = [&](const TestPacket& packet) {
    return !client_stream_ids.contains(packet.stream_id);
  };
  fleet.run_for(2500ms);

  EXPECT_EQ(client.last_event.state, SessionState::active);
  EXPECT_EQ(client.last_event.epoch, 2);
}

TEST(GatewaySearchTest, FailedSeedIsDialledAfterTheOtherSeeds) {
  GatewayRanking ranking({.seed_addresses = {"first", "second", "third"}}, Role::client);

  ranking.record_failure({.address = "first"}, Timestamp{});

  std::vector<std::string> addresses;
  for (const GatewayRanking::Entry& entry : ranking.get_entries()) addresses.push_back(entry.target.address);
  EXPECT_EQ(addresses, (std::vector<std::string>{"second", "third", "first"}));
}

TEST(GatewaySearchTest, RunningSessionDoesNotDialAFullFleet) {
  constexpr GatewayId kGatewayCount = 6;
  TestFleet fleet(kGatewayCount, 1);
  const std::vector<GatewayId> ranked_ids = list_ranked_ids(kGatewayCount);
  for (const GatewayId gateway_id : std::span(ranked_ids).subspan(1)) {
    ASSERT_TRUE(fleet.get_gateway(gateway_id).get_core().acquire_session_slot());
  }
  const FleetDesktop& desktop = fleet.start_desktop();
  const FleetClient& client = fleet.start_client();

  fleet.run_for(17s);

  EXPECT_EQ(client.last_event.state, SessionState::active);
  EXPECT_EQ(desktop.dial_count + client.dial_count, 4);
}

TEST(GatewaySearchTest, WaitingDesktopReturnsToReleasedGatewaysWhenItsOwnDrain) {
  constexpr GatewayId kGatewayCount = 7;
  TestFleet fleet(kGatewayCount);
  const FleetDesktop& desktop = fleet.start_desktop();
  fleet.run_for(12s);
  ASSERT_GE(desktop.dial_count, kGatewayCount);

  const std::vector<GatewayId> ranked_ids = list_ranked_ids(kGatewayCount);
  while (desktop.has_connection(ranked_ids[5]) || desktop.has_connection(ranked_ids[6])) {
    ASSERT_LT(desktop.dial_count, 20);
    fleet.run_for(10ms);
  }
  for (const GatewayId gateway_id : std::span(ranked_ids).first(5)) {
    fleet.get_gateway(gateway_id).get_core().start_drain();
  }
  const FleetClient& client = fleet.start_client();
  fleet.run_for(2s);

  EXPECT_EQ(client.last_event.state, SessionState::active);
}

TEST(GatewaySearchTest, DesktopThatHasLongAwaitedItsUserStaysWithFourGateways) {
  TestFleet fleet(8);
  const FleetDesktop& desktop = fleet.start_desktop();
  fleet.run_for(110s);
  for (int step_count = 0; step_count < 160; ++step_count) {
    fleet.run_for(250ms);
    ASSERT_LE(desktop.get_connection_count(), 4);
  }
}

TEST(GatewaySearchTest, KnownBugEndsMeetLateIfTheClientReachesNoTopRankedGateway) {
  const Duration delay = measure_meeting_delay(0s);

  EXPECT_LT(delay, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 5s), "delay");
}

}  // namespace
}  // namespace vuora
