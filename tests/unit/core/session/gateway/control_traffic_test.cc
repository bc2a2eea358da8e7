#include <gtest/gtest.h>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

// A standby adds a quarter of these messages, which gives 23 messages a second and less than 20 kbps in all.
TEST(ControlTrafficTest, StaticScreenCostsFewMessages) {
  TestGateway gateway({});
  constexpr int kSessionCount = 16;
  std::vector<TestSession*> sessions(kSessionCount);
  for (TestSession*& session : sessions) session = &gateway.add_session();
  const auto run_static_screen = [&](Duration duration) {
    for (int step = 0; step < duration / 1ms; ++step) {
      TestSession& session = *sessions[step % kSessionCount];
      session.submit_frame(session.desktop_peer.has_keyframe_grant ? 5'000 : 0, gateway.get_time());
      gateway.run_step(1ms);
    }
  };
  run_static_screen(5s);
  int message_count = 0;
  WireBytes client_size;
  gateway.filter_packet = [&](const TestPacket& packet) {
    ++message_count;
    if (std::ranges::any_of(
            sessions, [&](const TestSession* session) { return packet.stream_id == session->client_peer.stream_id; }))
      client_size += compute_wire_size(packet.bytes.size() + kAeadTagSize, IpVersion::v4);
    return true;
  };
  run_static_screen(20s);

  EXPECT_FALSE(sessions.front()->client_peer.frame_latencies.empty());
  EXPECT_LE(message_count / 20.0 / kSessionCount, 18.5);
  EXPECT_LE((client_size / Duration{20s}).to_mbps() / kSessionCount, 0.012);
}

}  // namespace
}  // namespace vuora
