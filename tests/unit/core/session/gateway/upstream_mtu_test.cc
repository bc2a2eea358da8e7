#include <gmock/gmock.h>

#include "core/protocol/datagram_prefix.h"
#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

TEST(UpstreamMtuTest, InputArrivesAfterMtuFalls) {
  for (const std::size_t max_size : {kMinDatagramSize, std::size_t{972}}) {
    for (const std::size_t frame_size : {0U, 1'000U}) {
      TestFleet fleet(2);
      FleetDesktop& desktop = fleet.start_desktop();
      FleetClient& client = fleet.start_client();
      fleet.run_for(2s);
      desktop.frame_sizes = {frame_size};
      client.max_sent_datagram_size = max_size;
      std::vector<std::string> expected;
      // Outlasts UpstreamMtuMonitor's first limit.
      for (int round = 0; round < 8; ++round) {
        for (const std::size_t size : {600U, 1'000U, 10U}) {
          ASSERT_TRUE(client.session->send_input(view_as_bytes(expected.emplace_back(size, 'a')), fleet.get_time()));
        }
        fleet.run_for(2s);
        ASSERT_EQ(desktop.inputs.size(), expected.size()) << "max_size " << max_size << ", round " << round;
      }
      EXPECT_EQ(desktop.inputs, expected);
      EXPECT_EQ(client.last_event.epoch, 1U);
    }
  }
}

}  // namespace
}  // namespace vuora
