// Both tests are expected to fail: journal/bugs/gateway-poses-as-end.md.

#include <gtest/gtest-spi.h>

#include "core/session/endpoint/common/end_to_end_cipher.h"
#include "core/session/endpoint/fake_fleet.h"
#include "core/session/endpoint/recording_observers.h"

namespace vuora {
namespace {

TEST(UntrustedGatewayTest, EndWithoutBrokerSecretRefusesKeyShareOfGateway) {
  EndToEndCipher desktop(5, Role::desktop, 1, {});
  const EndToEndCipher gateway(5, Role::client, 2, {});
  const bool is_share_accepted = desktop.add_counterpart(gateway.get_key_share());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_share_accepted), "is_share_accepted");
}

TEST(UntrustedGatewayTest, EndWithBrokerSecretIgnoresCloseThatTheOtherEndDidNotSend) {
  FakeFleet fleet{1};
  RecordingDesktop observer;
  const EndpointConfig config{
      .token = {.claims = {.session_id = 5, .role = Role::desktop, .expiry_time = WallTime{100s}}},
      .gateways = fleet.list_addresses(),
      .broker_secret = ByteVector(16, 1)};
  fleet.broker_secret = config.broker_secret;
  const auto session = create_desktop_session(config, {}, fleet, observer, fleet.get_time());
  fleet.run_session(*session, 1s);
  ASSERT_FALSE(session->is_closing());
  fleet.get_gateway(config.gateways.front().gateway_id).outbox.emplace_back(Close{CloseReason::session_closed});
  fleet.run_session(*session, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(session->is_closing()), "is_closing");
}

}  // namespace
}  // namespace vuora
