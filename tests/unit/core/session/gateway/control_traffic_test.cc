#include <gtest/gtest.h>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

struct SessionCost {
  double messages_per_second = 0;
  double client_kbps = 0;  // In both directions together.
};

SessionCost measure_static_screens(int session_count) {
  TestGateway gateway({});
  std::vector<TestSession*> sessions(session_count);
  for (TestSession*& session : sessions) session = &gateway.add_session();
  const auto run_static_screen = [&](Duration duration) {
    for (int step = 0; step < duration / 1ms; ++step) {
      for (TestSession* session : sessions) {
        if (step % 16 == 0)
          session->submit_frame(session->desktop_endpoint.has_keyframe_grant ? 5'000 : 0, gateway.get_time());
      }
      gateway.run_step(1ms);
    }
  };
  run_static_screen(5s);
  int message_count = 0;
  WireBytes client_size;
  gateway.filter_packet = [&](const TestPacket& packet) {
    ++message_count;
    if (std::ranges::any_of(sessions, [&](const TestSession* session) {
          return packet.stream_id == session->client_endpoint.stream_id;
        }))
      client_size += compute_wire_size(packet.bytes.size() + kAeadTagSize, IpVersion::v4);
    return true;
  };
  run_static_screen(40s);

  EXPECT_FALSE(sessions.front()->client_endpoint.frame_latencies.empty());
  return {message_count / 40.0 / session_count, (client_size / Duration{40s}).to_mbps() * 1'000 / session_count};
}

// These count one connection. StaticTrafficTest includes the standby.
TEST(ControlTrafficTest, StaticScreenCostsFewMessagesOnBusyGateway) {
  const SessionCost cost = measure_static_screens(320);
  EXPECT_LE(cost.messages_per_second, 11);
  EXPECT_LE(cost.client_kbps, 8);
}

TEST(ControlTrafficTest, LossProbesKeepOnlyStaticScreenWithinItsBudget) {
  EXPECT_LE(measure_static_screens(1).client_kbps, 17);
}

}  // namespace
}  // namespace vuora
