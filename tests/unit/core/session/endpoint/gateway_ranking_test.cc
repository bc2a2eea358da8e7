#include "core/session/endpoint/common/gateway_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

namespace vuora {
namespace {

EndpointConfig create_config(SessionId session_id, GatewayId gateway_count) {
  EndpointConfig config{.token = {.claims = {.session_id = session_id}}};
  for (GatewayId gateway_id = 0; gateway_id < gateway_count; ++gateway_id) config.gateways.push_back({gateway_id});
  return config;
}

TEST(GatewayRankingTest, ScattersOneGatewaysSessionsOverTheFleet) {
  std::map<GatewayId, int> standby_counts;
  for (SessionId session_id = 0; session_id < 20'000; ++session_id) {
    const GatewayRanking ranking(create_config(session_id, 5), Role::desktop);
    const auto entries = ranking.get_entries();
    if (entries[0].target.gateway_id == 0) ++standby_counts[entries[1].target.gateway_id.value()];
  }

  ASSERT_EQ(standby_counts.size(), 4);
  for (const auto& [gateway_id, count] : standby_counts) EXPECT_NEAR(count, 1'000, 120) << gateway_id;
}

TEST(GatewayRankingTest, RanksEachZoneAmongTheFirstThree) {
  for (SessionId session_id = 0; session_id < 100; ++session_id) {
    EndpointConfig config = create_config(session_id, 15);
    const std::optional<GatewayId> first_id = GatewayRanking(config, Role::client).get_entries()[0].target.gateway_id;
    for (GatewayAddresses& gateway : config.gateways) gateway.zone = std::to_string(gateway.gateway_id % 3);
    const GatewayRanking ranking(config, Role::client);

    const auto entries = ranking.get_entries();
    EXPECT_EQ(entries[0].target.gateway_id, first_id);
    EXPECT_EQ(std::set({entries[0].zone, entries[1].zone, entries[2].zone}).size(), 3);
  }
}

TEST(GatewayRankingTest, KeepsABoundedNumberOfFormerMembersLast) {
  const EndpointConfig config = create_config(7, 40);
  GatewayRanking ranking(config, Role::desktop);
  ranking.set_gateways(std::span(config.gateways).first(16), Timestamp{});
  ranking.set_gateways(std::span(config.gateways).last(1), Timestamp{});

  const auto entries = ranking.get_entries();
  ASSERT_EQ(entries.size(), 17);
  EXPECT_EQ(entries[0].target.gateway_id, 39);
  EXPECT_EQ(std::ranges::count_if(entries, &GatewayRanking::Entry::is_member), 1);
}

TEST(GatewayRankingTest, KeepsTheFormerMembersThatLeftLast) {
  const EndpointConfig config = create_config(7, 40);
  GatewayRanking ranking(config, Role::desktop);
  for (std::size_t count = 39; count > 0; --count)
    ranking.set_gateways(std::span(config.gateways).last(count), Timestamp{});

  ASSERT_EQ(ranking.get_entries().size(), 17);
  for (const GatewayRanking::Entry& entry : ranking.get_entries()) EXPECT_GE(entry.target.gateway_id, 40 - 17);
}

TEST(GatewayRankingTest, RanksPreferredGatewayFirstAndSeedsLast) {
  for (GatewayId preferred_id = 0; preferred_id < 4; ++preferred_id) {
    EndpointConfig config = create_config(7, 4);
    config.preferred_gateway = preferred_id;
    config.seed_addresses = {"seed:1"};
    const GatewayRanking ranking(config, Role::client);

    EXPECT_EQ(ranking.get_entries().front().target.gateway_id, preferred_id);
    EXPECT_EQ(ranking.get_entries().back().target.address, "seed:1");
  }
}

TEST(GatewayRankingTest, KeepsBoundedBackoffAcrossMembershipChange) {
  const EndpointConfig config = create_config(7, 1);
  GatewayRanking ranking(config, Role::client);
  for (int count = 0; count < 100; ++count) ranking.record_failure({.gateway_id = 0}, Timestamp{});
  ranking.set_gateways(config.gateways, Timestamp{});
  ranking.set_gateways({}, Timestamp{});

  ASSERT_EQ(ranking.get_entries().size(), 1);
  EXPECT_GE(ranking.get_entries()[0].retry_time, Timestamp{500ms});
  EXPECT_LE(ranking.get_entries()[0].retry_time, Timestamp{1s});
}

}  // namespace
}  // namespace vuora
