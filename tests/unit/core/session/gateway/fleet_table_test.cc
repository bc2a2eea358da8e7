#include "core/session/gateway/fleet_table.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "core/protocol/rendezvous.h"

namespace vuora {
namespace {

/// Gateway `i` is in zone `i % 3`, and has 100 slots of which `free_slot_count` are free.
std::vector<FleetEntry> create_fleet_entries(GatewayId gateway_count, std::uint32_t free_slot_count) {
  std::vector<FleetEntry> entries;
  for (GatewayId gateway_id = 0; gateway_id < gateway_count; ++gateway_id) {
    const Availability availability = free_slot_count > 0 ? Availability::available : Availability::full;
    entries.push_back({{gateway_id, "desktop", "client"},
                       std::to_string(gateway_id % 3),
                       GatewayLoad{availability, 100 - free_slot_count, free_slot_count}});
  }
  return entries;
}

/// Returns how often each gateway comes first in the answers to `request_count` sessions within one second.
std::map<GatewayId, int> count_referrals(FleetTable& table, const ReferralRequest& request, int request_count) {
  std::map<GatewayId, int> counts;
  for (int index = 0; index < request_count; ++index) {
    const Referral referral = table.refer_session({.session_id = static_cast<SessionId>(index)}, request,
                                                  Timestamp{10s} + (1000ms * index / request_count));
    if (!referral.gateways.empty()) ++counts[referral.gateways[0].gateway_id];
  }
  return counts;
}

TEST(FleetTableTest, MembershipIsBoundedAndFewSessionsLearnOfAChange) {
  FleetTable before(0);
  FleetTable after(0);
  before.set_entries(create_fleet_entries(1'000, 10));
  after.set_entries(create_fleet_entries(999, 20));
  int changed_count = 0;
  for (SessionId session_id = 0; session_id < 1'000; ++session_id) {
    const Membership membership = before.create_membership({.session_id = session_id, .role = Role::client});
    ASSERT_EQ(membership.gateways.size(), kRankedGatewayCount);
    ASSERT_EQ(membership.gateways[0].desktop_address, "");
    changed_count +=
        membership.digest != after.create_membership({.session_id = session_id, .role = Role::client}).digest ? 1 : 0;
  }
  EXPECT_NEAR(changed_count, 16, 12);
}

TEST(FleetTableTest, RedirectsToTheFirstTwoOfTheMembership) {
  FleetTable table(0);
  EXPECT_THAT(table.find_redirect({.session_id = 1, .role = Role::desktop}), testing::IsEmpty());
  table.set_entries(create_fleet_entries(9, 10));
  for (SessionId session_id = 0; session_id < 50; ++session_id) {
    std::vector<GatewayAddresses> expected =
        table.create_membership({.session_id = session_id, .role = Role::desktop}).gateways;
    expected.resize(expected[0].gateway_id == 0 || expected[1].gateway_id == 0 ? 0 : 2);
    EXPECT_EQ(table.find_redirect({.session_id = session_id, .role = Role::desktop}), expected);
  }
}

TEST(FleetTableTest, RanksThePreferredZoneFirstAndAnotherSecond) {
  FleetTable table(0);
  table.set_entries(create_fleet_entries(60, 10));
  std::set<GatewayId> primary_ids;
  for (SessionId session_id = 0; session_id < 200; ++session_id) {
    const TokenClaims claims{.session_id = session_id, .preferred_zone_hash = compute_zone_hash("2")};
    const std::vector<GatewayAddresses> gateways = table.create_membership(claims).gateways;
    ASSERT_EQ(gateways[0].zone, "2");
    ASSERT_NE(gateways[1].zone, "2");
    ASSERT_EQ(rank_gateways(session_id, gateways, claims.preferred_zone_hash)[0], 0) << "the end must agree";
    primary_ids.insert(gateways[0].gateway_id);
  }
  EXPECT_EQ(primary_ids.size(), 20);
}

TEST(FleetTableTest, RefersInProportionToFreeSlotsAndAvoidsThePrimarysZone) {
  std::vector<FleetEntry> entries = create_fleet_entries(7, 0);
  entries[1].load = {Availability::available, 0, 3'000};
  entries[2].load = {Availability::available, 0, 1'000};
  entries[3].load = entries[4].load = {Availability::available, 0, 9'000};
  entries[5].load = {Availability::draining, 0, 9'000};
  FleetTable table(0);
  table.set_entries(entries);

  const std::map<GatewayId, int> counts = count_referrals(table, {ReferralNeed::slot, "0", {4}}, 1'000);

  ASSERT_EQ(counts.size(), 2);
  EXPECT_NEAR(counts.at(1), 750, 50);
  EXPECT_NEAR(counts.at(2), 250, 50);
}

TEST(FleetTableTest, OneFreeSlotAttractsFewSessions) {
  std::vector<FleetEntry> entries = create_fleet_entries(40, 0);
  entries[7].load = {Availability::available, 99, 1};
  FleetTable table(0);
  table.set_entries(entries);

  EXPECT_THAT(count_referrals(table, {ReferralNeed::slot}, 1'000), testing::ElementsAre(testing::Pair(7, 2)));
  EXPECT_NEAR(count_referrals(table, {ReferralNeed::standby}, 1'000).at(7), 100, 30);
}

TEST(FleetTableTest, RefersToUnknownLoadsOnlyIfNoneIsKnown) {
  std::vector<FleetEntry> entries = create_fleet_entries(3, 0);
  FleetTable table(0);
  entries[1].load.reset();
  table.set_entries(entries);
  EXPECT_THAT(count_referrals(table, {ReferralNeed::future_slot}, 20), testing::IsEmpty());
  entries[2].load.reset();
  table.set_entries(entries);
  EXPECT_THAT(count_referrals(table, {ReferralNeed::future_slot}, 20), testing::SizeIs(2));
}

/// Returns the times at which a gateway with `session_count` sessions gives one up, in the first 90 s.
std::vector<Duration> list_departure_times(std::size_t session_count, const FleetCounts& fleet) {
  CountBalancer balancer;
  std::vector<Duration> times;
  for (Duration time{}; time < 90s; time += 1ms) {
    if (balancer.acquire_departure(session_count, fleet, Timestamp{time})) times.push_back(time);
  }
  return times;
}

TEST(CountBalancerTest, MovesSessionsInStepsAfterALastingExcess) {
  const FleetCounts fleet{.mean_count = 200, .max_mean_count = 203, .min_count = 0};
  EXPECT_THAT(list_departure_times(223, fleet), testing::IsEmpty());
  const std::vector<Duration> times = list_departure_times(224, fleet);
  ASSERT_EQ(times.size(), 30);
  EXPECT_EQ(times[0], 80s);
  EXPECT_EQ(times[10], 84s);
  EXPECT_THAT(list_departure_times(3, {.mean_count = 2.5, .max_mean_count = 2.5, .min_count = 2}), testing::IsEmpty());
}

TEST(CountBalancerTest, OnlyTheEmptiestGatewaysAcceptAndAtABoundedRate) {
  const FleetCounts fleet{.mean_count = 200, .max_mean_count = 203, .min_count = 50};
  CountBalancer balancer;
  EXPECT_FALSE(balancer.acquire_arrival(71, fleet, Timestamp{1s}));
  int arrival_count = 0;
  for (int index = 0; index < 100; ++index) arrival_count += balancer.acquire_arrival(70, fleet, Timestamp{1s}) ? 1 : 0;
  EXPECT_EQ(arrival_count, 21);
}

}  // namespace
}  // namespace vuora
