#include <gtest/gtest.h>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

TEST(BadGatewayTest, ClientReleasesPrimaryWhoseWelcomeHadNoConnectionId) {
  TestGateway gateway{{}};
  const TestSession& session = gateway.add_session();
  gateway.filter_packet = [&](TestPacket& packet) {
    if (packet.is_to_gateway || packet.is_datagram || packet.stream_id != session.client_endpoint.stream_id)
      return true;
    GatewayToClient message = Decoder(packet.bytes).decode_value<GatewayToClient>().value();
    if (auto* welcome = std::get_if<Welcome>(&message)) {
      welcome->connection_id = 0;
      packet.bytes.clear();
      encode_value(message, packet.bytes);
    }
    return true;
  };
  for (int step = 0; step < 30; ++step) gateway.run_step(2ms);

  gateway.filter_packet = [](const TestPacket& /*packet*/) { return false; };
  gateway.reset_stream(session.client_endpoint.stream_id);
  for (int step = 0; step < 100; ++step) gateway.run_step(20ms);

  EXPECT_EQ(session.client->get_statistics().state, SessionState::connecting);
}

}  // namespace
}  // namespace vuora
