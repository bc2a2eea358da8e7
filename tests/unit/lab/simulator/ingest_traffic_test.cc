#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/simulated_run.h"

namespace vuora {
namespace {

struct IngestPacketRates {
  double record_rate = 0;  // In both directions.
  double update_rate = 0;  // Datagrams from the gateways.
};

/// Returns the packets of each session-second between 50 desktops, their primary and their standby.
IngestPacketRates measure_ingest_packets(std::string_view group_keys) {
  constexpr double kWeight = 1.0 / (50 * 4);
  IngestPacketRates rates;
  bool is_measuring = false;
  SimulationOptions options;
  options.report_progress = [&](Duration time, Duration /*duration*/) { is_measuring = time >= 4s && time < 8s; };
  options.report_delivery = [&](const PacketHeader& header, std::size_t /*size*/) {
    if (!is_measuring || header.peer_role != Role::desktop) return;
    if (header.kind != PacketKind::datagrams) {
      rates.record_rate += kWeight;
    } else if (header.direction == Direction::from_gateway) {
      rates.update_rate += kWeight;
    }
  };
  const SimulatedRun run(fmt::format("duration_s = 9\ncluster.gateway_count = 2\n[[groups]]\nname = 'users'\n"
                                     "session_count = 50\ngateway = 0\n{}",
                                     group_keys),
                         options);
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  return rates;
}

TEST(IngestTrafficTest, LightSessionLeavesStreamIdleAndGetsFewUpdates) {
  const IngestPacketRates rates = measure_ingest_packets("trace = 'traces/idle.csv'\ncursor_hz = 30");
  EXPECT_LT(rates.record_rate, 0.5);
  EXPECT_THAT(rates.update_rate, testing::AllOf(testing::Gt(6), testing::Lt(9)));
}

TEST(IngestTrafficTest, ShortStallsOfTheGatewayAddFewPackets) {
  const IngestPacketRates rates = measure_ingest_packets(
      "trace = 'traces/idle.csv'\n[[events]]\nat_s = 3\naction = 'pause_gateway'\ngateway = 0\nduration_s = 0.05\n"
      "repeat_every_s = 0.3\nrepeat_count = 17");
  EXPECT_LT(rates.record_rate, 0.5);
  EXPECT_LT(rates.update_rate, 11);
}

TEST(IngestTrafficTest, DistantClientNeedsACheckpointForEachFourthFrame) {
  EXPECT_THAT(measure_ingest_packets("trace = 'traces/idle.csv'\nlink.delay_ms = 30").update_rate,
              testing::AllOf(testing::Gt(14), testing::Lt(18)));
}

}  // namespace
}  // namespace vuora
