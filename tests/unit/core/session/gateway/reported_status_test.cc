// What a gateway reports about a session and about itself during and after a fault.

#include "core/ledger/ledger_totals.h"
#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

class ReportedStatusTest : public testing::Test {
 protected:
  void SetUp() override { fleet_.run_for(2s); }

  GatewayStatus get_gateway_status() { return fleet_.get_gateway(0).get_status(); }
  SessionStatus get_session_status() { return get_gateway_status().sessions.at(0); }
  std::uint32_t get_seconds(Bottleneck bottleneck) {
    return get_session_status().gateway_record.bottleneck_seconds[bottleneck];
  }

  /// Sets `has_fault` for 4 s, and returns the status at the end of that time.
  SessionStatus run_fault(bool& has_fault) {
    has_fault = true;
    fleet_.run_for(4s);
    SessionStatus status = get_session_status();
    has_fault = false;
    fleet_.run_for(4s);
    return status;
  }

  TestFleet fleet_{1};
  FleetDesktop& desktop_ = fleet_.start_desktop();
  FleetClient& client_ = fleet_.start_client();
};

TEST_F(ReportedStatusTest, OutageOfTheClientsLinkCountsAsAccessLink) {
  const SessionStatus status = run_fault(client_.is_link_down);
  EXPECT_EQ(status.bottleneck, Bottleneck::access_link);
  EXPECT_GE(get_seconds(Bottleneck::access_link), 3);
  EXPECT_EQ(get_seconds(Bottleneck::client), 0);
}

TEST_F(ReportedStatusTest, PauseOfTheClientCountsAsClient) {
  run_fault(client_.is_paused);
  EXPECT_GE(get_seconds(Bottleneck::client), 3);
}

TEST_F(ReportedStatusTest, SlowDecoderLimitsFrameRateAndCountsAsClient) {
  for (const auto& [frame_rate, bottleneck] :
       {std::pair{20U, Bottleneck::client}, {400U, Bottleneck::encoder}, {0U, Bottleneck::encoder}}) {
    client_.session->set_max_frame_rate(frame_rate);
    fleet_.run_for(2s);
    EXPECT_EQ(desktop_.session->get_statistics().frame_rate_target, frame_rate);
    EXPECT_EQ(get_session_status().bottleneck, bottleneck);
  }
}

TEST_F(ReportedStatusTest, LackOfCpuTimeLimitsFrameRateBesideDecoder) {
  CpuMeter& meter = fleet_.get_gateway(0).get_core().get_uplink().get_cpu_meter();
  client_.session->set_max_frame_rate(400);
  meter.set_quota_utilization(2);
  fleet_.run_for(3s);
  EXPECT_EQ(desktop_.session->get_statistics().frame_rate_target, 15);
  EXPECT_EQ(get_session_status().bottleneck, Bottleneck::gateway_cpu);
  meter.set_quota_utilization(0);
  fleet_.run_for(3s);
  EXPECT_EQ(desktop_.session->get_statistics().frame_rate_target, 400);
  EXPECT_EQ(get_session_status().bottleneck, Bottleneck::encoder);
}

TEST_F(ReportedStatusTest, StalledIngestIsNotAnIdleEncoder) {
  EXPECT_EQ(run_fault(desktop_.is_link_down).bottleneck, Bottleneck::desktop_link);
  EXPECT_EQ(get_seconds(Bottleneck::none), 0);
  EXPECT_EQ(get_session_status().bottleneck, Bottleneck::encoder);
}

TEST_F(ReportedStatusTest, StreamThatStallsBesideWorkingDatagramsCountsAsDesktopLink) {
  desktop_.frame_sizes = {10'000};
  fleet_.run_for(2s);
  const std::uint32_t encoder_seconds = get_seconds(Bottleneck::encoder);
  for (int stall_index = 0; stall_index < 10; ++stall_index) {
    desktop_.stall_streams(0, 300ms);
    fleet_.run_for(1s);
  }
  EXPECT_LE(get_seconds(Bottleneck::encoder) - encoder_seconds, 2);
  EXPECT_GE(get_seconds(Bottleneck::desktop_link), 8);
}

TEST_F(ReportedStatusTest, LedgerCountsStalledIngestAsDesktopLink) {
  desktop_.is_link_down = true;
  fleet_.run_for(2s);
  const GatewayRecord record = run_fault(desktop_.is_link_down).gateway_record;
  const LedgerTotals totals = derive_totals({.gateway = GatewayCopy{record}});
  EXPECT_GE(totals.bottleneck_seconds[Bottleneck::desktop_link], 5);
  EXPECT_LE(totals.bottleneck_seconds[Bottleneck::desktop_link], 6);
  EXPECT_EQ(totals.get_main_bottleneck(), Bottleneck::desktop_link);

  const LedgerTotals later_totals = derive_totals({.gateway = GatewayCopy{get_session_status().gateway_record}});
  EXPECT_GE(sum_causes(later_totals.bottleneck_seconds), 11);
}

TEST_F(ReportedStatusTest, StallFractionReturnsToZeroWithoutSessions) {
  TestGateway& gateway = fleet_.get_gateway(0);
  gateway.run_step(400ms);
  ASSERT_GT(get_gateway_status().uplink.health.stall_fraction, 0);
  desktop_.kill_process();
  client_.kill_process();
  fleet_.run_for(30s);
  ASSERT_TRUE(get_gateway_status().sessions.empty());
  EXPECT_EQ(get_gateway_status().uplink.health.stall_fraction, 0);
}

TEST(UplinkLossMeterTest, ReportsOnlyTheLossThatAnotherGatewayLacks) {
  const auto compare_probes = [](std::uint32_t tested_count, std::uint32_t reference_count) {
    LossComparison counts;
    counts[PathDirection::downstream] = {{100, tested_count}, {100, reference_count}};
    UplinkLossMeter meter;
    meter.add_counts(counts, {});
    return meter;
  };
  constexpr PathDirection kDirection = PathDirection::downstream;
  EXPECT_DOUBLE_EQ(UplinkLossMeter().estimate_loss(0.15, kDirection, {}), 0.15);
  EXPECT_DOUBLE_EQ(compare_probes(85, 100).estimate_loss(0, kDirection, Timestamp{3s}), 0.15);
  EXPECT_DOUBLE_EQ(compare_probes(85, 100).estimate_loss(0, kDirection, Timestamp{1min}), 0);
  EXPECT_DOUBLE_EQ(compare_probes(92, 92).estimate_loss(0.08, kDirection, Timestamp{3s}), 0);
  EXPECT_DOUBLE_EQ(compare_probes(92, 92).estimate_loss(0.08, kDirection, Timestamp{1min}), 0);
}

}  // namespace
}  // namespace vuora
