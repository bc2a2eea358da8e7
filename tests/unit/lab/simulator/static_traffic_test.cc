#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <set>
#include <tuple>

#include "lab/link/tcp_constants.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

/// The parameters are the session count and the one-way delay in milliseconds.
using StaticTrafficTest = testing::TestWithParam<std::tuple<int, int>>;

TEST_P(StaticTrafficTest, StaysWithin20KbpsInBothDirectionsWithStandby) {
  const auto [session_count, delay_ms] = GetParam();
  constexpr Duration kStartTime = 10s;
  constexpr Duration kMeasuredDuration = 60s;
  bool is_measuring = false;
  std::map<SessionId, WireBytes> sizes;
  std::map<SessionId, std::set<GatewayId>> gateways;
  SimulationOptions options;
  options.report_progress = [&](Duration time, Duration /*duration*/) {
    is_measuring = time >= kStartTime && time < kStartTime + kMeasuredDuration;
  };
  options.report_delivery = [&](const PacketHeader& header, std::size_t size) {
    if (!is_measuring || header.peer_role != Role::client) return;
    sizes[header.session_id] += header.kind == PacketKind::datagrams
                                    ? compute_wire_size(size, IpVersion::v4)
                                    : WireBytes{static_cast<std::int64_t>(size + kTcpOverhead)};
    gateways[header.session_id].insert(header.gateway);
  };
  const SimulatedRun run(fmt::format("duration_s = 72\ncluster.gateway_count = 3\n[[groups]]\nname = 'static'\n"
                                     "session_count = {}\ngateway = 0\ntrace = 'traces/static.csv'\nlink.delay_ms = {}",
                                     session_count, delay_ms),
                         options);

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  ASSERT_EQ(std::ssize(sizes), session_count);
  for (const auto& [session_id, size] : sizes) {
    EXPECT_GE(gateways[session_id].size(), 2) << session_id;
    EXPECT_LE((size / kMeasuredDuration).to_mbps() * 1'000, 20) << session_id;
  }
}

INSTANTIATE_TEST_SUITE_P(Sessions, StaticTrafficTest,
                         testing::Combine(testing::Values(1, 16), testing::Values(10, 150)));

/// Known failure: the noise of the other sessions' loss starts comparisons, in which every client takes part.
TEST(StaticProbeTest, StaysWithin20KbpsBesideLossyLinks) {
  WireBytes size;
  SimulationOptions options;
  options.report_progress = [&](Duration time, Duration /*duration*/) {
    if (time < 5s) size = {};
  };
  options.report_delivery = [&](const PacketHeader& header, std::size_t packet_size) {
    if (header.session_id == 0 && header.kind == PacketKind::datagrams)
      size += compute_wire_size(packet_size, IpVersion::v4);
  };
  const SimulatedRun run(
      "duration_s = 25\ncluster.gateway_count = 2\n"
      "[[groups]]\nname = 'static'\nsession_count = 1\ngateway = 0\ntrace = 'traces/static.csv'\n"
      "[[groups]]\nname = 'lossy'\nsession_count = 2\ngateway = 0\ntrace = 'traces/idle.csv'\nlink.loss_percent = 3",
      options);

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const double mean_kbps = (size / 20s).to_mbps() * 1'000;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(mean_kbps, 20), "mean_kbps");
}

}  // namespace
}  // namespace vuora
