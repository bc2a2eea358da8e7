#include "gateway/admin/status_report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/admin/metrics.h"

namespace vuora {
namespace {

using testing::HasSubstr;

TEST(ZoneLossTest, NamesWhatTheOtherZonesLack) {
  std::vector<GatewayCapacity> gateways;
  for (int index = 0; index < 40; ++index) gateways.push_back({665, 1'000, 3'000, 9'600, std::to_string(index % 3)});
  const Json zones = describe_zones(gateways);
  ASSERT_EQ(zones.size(), 3U);
  EXPECT_EQ(zones[0]["gateways"], 14);
  EXPECT_EQ(zones[0]["missing_slots"], 600);
  EXPECT_EQ(zones[0]["survives_loss"], false);
  EXPECT_EQ(zones[1]["survives_loss"], true);
  EXPECT_EQ(describe_zones({{100, 1'000, 900, 960, "a"}, {0, 1'000, 0, 96, "b"}})[0]["missing_mbps"], 304);
}

TEST(ZoneLossTest, IsUnknownWithoutZonesAndNotSurvivedByOneZone) {
  EXPECT_TRUE(describe_zones({{0, 1'000, 0, 960}, {0, 1'000, 0, 960}}).empty());
  EXPECT_EQ(describe_zones({{0, 1'000, 0, 960, "a"}, {0, 1'000, 0, 960, "a"}})[0]["survives_loss"], false);
}

TEST(ToleratedFailuresTest, IsLimitedBySlots) {
  EXPECT_EQ(count_tolerated_failures(std::vector(40, GatewayCapacity{750, 1'000, 3'000, 9'600})), 10U);
  EXPECT_EQ(count_tolerated_failures(std::vector(40, GatewayCapacity{751, 1'000, 3'000, 9'600})), 9U);
  EXPECT_EQ(count_tolerated_failures(std::vector(3, GatewayCapacity{0, 1'000, 0, 9'600})), 2U);
}

TEST(ToleratedFailuresTest, IsLimitedByTheMinimumRateOfSessionsThatNeedIt) {
  EXPECT_EQ(count_tolerated_failures(std::vector(4, GatewayCapacity{100, 1'000, 2'500, 960})), 2U);
  EXPECT_EQ(count_tolerated_failures(std::vector(4, GatewayCapacity{100, 1'000, 100, 960})), 3U);
}

TEST(ToleratedFailuresTest, AssumesThatTheLargestGatewayFailsAndIgnoresDrainingOnes) {
  EXPECT_EQ(count_tolerated_failures({{300, 1'000, 0, 960}, {0, 100, 0, 960}, {0, 100, 0, 960}}), 0U);
  EXPECT_EQ(count_tolerated_failures({{0, 1'000, 0, 960}, {0, 0, 0, 0}}), 0U);
}

TEST(SessionReportTest, TakesTheCurrentStateFromTheHighestEpoch) {
  const auto describe_primary = [](GatewayId gateway_id, Epoch epoch, Bottleneck bottleneck) {
    GatewaySnapshot snapshot{.config = {.gateway_id = gateway_id}};
    snapshot.status.sessions = {
        {.session_id = 7, .epoch = epoch, .is_client_attached = true, .bottleneck = bottleneck}};
    return describe_connection(snapshot, 7);
  };
  MinuteTotals minute;
  minute.totals.bottleneck_seconds[Bottleneck::encoder] = 40;
  minute.totals.lost_frame_counts[LossReason::late] = 3;

  const Json report = describe_session(
      7, {describe_primary(1, 5, Bottleneck::access_link), nullptr, describe_primary(3, 4, Bottleneck::client)},
      {minute});

  EXPECT_EQ(report["gateway_id"], 1);
  EXPECT_THAT(report["explanation"].get<std::string>(), HasSubstr("access link"));
  EXPECT_EQ(report["history"][0]["bottleneck"], "encoder");
  EXPECT_EQ(report["history"][0]["main_loss_reason"], "late");
  EXPECT_EQ(report["history"][1]["bottleneck"], "access_link");
  EXPECT_EQ(report["gateways"].size(), 2U);
}

TEST(MetricsTest, HasCumulativeBucketsAndExactLargeCounts) {
  GatewaySnapshot snapshot;
  snapshot.status.counters.queue_delay_counts.fill(1);
  snapshot.ledger.sent.wire_bytes = {1'234'567'890'123'457};
  const std::string text = format_metrics(snapshot);
  EXPECT_THAT(text, HasSubstr("vuora_queue_delay_seconds_bucket{le=\"0.25\"} 10\n"));
  EXPECT_THAT(text, HasSubstr("vuora_queue_delay_seconds_bucket{le=\"+Inf\"} 11\n"));
  EXPECT_THAT(text, HasSubstr("vuora_ledger_wire_bytes{state=\"sent\",cause=\"\"} 1234567890123457\n"));
}

TEST(MetricsTest, AvailabilityIsTheStateOfTheStatus) {
  const std::string text = format_metrics({.is_policy_synchronized = false});
  EXPECT_THAT(text, HasSubstr("vuora_availability{state=\"catching_up\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("vuora_availability{state=\"available\"} 0\n"));
}

TEST(FleetReportTest, ShowsBothRatesOfADegradedGatewayAndCountsNoCapacityForIt) {
  GatewaySnapshot healthy;
  healthy.status.uplink.pacing_rate = WireRate::from_mbps(9'600);
  GatewaySnapshot degraded;
  degraded.status.availability = Availability::degraded;
  degraded.status.uplink = {.pacing_rate = WireRate::from_mbps(4'800), .constraint = PacingConstraint::uplink};

  const Json report = describe_fleet({summarize_gateway(healthy), summarize_gateway(degraded)});

  EXPECT_EQ(report["degraded_gateways"], 1);
  EXPECT_EQ(report["tolerated_gateway_failures"], 0);
  const Json& row = report["gateways"][1];
  EXPECT_EQ(row["state"], "degraded");
  EXPECT_EQ(row["pacing_constraint"], "uplink");
  EXPECT_DOUBLE_EQ(row["uplink_mbps"].get<double>(), 10'000);
  EXPECT_DOUBLE_EQ(row["effective_uplink_mbps"].get<double>(), 5'000);
}

}  // namespace
}  // namespace vuora
